package cli

import (
	"strings"

	"github.com/spf13/cobra"
)

func newLeaderCommand() *cobra.Command {
	return newParentCommand("leader", "Move the leadership of the schedulers", bindClientCommand(&cobra.Command{
		Use:   "transfer [NAME]",
		Short: "Hand leadership to the named scheduler, or to the most up-to-date follower",
		Long: `Hand leadership to the named scheduler, or to the most up-to-date follower. It stays there until
the next election. Otherwise it moves by itself to the scheduler on which changes are fastest.`,
		Example: "  chunksched leader transfer scheduler-2",
		Args:    cobra.MaximumNArgs(1),
	}, func(call invocation) error {
		leader, err := call.client.TransferLeader(call.Context(), strings.Join(call.arguments, ""))
		if err != nil {
			return err
		}
		return call.print(map[string]string{"leader": leader}, func(output table) { output.addLine("%s is the leader", leader) })
	}))
}
