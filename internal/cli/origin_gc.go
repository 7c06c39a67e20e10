package cli

import (
	"errors"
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
Imported objects are never deleted. A revert or a backup works only while its objects exist.
Nor are the uploads of v0.1.0, or those that were lost with the archive. An interrupted run can be repeated.

While a version's object is unverified or wrong, the uploads from which it could be rebuilt are kept: those
with its bytes, the bases of its patch and, once a patched version is visible, those of its whole dataset.

A recovery restarts every age. Time without a leader does not count, and paused deletions stop the collection.
Another cluster refuses to import this one's uploads without --force. A restored copy can rely on them for --older-than.`,
		Example: "  chunksched origin gc --older-than 45d --dry-run",
		Args:    requireArguments(),
	}
	var minAge time.Duration
	addParsedFlag(command.Flags(), &minAge, parsePeriod, "older-than", "30d", "keep what was referenced within this `DURATION`")
	isDryRun := command.Flags().Bool("dry-run", false, "list the objects without deleting them")
	isForced := command.Flags().Bool("force", false, "include the uploads of the backup that filled this cluster; no other cluster may still use them")
	return bindClientCommand(command, func(call invocation) error {
		var objects []*pb.OriginObject
		var totalSize, noncurrentBytes int64
		var inheritedCount int
		var failure error
		for page, err := range call.client.CollectOriginPages(call.Context(), minAge, *isDryRun, *isForced) {
			if failure = err; err != nil && len(objects) == 0 {
				return err
			}
			inheritedCount += int(page.GetInheritedCount())
			noncurrentBytes += page.GetNoncurrentBytes()
			for _, object := range page.GetObjects() {
				objects, totalSize = append(objects, object), totalSize+object.GetSize()
			}
		}
		result := map[string]any{
			"objects": convertMessages(objects), "bytes": totalSize, "noncurrent_bytes": noncurrentBytes,
			"dry_run": *isDryRun, "inherited_count": inheritedCount,
		}
		return errors.Join(failure, call.print(result, func(output table) {
			for _, object := range objects {
				output.addRow(units.FormatSize(object.GetSize()), object.GetUrl())
			}
			outcome := "deleted"
			if *isDryRun {
				outcome = "dry run: would delete"
			}
			output.addLine("%s %s (%s)", outcome, formatCount(len(objects), "object"), units.FormatSize(totalSize))
			if noncurrentBytes > 0 {
				output.addLine("the bucket has versioning, so it keeps %s as noncurrent versions: only a lifecycle rule with "+
					"NoncurrentVersionExpiration and ExpiredObjectDeleteMarker frees them", units.FormatSize(noncurrentBytes))
			}
			if inheritedCount > 0 {
				output.addLine("kept %s of a backup; --force includes them, once the backup's source cluster is gone", formatCount(inheritedCount, "object"))
			}
		}))
	})
}
