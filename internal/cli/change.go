package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newChangeCommand() *cobra.Command {
	return newParentCommand("change", "List, inspect, cancel and revert changes",
		newChangeListCommand(), addClusterIDFlag(newChangeStatusCommand()), addClusterIDFlag(newChangeCancelCommand()), addClusterIDFlag(newChangeRevertCommand()))
}

const clusterIDFlag = "cluster-id"

func addClusterIDFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String(clusterIDFlag, "", "fail unless the schedulers run the cluster with this `ID`, which --json prints with each change")
	return command
}

func newChangeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list [DATASET]",
		Short:   "List changes, newest first",
		Example: "  chunksched change list blocks --since 24h",
		Args:    cobra.MaximumNArgs(1),
	}
	pendingOnly := command.Flags().Bool("pending", false, "list only pending changes")
	limit := command.Flags().Uint("limit", 100, "list at most `N` changes; 0 for all")
	var period time.Duration
	addParsedFlag(command.Flags(), &period, parsePeriod, "since", "", "list the changes that are pending or ended within this `DURATION`; all of them, unless --limit is given")
	return bindClientCommand(command, func(call invocation) error {
		dataset := cmp.Or(call.arguments...)
		listing := call.client.ListChanges(call.Context(), dataset, *pendingOnly)
		if call.Flags().Changed("since") && !*pendingOnly {
			listing = call.client.ListChangesSince(call.Context(), dataset, period)
			if !call.Flags().Changed("limit") {
				*limit = 0
			}
		}
		var changes []*pb.Change
		for change, err := range listing {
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
			output.addRow("ID", "DATASET", "STATE", "ADDED", "REMOVED", "SIZE", "SUBMITTED", "DURATION", "AUTHOR", "KEYS", "DETAIL")
			for _, change := range changes {
				output.addRow(change.Id, change.Dataset, enumname.Format(change.State), change.AddedCount, change.RemovedCount,
					units.FormatSize(change.AddedBytes), describe.FormatSubmissionTime(change), describe.FormatChangeDuration(change),
					change.Author, describe.FormatRanges(change, 1), describeChangeState(change))
			}
		})
	})
}

func newChangeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status ID",
		Short:   "Show the state of a change, what it is waiting for, and how long each phase took",
		Example: "  chunksched change status 42 --wait --timeout 5m",
		Args:    requireArguments("ID"),
	}
	flags := waitFlags{isInspection: true}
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
		return call.print(convertMessage(changes[0]), func(output table) {
			writeChange(output, changes[0])
			writeTimeline(output, changes[0])
		})
	})
}

func writeTimeline(output table, change *pb.Change) {
	if len(change.Timeline) > 0 {
		output.addLine("  timeline, in seconds since its submission:")
	}
	for _, phase := range change.Timeline {
		output.addLine("  %9.3f  %s", phase.Seconds, phase.Name)
	}
}

func newChangeCancelCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "cancel ID",
		Short:   "Cancel a pending change",
		Long:    "Cancel a pending change. The visible data stays as it is. A later change of its keys needs the --based-on of a new read, so that a retry cannot publish it.",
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

func newChangeRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert ID",
		Short: "Restore what a visible change removed",
		Long: `Submit one atomic change that restores what change ID removed, and removes what it added.
It moves no bytes while workers retain the former copies. It is refused if its keys
were decided again after change ID, unless --based-on permits that.

To undo several changes, begin with the newest, and pass the IDs of the reverts so far as
--after. Any other change of the keys since change ID remains a conflict.`,
		Example: `  chunksched change revert 42 --wait              # prints change 50
  chunksched change revert 41 --after 50 --wait`,
		Args: requireArguments("ID"),
	}
	var flags waitFlags
	var options client.RevertOptions
	flags.bind(command)
	bindChangeOptions(command, &options.ChangeOptions, "that of change ID")
	command.Flags().BoolVar(&options.SkipChanged, "skip-conflicts", false, "leave out the chunks that are in conflict")
	command.Flags().BoolVar(&options.SkipChanged, "skip-changed", false, "the same as --skip-conflicts")
	return bindClientCommand(command, func(call invocation) error {
		id, err := parseID(call.arguments[0])
		if err != nil {
			return err
		}
		flags.wait = flags.wait && !options.DryRun
		changes, err := flags.produceChanges(call, func(ctx context.Context, _ *progressLine) ([]*pb.Change, error) {
			change, err := call.client.Revert(ctx, id, options)
			return []*pb.Change{change}, err
		})
		if err != nil {
			return err
		}
		return printChange(call, changes[0])
	})
}

