package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newChunkImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import DATASET MANIFEST",
		Short: "Register objects that are already in the origin",
		Long: `Register the objects listed in MANIFEST (- for standard input), a CSV or JSON Lines
file with the fields start, end, url, size and sha256. Nothing is submitted unless
the whole manifest is valid. It may have up to 1 GiB.

The optional fields are format, blake3, schema_hash, validated_keys, origin_checksum,
table_summaries, part_hashes, part_claims and parts_digest, which "chunk manifest" computes,
and for a patch from "chunk diff", patch_url, patch_size and base_sha256 (up to 64 hashes,
separated by spaces). The leader reads each object with rows whose validated_keys is not
KEY_FIELD:START:END. A record in another format than the dataset's is refused
without --format.

CSV may be separated by commas, semicolons, tabs or |, and have its fields in any order.
Text is UTF-8, or UTF-16 with a byte order mark. A title and # comments are skipped. A line
that may also be a record is refused, so quote a first value that starts with #.

A bad object fails its change. --dry-run checks the footers of Parquet and ZIP objects, and
reads no other. Up to 1,000 chunks get a change each, and beyond that up to 256 share one.
If a concurrent change refuses some, the error counts those that were submitted.

A record that equals the visible chunk is left alone. Any other is in conflict if its keys
were decided after --based-on, or have another pending change. The exit status is then 3,
unless --skip-conflicts is given.`,
		Example: `  chunksched chunk import blocks backfill.csv --priority bulk
  chunksched chunk import blocks repartition.jsonl --atomic --replace 0:8000 --based-on 14680064 --wait`,
		Args: requireArguments("DATASET", "MANIFEST"),
	}
	var flags submitFlags
	flags.bindWithAdditions(command)
	isAtomic := command.Flags().Bool("atomic", false, "make all chunks visible in one snapshot; --replace, --expect and --supersede imply it")
	skipsConflicts := command.Flags().Bool("skip-conflicts", false, "leave out the records that are in conflict; not valid in an atomic import")
	var statedFormat pb.ChunkFormat
	addParsedFlag(command.Flags(), &statedFormat, manifest.ParseFormat, "format", "auto", "`FORMAT` of every record: jsonl, parquet, zip, opaque, or auto for that of the dataset")
	return bindClientCommand(command, func(call invocation) error {
		changes, err := flags.submitChanges(call, func(ctx context.Context, progress *progressLine) ([]*pb.Change, error) {
			chunks, err := readUntilCancelled(ctx, call.arguments[1], func(path string) ([]*pb.ChunkSpec, error) { return readManifest(path, call.InOrStdin(), manifest.Read) })
			if err := cmp.Or(err, applyStatedFormat(chunks, statedFormat)); err != nil {
				return nil, err
			}
			changes, err := call.client.Import(ctx, call.arguments[0], chunks, client.ImportOptions{
				ChangeOptions:   flags.options,
				Atomic:          *isAtomic || flags.options.NeedsAtomic(),
				SkipConflicts:   *skipsConflicts,
				DetectedFormats: statedFormat == format.Unspecified,
				OnProgress:      func(chunkCount int) { progress.update("submitted %d of %d chunks", chunkCount, len(chunks)) },
			})
			warnOfKeptURLs(call, changes)
			if err != nil && len(changes) > 0 {
				err = fmt.Errorf("%w; %s had been submitted, and repeating the import is safe", err, formatCount(len(changes), "change"))
			}
			return changes, err
		})
		if err != nil {
			return err
		}
		return printImport(call, changes, flags)
	})
}

// applyStatedFormat refuses a record that names another format than stated, unless that is unspecified.
func applyStatedFormat(chunks []*pb.ChunkSpec, stated pb.ChunkFormat) error {
	for _, chunk := range chunks {
		if chunk.Format = cmp.Or(chunk.Format, stated); stated != format.Unspecified && chunk.Format != stated {
			return fmt.Errorf("chunk %d:%d has the format %s in the manifest, and --format is %s", chunk.Start, chunk.End, format.GetName(chunk.Format), format.GetName(stated))
		}
	}
	return nil
}

