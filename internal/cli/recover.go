package cli

import "github.com/spf13/cobra"

func newRecoverCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:   "recover",
		Short: "Let a recovery continue at new addresses, or without a majority of the workers",
		Long: `Schedulers that have lost their disks recover from the archive by themselves. Run this only if status asks for it:
if the archive has other addresses for two of them, if the recovery reaches no majority of the workers,
if neither the archive nor the workers can confirm the leader, or to accept the loss of changes from an archive that was rolled back.
The former schedulers must have stopped. Never run it on a copy that uses the original's archive.`,
		Example: "  chunksched recover",
		Args:    requireArguments(),
	}, func(call invocation) error {
		isAuthorized, err := call.client.AuthorizeRecovery(call.Context())
		var isWaived bool
		if err == nil && !isAuthorized {
			isWaived, err = call.client.WaiveWorkerMajority(call.Context())
		}
		if err != nil {
			return err
		}
		return call.print(map[string]bool{"addresses_authorized": isAuthorized, "worker_majority_waived": isWaived}, func(output table) {
			switch {
			case isAuthorized:
				output.addLine("The schedulers recover from the archive once two of them run.")
			case isWaived:
				output.addLine("The recovery continues, even without a majority of the workers.")
			default:
				output.addLine("No recovery is waiting for this command.")
			}
		})
	})
}
