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
		Short: "Follow a chain, and query a local cluster while chunks are corrected and nodes are killed",
		Long: `Starts a small cluster of separate processes, and follows a generated chain through a
reorganization and a compaction. On a second cluster, it loads generated data, and queries
it while it corrects chunks and kills a worker and the leading scheduler. It checks every
answer and the promises, prints the result and removes the clusters.`,
		Example: "  chunksched demo",
		Args:    requireArguments(),
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		spec, err := bench.LoadDemo()
		if err != nil {
			return err
		}
		command.PrintErrln("1. A writer appends the blocks of a generated chain, and a follower receives them.")
		batchCount, err := showLiveHead(command.Context(), command.ErrOrStderr())
		if err != nil {
			return err
		}
		command.PrintErrf("After each of %d batches, the follower had exactly the rows of its snapshot.\n\n", batchCount)
		command.PrintErrln("2. Clients query a history while chunks are corrected and nodes are killed.")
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