// warnOfKeptURLs tells a move without a base from one that took effect.
func warnOfKeptURLs(call invocation, changes []*pb.Change) {
	count := 0
	for _, change := range changes {
		count += int(change.GetKeptUrlCount())
	}
	if count > 0 {
		call.PrintErrf("warning: the manifest's URL was not applied to %s with the same bytes, whose present objects stay in use; to move them, pass the --based-on of a read\n", formatCount(count, "chunk"))
	}
}

func readManifest(path string, source io.Reader, read func(io.Reader) ([]*pb.ChunkSpec, error)) ([]*pb.ChunkSpec, error) {
	if path != standardInputPath {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	chunks, err := read(source)
	if err != nil {
		return nil, fmt.Errorf("manifest %s: %w", path, err)
	}
	return chunks, nil
}

func printImport(call invocation, changes []*pb.Change, flags submitFlags) error {
	total := &pb.Change{}
	for _, change := range changes {
		total.AddedCount += change.AddedCount
		total.RemovedCount += change.RemovedCount
		total.AddedBytes += change.AddedBytes
		total.SkippedCount += change.SkippedCount
		total.SharedCount += change.SharedCount
		total.SkipReason = cmp.Or(total.SkipReason, change.SkipReason)
		if flags.wait {
			total.Snapshot = max(total.Snapshot, change.Snapshot)
		}
	}
	result := map[string]any{
		"added_count": total.AddedCount, "removed_count": total.RemovedCount, "added_bytes": total.AddedBytes,
		"skipped_count": total.SkippedCount, "skip_reason": total.SkipReason, "shared_count": total.SharedCount,
		"snapshot": total.Snapshot, "changes": convertMessages(changes),
	}
	return call.print(result, func(output table) {
		switch {
		case flags.options.DryRun:
			output.addLine("dry run: the import %s", describeEffect(total))
			writeSkipped(output, total)
			return
		case total.SkippedCount > 0 && total.AddedCount+total.SharedCount == 0:
			output.addLine("nothing was imported")
		case total.SkippedCount > 0 && flags.wait:
			output.addLine("only part of the import was applied: snapshot %d", total.Snapshot)
		case flags.wait:
			output.addLine("the import is visible: snapshot %d", total.Snapshot)
		case len(changes) == 1:
			output.addLine("the import is submitted as change %d", changes[0].Id)
		default:
			compareIDs := func(a, b *pb.Change) int { return cmp.Compare(a.Id, b.Id) }
			output.addLine("the import is submitted as %d changes, from %d to %d", len(changes), slices.MinFunc(changes, compareIDs).Id, slices.MaxFunc(changes, compareIDs).Id)
		}
		output.addLine("  it %s", describeEffect(total))
		if flags.wait && len(changes) == 1 {
			output.addLine("  it is change %d", changes[0].Id)
		}
		writeSkipped(output, total)
		if len(changes) == 1 {
			writeNextStep(output, changes[0])
		}
	})
}

func newChunkDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete DATASET --range START:END",
		Short: "Remove every chunk inside a key range",
		Long: `Remove every chunk inside a key range, atomically. The range may not cut a chunk. The
objects stay in the origin.

It needs --based-on, --after, --expect or --force. If it would remove a chunk that was decided after
that base, the exit status is 3. An empty range is a success.`,
		Example: "  chunksched chunk delete blocks --range 0:1000 --based-on 14680064 --wait",
		Args:    requireArguments("DATASET"),
	}
	var flags submitFlags
	var keys *pb.KeyRange
	flags.bind(command)
	addRangeFlag(command, &keys, "key range `START:END`; END is exclusive")
	return bindClientCommand(command, func(call invocation) error {
		return flags.submitOneChange(call, func(ctx context.Context, _ *progressLine) (*pb.Change, error) {
			return call.client.Delete(ctx, call.arguments[0], keys, flags.options)
		})
	})
}
