package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newChangeCommand() *cobra.Command {
	return newParentCommand("change", "List, inspect and cancel changes",
		newChangeListCommand(), newChangeStatusCommand(), newChangeCancelCommand())
}

func newChangeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [DATASET]",
		Short:   "List changes, newest first",
		Example: "  chunksched change list blocks --pending",
		Args:    cobra.MaximumNArgs(1),
	}
	pendingOnly := command.Flags().Bool("pending", false, "list only pending changes")
	limit := command.Flags().Uint("limit", 100, "list at most `N` changes; 0 for all")
	return bindClientCommand(command, func(call invocation) error {
		var changes []*pb.Change
		for change, err := range call.client.ListChanges(call.Context(), cmp.Or(call.arguments...), *pendingOnly) {
			if err != nil {
				return err
			}
			if *limit > 0 && uint(len(changes)) == *limit {
				call.PrintErrf("listing the newest %d changes; --limit 0 lists all\n", *limit)
				break
			}
			changes = append(changes, change)
		}
		return call.print(map[string]any{"changes": convertMessages(changes)}, func(output table) {
			output.addRow("ID", "DATASET", "STATE", "ADDED", "REMOVED", "SIZE", "DETAIL")
			for _, change := range changes {
				output.addRow(change.Id, change.Dataset, enumname.Format(change.State), change.AddedCount, change.RemovedCount,
					units.FormatSize(change.AddedBytes), describeChangeState(change))
			}
		})
	})
}

func newChangeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status ID",
		Short:   "Show the state of a change, and what it is waiting for",
		Example: "  chunksched change status 42 --wait --timeout 5m",
		Args:    requireArguments("ID"),
	}
	var flags waitFlags
	flags.bind(command)
	return bindClientCommand(command, func(call invocation) error {
		id, err := parseID(call.arguments[0])
		if err != nil {
			return err
		}
		changes, err := flags.produceChanges(call, func(ctx context.Context, _ *progressLine) ([]*pb.Change, error) {
			change, err := call.client.GetChange(ctx, id)
			return []*pb.Change{change}, err
		})
		if err != nil {
			return err
		}
		return printChange(call, changes[0])
	})
}

func newChangeCancelCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "cancel ID",
		Short:   "Cancel a pending change",
		Long:    "Cancel a pending change. The visible data stays as it is, and changes that depend on this one fail.",
		Example: "  chunksched change cancel 42",
		Args:    requireArguments("ID"),
	}, func(call invocation) error {
		id, err := parseID(call.arguments[0])
		if err != nil {
			return err
		}
		change, err := call.client.CancelChange(call.Context(), id)
		if err != nil {
			return err
		}
		return printChange(call, change)
	})
}

func printChange(call invocation, change *pb.Change) error {
	return call.print(convertMessage(change), func(output table) {
		effect := describeEffect(change)
		if change.AddedCount == 1 && change.FirstVersion != 0 {
			effect += fmt.Sprintf("; new version %d", change.FirstVersion)
		}
		if change.Id == 0 {
			output.addLine("dry run: the change %s", effect)
			return
		}
		output.addLine("change %d is %s: %s", change.Id, enumname.Format(change.State), describeChangeState(change))
		output.addLine("  it %s", effect)
		writeSkipped(output, change)
	})
}

func writeSkipped(output table, change *pb.Change) {
	if change.SkippedCount > 0 {
		output.addLine("  it skips %s, to keep later changes; --force reverts those", formatCount(int(change.SkippedCount), "outdated chunk"))
		output.addLine("  first skipped: %s", change.SkipReason)
	}
}

// describeEffect completes a sentence whose subject is the change.
func describeEffect(change *pb.Change) string {
	if change.AddedCount == 0 && change.RemovedCount == 0 {
		if change.SkippedCount > 0 {
			return "changes nothing"
		}
		return "changes nothing: the dataset already has this content"
	}
	return fmt.Sprintf("adds %s (%s) and removes %d", formatCount(int(change.AddedCount), "chunk"), units.FormatSize(change.AddedBytes), change.RemovedCount)
}

func describeChangeState(change *pb.Change) string {
	switch change.State {
	case pb.ChangeState_CHANGE_STATE_VISIBLE:
		return fmt.Sprintf("snapshot %d", change.Snapshot)
	case pb.ChangeState_CHANGE_STATE_SUPERSEDED:
		return fmt.Sprintf("see change %d", change.SupersededBy)
	case pb.ChangeState_CHANGE_STATE_PENDING:
		return client.DescribeProgress(change)
	}
	return change.Error
}
