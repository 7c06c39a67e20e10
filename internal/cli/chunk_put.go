package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// putFlags are the flags of chunk put.
type putFlags struct {
	submitFlags
	keys      *pb.KeyRange
	format    pb.ChunkFormat
	basePaths []string
	noPatch   bool
}

func newChunkPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put DATASET FILE|DIRECTORY --range START:END",
		Short: "Upload a file, and append it or correct the chunk with its range",
		Long: `Upload FILE (- for standard input) to the origin, and submit it as an append, or as
a correction if a chunk has exactly its range. FILE must have the dataset's format, and
every key must be in the range. JSON Lines must be sorted by the dataset's key field,
and may be compressed with gzip or zstd.

The files NAME.parquet and NAME.jsonl of a DIRECTORY become the tables of one chunk, in
the format zip. They are placed and corrected together. --base also takes a directory.
Hidden files and _SUCCESS are ignored. A ZIP file from another writer needs --format zip.

A correction also gets a patch, from which the holders of the old version build the
new one. The old bytes are read from --base, or else from the origin.

A correction needs --based-on: the snapshot from which its input was read. If its keys
were decided since, or have another pending change, the exit status is 3. Bytes that are
already visible are a success.

With --writer, changes are accepted and published in the order of --sequence, and may replace that
writer's chunks without a base. A rerun returns the first change. 'dataset writers' shows the next sequence.

A Parquet footer may have up to 64 MiB. The key column is read if it is floating-point or lacks
statistics. It may then have 128 MiB in a row group, decode to 64 MiB in a page and 4 GiB in all,
and have neither NaN, LZO, Hadoop's LZ4 nor a delta encoding of byte arrays. Column order,
nullability and the encoding of lists and decimals are no change of the schema.

The size check of --allow-shrink applies to each table. The chunks of a split or repartition count
together, and one is also refused if it has under half its share by keys, and fewer bytes than
all together have lost.

Pipes, decompressed files and patches use $TMPDIR.`,
		Example: `  chunksched chunk put blocks part-7.jsonl --range 7000:8000 --wait
  chunksched chunk put blocks fixed.jsonl --range 7000:8000 --based-on 10485760 --base part-7.jsonl --wait
  chunksched chunk put blocks merged.jsonl --range 0:8000 --replace 0:8000 --based-on 14680064
  chunksched chunk put blocks fork.jsonl --range 9001:9004 --writer node-1 --sequence 7 --reorganize --finalized-key 8900`,
		Args: requireArguments("DATASET", "FILE"),
	}
	var flags putFlags
	flags.bindWithAdditions(command)
	addRangeFlag(command, &flags.keys, "key range `START:END` of the chunk; END is exclusive")
	addParsedFlag(command.Flags(), &flags.format, manifest.ParseFormat, "format", "auto",
		"`FORMAT`: jsonl, parquet, zip, opaque, or auto for that of the dataset, which its first chunk sets")
	command.Flags().StringArrayVar(&flags.basePaths, "base", nil, "local copy `FILE` of a replaced chunk, which saves reading it from the origin; repeatable")
	command.Flags().BoolVar(&flags.noPatch, "no-patch", false, "make no patch, so that workers download the whole file")
	command.MarkFlagsMutuallyExclusive("base", "no-patch")
	bindWriterFlags(command, &flags.options)
	return bindClientCommand(command, flags.putChunk)
}

func (f *putFlags) putChunk(call invocation) error {
	dataset, path := call.arguments[0], call.arguments[1]
	if f.options.Reorganize && f.options.Writer == "" {
		return errors.New("--reorganize needs --writer and --sequence")
	}
	var patch client.PatchResult
	changes, err := f.submitChanges(call, func(ctx context.Context, progress *progressLine) ([]*pb.Change, error) {
		getDataset := func() (*pb.Dataset, error) { return call.client.GetDataset(ctx, dataset) }
		inputs, err := openInputFiles(ctx, append([]string{path}, f.basePaths...), call.InOrStdin(), getDataset)
		if err != nil {
			return nil, err
		}
		defer inputs.close()
		// Only the file itself can show that it has grown.
		object := client.Object{Start: f.keys.Start, End: f.keys.End, Content: inputs.files[0], Size: inputs.contents[0].Size(), Format: f.format, Name: path}
		if path == standardInputPath {
			object.Name = "standard input"
		} else if info, err := os.Stat(path); err == nil && info.IsDir() {
			// The final separator keeps the extension of a directory from implying a format.
			object.Name = filepath.Clean(path) + "/"
		}
		change, err := call.client.Put(ctx, dataset, object, client.PutOptions{
			ChangeOptions: f.options,
			Bases:         inputs.contents[1:],
			NoPatch:       f.noPatch,
			OnPatch:       func(result client.PatchResult) { patch = result },
			OnWarning:     func(message string) { call.PrintErrf("warning: %s\n", message) },
			OnProgress:    func(uploadedBytes int64) { progress.update("uploaded %s", units.FormatSize(uploadedBytes)) },
		})
		return []*pb.Change{change}, err
	})
	if err != nil {
		return err
	}
	if len(f.basePaths) > 0 && patch.DownloadedBaseCount > 0 {
		call.PrintErrf("warning: no --base file has the bytes of %s, so the origin was read\n", formatCount(patch.DownloadedBaseCount, "replaced chunk"))
	}
	return printPut(call, changes[0], patch)
}

func printPut(call invocation, change *pb.Change, patch client.PatchResult) error {
	result := convertMessage(change)
	result["patch_size"], result["no_patch_reason"] = patch.PatchSize, ""
	result["patch_fraction"] = float64(patch.PatchSize) / float64(max(patch.ObjectSize, 1))
	if patch.Err != nil {
		result["no_patch_reason"] = patch.Err.Error()
	}
	if !call.asJSON {
		if err := printChange(call, change); err != nil {
			return err
		}
	}
	return call.print(result, func(output table) {
		switch {
		case patch.Err != nil:
			output.addLine("  no patch: %v", patch.Err)
		case patch.PatchSize > 0:
			output.addLine("  its patch has %s", describePatchSize(patch.PatchSize, patch.ObjectSize))
		}
	})
}
