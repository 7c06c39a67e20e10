package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// standardInputPath is the file argument that selects standard input.
const standardInputPath = "-"

func newChunkPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put DATASET FILE --range START:END",
		Short: "Upload a file, and append it or correct the chunk with its range",
		Long: `Upload FILE (- for standard input) to the origin, and submit it as an append, or as
a correction if a chunk has exactly its range. A JSON Lines file must be sorted by
the dataset's key field, with every key in the range.

Bytes that the range had before a later correction or deletion are refused, so that
the rerun of a job cannot undo it. --force reverts to them.`,
		Example: `  chunksched chunk put blocks part-7.jsonl --range 7000:8000 --wait
  chunksched chunk put blocks merged.parquet --range 0:8000 --replace 0:8000`,
		Args: requireArguments("DATASET", "FILE"),
	}
	var flags submitFlags
	var keys *pb.KeyRange
	var format pb.ChunkFormat
	flags.bindWithAdditions(command)
	addParsedFlag(command.Flags(), &keys, parseRange, "range", "", "key range `START:END` of the chunk; END is exclusive")
	addParsedFlag(command.Flags(), &format, manifest.ParseFormat, "format", "auto", "`FORMAT`: jsonl, opaque, or auto to decide by the file's extension and first bytes")
	markRequired(command, "range")
	return bindClientCommand(command, func(call invocation) error {
		dataset, path := call.arguments[0], call.arguments[1]
		file, size, err := openSeekable(path, call.InOrStdin())
		if err != nil {
			return err
		}
		defer file.Close()
		if format == pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED {
			format = manifest.InferFormat(path)
		}
		return flags.submitOneChange(call, func(ctx context.Context, progress *progressLine) (*pb.Change, error) {
			object := client.Object{Start: keys.Start, End: keys.End, Content: file, Size: size, Format: format}
			change, err := call.client.Put(ctx, dataset, object, client.PutOptions{
				ChangeOptions: flags.options,
				OnProgress: func(uploadedBytes int64) {
					progress.update("uploaded %s of %s", units.FormatSize(uploadedBytes), units.FormatSize(size))
				},
			})
			if _, isLineError := errors.AsType[*rows.LineError](err); isLineError {
				err = fmt.Errorf("%s: %w", path, err)
			}
			return change, err
		})
	})
}

// openSeekable opens a file. It first copies a pipe to an unlinked temporary file.
func openSeekable(path string, standardInput io.Reader) (*os.File, int64, error) {
	source := standardInput
	if path != standardInputPath {
		file, err := os.Open(path)
		if err != nil {
			return nil, 0, err
		}
		info, err := file.Stat()
		if err == nil && info.Mode().IsRegular() {
			return file, info.Size(), nil
		}
		defer file.Close()
		if err != nil || info.IsDir() {
			return nil, 0, fmt.Errorf("%s is not a readable file", path)
		}
		source = file
	}
	spool, err := os.CreateTemp("", "chunksched-put-")
	if err != nil {
		return nil, 0, err
	}
	_ = os.Remove(spool.Name())
	size, err := io.Copy(spool, source)
	if err != nil {
		return nil, 0, errors.Join(err, spool.Close())
	}
	return spool, size, nil
}

func newChunkImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import DATASET MANIFEST",
		Short: "Register objects that are already in the origin",
		Long: `Register the objects listed in MANIFEST (- for standard input), a CSV or JSON Lines
file with the fields start, end, url, size and sha256. Nothing is submitted unless
the whole manifest is valid.

Repeating an import changes nothing. A chunk that has been corrected or deleted since
is skipped, or with --atomic the import is refused. --force reverts such chunks.`,
		Example: `  chunksched chunk import blocks backfill.csv --priority bulk
  chunksched chunk import blocks repartition.jsonl --atomic --replace 0:8000 --wait`,
		Args: requireArguments("DATASET", "MANIFEST"),
	}
	var flags submitFlags
	flags.bindWithAdditions(command)
	isAtomic := command.Flags().Bool("atomic", false, "make all chunks visible in one snapshot; --replace and --expect imply it")
	return bindClientCommand(command, func(call invocation) error {
		chunks, err := readManifest(call.arguments[1], call.InOrStdin())
		if err != nil {
			return err
		}
		changes, err := flags.submitChanges(call, func(ctx context.Context, progress *progressLine) ([]*pb.Change, error) {
			changes, err := call.client.Import(ctx, call.arguments[0], chunks, client.ImportOptions{
				ChangeOptions: flags.options,
				Atomic:        *isAtomic || len(flags.options.Replace) > 0 || len(flags.options.ExpectedVersions) > 0,
				OnProgress:    func(chunkCount int) { progress.update("submitted %d of %d chunks", chunkCount, len(chunks)) },
			})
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

func readManifest(path string, source io.Reader) ([]*pb.ChunkSpec, error) {
	if path != standardInputPath {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	chunks, err := manifest.Read(source)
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
		total.SkipReason = cmp.Or(total.SkipReason, change.SkipReason)
		if flags.wait {
			total.Snapshot = max(total.Snapshot, change.Snapshot)
		}
	}
	result := map[string]any{
		"added_count": total.AddedCount, "removed_count": total.RemovedCount, "added_bytes": total.AddedBytes,
		"skipped_count": total.SkippedCount, "skip_reason": total.SkipReason,
		"snapshot": total.Snapshot, "changes": convertMessages(changes),
	}
	return call.print(result, func(output table) {
		switch {
		case flags.options.DryRun:
			output.addLine("dry run: the import %s", describeEffect(total))
			writeSkipped(output, total)
			return
		case flags.wait:
			output.addLine("the import is visible: snapshot %d", total.Snapshot)
		case len(changes) == 1:
			output.addLine("the import is submitted as change %d", changes[0].Id)
		default:
			output.addLine("the import is submitted as %d changes, from %d to %d", len(changes), changes[0].Id, changes[len(changes)-1].Id)
		}
		output.addLine("  it %s", describeEffect(total))
		writeSkipped(output, total)
	})
}

func newChunkDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete DATASET --range START:END",
		Short: "Remove every chunk inside a key range",
		Long: `Remove every chunk inside a key range, atomically. The range may not cut a chunk. The
objects stay in the origin.

Repeating a deletion changes nothing. If a chunk has been submitted in the range since,
it is refused unless --force or --expect is given.`,
		Example: "  chunksched chunk delete blocks --range 0:1000 --wait",
		Args:    requireArguments("DATASET"),
	}
	var flags submitFlags
	var keys *pb.KeyRange
	flags.bind(command)
	addParsedFlag(command.Flags(), &keys, parseRange, "range", "", "key range `START:END`; END is exclusive")
	markRequired(command, "range")
	return bindClientCommand(command, func(call invocation) error {
		return flags.submitOneChange(call, func(ctx context.Context, _ *progressLine) (*pb.Change, error) {
			return call.client.Delete(ctx, call.arguments[0], keys, flags.options)
		})
	})
}
