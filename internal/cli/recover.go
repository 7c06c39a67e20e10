package cli

import (
	"github.com/spf13/cobra"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let a recovery continue at new addresses, or without a majority of the workers",
		Long: `Schedulers that have lost their disks recover from the archive by themselves. Run this only if status asks for it:
if the archive has other addresses for two of them, if the recovery reaches no majority of the workers,
if neither the archive nor the workers can confirm the leader, or to accept the loss of changes from an archive that was rolled back.
The former schedulers must have stopped, unless these are a copy with its own --archive.`,
		Example: "  chunksched recover",
		Args:    requireArguments(),
	}
	asCopy := command.Flags().Bool("as-copy", false, "make these schedulers a copy of their cluster, with a new cluster ID")
	return bindClientCommand(command, func(call invocation) error {
		requestRecovery := call.client.RequestRecovery
		if *asCopy {
			requestRecovery = call.client.DeclareCopy
		}
		response, err := requestRecovery(call.Context())
		var waiver *pb.RecoveryResponse
		if err == nil && !response.GetWasNeeded() {
			waiver, err = call.client.RequestWaiver(call.Context())
		}
		if err != nil {
			return err
		}
		result := map[string]bool{
			"addresses_authorized": response.GetWasNeeded(), "is_copy": response.GetIsCopy(), "worker_majority_waived": waiver.GetWasNeeded(), "loss_accepted": waiver.GetAcceptsLoss(),
		}
		return call.print(result, func(output table) {
			switch {
			case response.GetIsCopy() && !*asCopy:
				output.addLine("The archive's cluster is running on another archive, so these schedulers become a copy of it, with a new cluster ID.")
			case response.GetIsCopy():
				output.addLine("The schedulers become a copy, with a new cluster ID, once two of them run.")
			case response.GetWasNeeded():
				output.addLine("The schedulers recover from the archive once two of them run. If it does not continue a data directory, that directory's changes are lost.")
			case waiver.GetAcceptsLoss():
				output.addLine("The loss is accepted: acknowledged changes that this archive lacks are lost, and pending changes are cancelled. Repeat them.")
			case waiver.GetWasNeeded():
				output.addLine("The recovery continues, even without a majority of the workers.")
			default:
				output.addLine("No recovery is waiting for this command.")
			}
		})
	})
}
