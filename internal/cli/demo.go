package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/lab/bench"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Query a local cluster while chunks are corrected and nodes are killed",
		Long: `Starts a small cluster of separate processes, loads generated data, and queries
it while it corrects chunks and kills a worker and the leading scheduler. It then
checks every answer and the promises, prints the result and removes the cluster.`,
		Example: "  chunksched demo",
		Args:    requireArguments(),
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		spec, err := bench.LoadDemo()
		if err != nil {
			return err
		}
		result, err := bench.Run(command.Context(), spec, bench.Options{Progress: command.ErrOrStderr()})
		if err != nil {
			return err
		}
		figures, output := result.Report, command.OutOrStdout()
		if *asJSON {
			return errors.Join(writeJSON(output, figures), result.CheckFlawless())
		}
		fmt.Fprintln(output)
		if err := errors.Join(figures.WriteText(output), result.CheckFlawless()); err != nil {
			return err
		}
		fmt.Fprintf(output, "\nAll %d answers were complete and from one snapshot, through %d corrections and the loss of a worker and the leader.\n",
			figures.Queries.Total-figures.Queries.Failed, figures.CorrectionSeconds.Count)
		return nil
	}
	return command
}
