package cli

import "github.com/spf13/cobra"

func newSnapshotCommand() *cobra.Command {
	return bindClientCommand(addClusterIDFlag(&cobra.Command{
		Use:   "snapshot",
		Short: "Print the current snapshot number, for --based-on",
		Long: `Print the current snapshot number. A job that corrects data stores it first, reads its input
with that --min-snapshot, and publishes with that --based-on. A retry of the last step
must use the stored number: a new one has the effect of --force.`,
		Example: `  chunksched snapshot
  chunksched query blocks --from 0 --to 1000 --min-snapshot 14680064 > rows.jsonl
  chunksched chunk put blocks fixed.jsonl --range 0:1000 --based-on 14680064`,
		Args: requireArguments(),
	}), func(call invocation) error {
		number, err := call.client.GetSnapshot(call.Context())
		if err != nil {
			return err
		}
		return call.print(map[string]any{"snapshot": number}, func(output table) { output.addLine("%d", number) })
	})
}
