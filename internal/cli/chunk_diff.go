package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newChunkDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff OLD... NEW --output PATCH",
		Short: "Write a patch for a manifest, from which holders of OLD build NEW",
		Long: `Write a patch that builds NEW from OLD, and print its manifest fields. Store NEW and
PATCH in the origin, and give "chunk import" those fields, with start, end, url and
patch_url. A patch with several OLD files helps only the workers that hold them all.
The command needs no cluster.`,
		Example: "  chunksched chunk diff part-7.jsonl part-7-fixed.jsonl --output part-7.patch --json",
		Args: func(command *cobra.Command, arguments []string) error {
			return requireArguments("OLD", "NEW")(command, arguments[:min(len(arguments), 2)])
		},
	}
	asJSON := addJSONFlag(command)
	outputPath := command.Flags().StringP("output", "o", "", "write the patch to the file `PATCH`")
	markRequired(command, "output")
	indexes := addIndexFlag(command, "pack directories with the dataset's index `TABLE:FIELD,...`; repeatable")
	keyField := command.Flags().String("key-field", rows.DefaultKeyField, "the dataset's key `FIELD`, for --index")
	command.RunE = func(command *cobra.Command, paths []string) error {
		chunk, err := writePatchFile(command, *outputPath, paths, &pb.Dataset{KeyField: *keyField, Indexes: *indexes})
		if err != nil {
			return err
		}
		fields := map[string]any{
			"size": chunk.Size, "sha256": chunk.Sha256, "blake3": chunk.Root, "origin_checksum": fmt.Sprintf("%016x", chunk.OriginChecksum),
			"patch_size": chunk.Patch.Size, "base_sha256": strings.Join(chunk.Patch.BaseSha256, " "),
		}
		return printResult(command.OutOrStdout(), *asJSON, fields, func(output table) {
			output.addLine("%s has %s", *outputPath, describePatchSize(chunk.Patch.Size, chunk.Size))
			for _, name := range []string{"size", "sha256", "blake3", "origin_checksum", "patch_size", "base_sha256"} {
				output.addRow(name, fields[name])
			}
		})
	}
	return command
}

// writePatchFile takes the target from the last of inputPaths.
func writePatchFile(
	command *cobra.Command,
	outputPath string,
	inputPaths []string,
	dataset *pb.Dataset,
) (*pb.ChunkSpec, error) {
	inputs, err := openInputFiles(
		command.Context(),
		inputPaths,
		command.InOrStdin(),
		func() (*pb.Dataset, error) { return dataset, nil },
	)
	if err != nil {
		return nil, err
	}
	defer inputs.close()
	existing, err := os.Stat(outputPath)
	if err == nil && (!existing.Mode().IsRegular() || inputs.containsFile(existing)) {
		return nil, fmt.Errorf("--output %s must be a regular file other than OLD and NEW", outputPath)
	}
	output, err := renameio.NewPendingFile(outputPath, renameio.WithPermissions(0o666))
	if err != nil {
		return nil, err
	}
	defer output.Cleanup() //nolint:errcheck // It only removes the temporary file after another error.
	last := len(inputPaths) - 1
	chunk, err := client.WritePatch(command.Context(), output, inputs.contents[last], inputs.contents[:last])
	if err != nil {
		return nil, err
	}
	return chunk, output.CloseAtomicallyReplace()
}

func describePatchSize(patchSize, objectSize int64) string {
	share := fmt.Sprintf("%.2f%%", 100*float64(patchSize)/float64(max(objectSize, 1)))
	if share == "0.00%" {
		share = "under 0.01%"
	}
	return fmt.Sprintf("%s, %s of the file", units.FormatSize(patchSize), share)
}