func printChange(call invocation, change *pb.Change) error {
	return call.print(convertMessage(change), func(output table) { writeChange(output, change) })
}

func writeChange(output table, change *pb.Change) {
	effect := describeEffect(change)
	if change.AddedCount == 1 && change.FirstVersion != 0 {
		effect += fmt.Sprintf("; new version %d", change.FirstVersion)
	}
	if change.Id == 0 {
		output.addLine("dry run: the change %s", effect)
		writeSkipped(output, change)
		return
	}
	output.addLine("change %d is %s: %s", change.Id, enumname.Format(change.State), describeChangeState(change))
	output.addLine("  it %s", effect)
	writeSkipped(output, change)
	writeHistory(output, change)
	writeNextStep(output, change)
}

func writeHistory(output table, change *pb.Change) {
	if change.Writer != "" {
		output.addLine("  it is sequence %d of writer %s", change.WriterSequence, change.Writer)
	}
	if change.RowsUnchanged {
		output.addLine("  it is a compaction, which changes no row")
	}
	if change.Reverts != 0 {
		output.addLine("  it reverts change %d", change.Reverts)
	}
	if len(change.Ranges) > 0 {
		output.addLine("  keys %s", describe.FormatRanges(change, len(change.Ranges)))
	}
	if change.Author == "" {
		return
	}
	text := fmt.Sprintf("  submitted by %s at %s", change.Author, describe.FormatSubmissionTime(change))
	if duration := describe.FormatChangeDuration(change); duration != "" {
		text += "; ended after " + duration
	}
	output.addLine("%s", text)
}

func writeSkipped(output table, change *pb.Change) {
	if change.SkippedCount > 0 {
		output.addLine("  it skips %s: %s", formatCount(int(change.SkippedCount), "chunk"), change.SkipReason)
	}
}

// writeNextStep names the change's ID and never its snapshot, which as a base would also cover the keys of other changes.
func writeNextStep(output table, change *pb.Change) {
	switch {
	case change.State != pb.ChangeState_CHANGE_STATE_VISIBLE:
	case change.SupersededBy != 0:
		output.addLine("  it was merged into change %d", change.SupersededBy)
	case change.Reverts != 0:
		output.addLine("  the revert of an earlier change of its keys needs --after %d", change.Id)
	case change.NeedsBase:
		output.addLine("  a change that builds on it needs the snapshot of a read as --based-on")
	case len(change.Ranges) == 0 || change.SkippedCount+change.SharedCount > 0:
	case change.AddedCount == 0:
		output.addLine("  a later change of its requested keys, even an append, needs --after %d", change.Id)
	default:
		output.addLine("  a change that builds on it needs --after %d", change.Id)
	}
}

// describeEffect completes a sentence whose subject is the change.
func describeEffect(change *pb.Change) string {
	if change.SharedCount > 0 {
		return fmt.Sprintf("adds %s (%s), removes %d, and shares %d with pending changes",
			formatCount(int(change.AddedCount), "chunk"), units.FormatSize(change.AddedBytes), change.RemovedCount, change.SharedCount)
	}
	if change.AddedCount == 0 && change.RemovedCount == 0 {
		if change.SkippedCount > 0 {
			return "changes nothing"
		}
		return "changes nothing: the dataset already has this content"
	}
	return fmt.Sprintf("adds %s (%s) and removes %d", formatCount(int(change.AddedCount), "chunk"), units.FormatSize(change.AddedBytes), change.RemovedCount)
}

func describeChangeState(change *pb.Change) string {
	if change.State == pb.ChangeState_CHANGE_STATE_PENDING {
		return client.DescribeProgress(change)
	}
	return describe.FormatOutcome(change)
}
