package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newOriginGCCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gc",
		Short: "Delete the cluster's unreferenced uploads from the origin",
		Long: `Delete the objects and patches that this cluster's uploads created, and that nothing has referenced for --older-than.
Imported objects are never deleted. A revert or a backup works only while its objects exist.`,
		Example: "  chunksched origin gc --older-than 45d --dry-run",
		Args:    requireArguments(),
	}
	var minAge time.Duration
	addParsedFlag(command.Flags(), &minAge, parsePeriod, "older-than", "30d", "keep what was referenced within this `DURATION`")
	isDryRun := command.Flags().Bool("dry-run", false, "list the objects without deleting them")
	return bindClientCommand(command, func(call invocation) error {
		var objects []*pb.OriginObject
		var totalSize int64
		for object, err := range call.client.CollectOrigin(call.Context(), minAge, *isDryRun) {
			if err != nil {
				return err
			}
			objects, totalSize = append(objects, object), totalSize+object.GetSize()
		}
		result := map[string]any{"objects": convertMessages(objects), "bytes": totalSize, "dry_run": *isDryRun}
		return call.print(result, func(output table) {
			for _, object := range objects {
				output.addRow(units.FormatSize(object.GetSize()), object.GetUrl())
			}
			outcome := "deleted"
			if *isDryRun {
				outcome = "dry run: would delete"
			}
			output.addLine("%s %s (%s)", outcome, formatCount(len(objects), "object"), units.FormatSize(totalSize))
		})
	})
}
