package cli

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/protocol/describe"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newChunkCommand() *cobra.Command {
	return newParentCommand("chunk", "Publish, correct, delete and inspect chunks",
		newChunkPutCommand(), newChunkImportCommand(), newChunkManifestCommand(), newChunkDiffCommand(),
		newChunkDeleteCommand(), newChunkListCommand(), newChunkBelowFloorCommand(), newChunkExplainCommand())
}

func newChunkListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list DATASET",
		Short:   "List the visible chunks of a dataset",
		Example: "  chunksched chunk list blocks --from 0 --to 5000",
		Args:    requireArguments("DATASET"),
	}
	keys := &pb.KeyRange{Start: math.MinInt64, End: math.MaxInt64}
	addKeyFlags(command, &keys.Start, &keys.End)
	return bindClientCommand(command, func(call invocation) error {
		if err := checkKeyFlags(keys.Start, keys.End); err != nil {
			return err
		}
		var chunks []*pb.ChunkInfo
		for chunk, err := range call.client.ListChunks(call.Context(), call.arguments[0], keys) {
			if err != nil {
				return err
			}
			chunks = append(chunks, chunk)
		}
		if call.asJSON { // Converting a long listing is too costly to do for nothing.
			return writeJSON(call.OutOrStdout(), map[string]any{"chunks": convertMessages(chunks)})
		}
		output := newTable(call.OutOrStdout())
		output.addRow("RANGE", "VERSION", "SIZE", "LISTED ON")
		for _, chunk := range chunks {
			var workers []string
			for _, replica := range chunk.Replicas {
				if replica.State == pb.ReplicaState_REPLICA_STATE_LISTED {
					workers = append(workers, replica.Worker)
				}
			}
			if chunk.PartCount > 0 {
				workers = []string{fmt.Sprintf("(in %d parts)", chunk.PartCount)}
			}
			output.addRow(formatRange(chunk.Chunk), chunk.Version, units.FormatSize(chunk.Chunk.GetSize()), strings.Join(workers, ","))
		}
		return output.flush()
	})
}

func newChunkBelowFloorCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "below-floor [DATASET]",
		Short:   "List the chunks that lack replicas, unavailable ones first, and their repairs",
		Long:    "List one page of the chunks that lack replicas, unavailable ones first, and their repairs. 'status' counts all of them.",
		Example: "  chunksched chunk below-floor",
		Args:    cobra.MaximumNArgs(1),
	}, func(call invocation) error {
		chunks, err := call.client.ListChunksBelowFloor(call.Context(), cmp.Or(call.arguments...))
		if err != nil {
			return err
		}
		return call.print(map[string]any{"chunks": convertMessages(chunks)}, func(output table) {
			output.addRow("DATASET", "RANGE", "VERSION", "AVAILABLE", "REPAIR", "WAITING")
			for _, chunk := range chunks {
				output.addRow(chunk.Dataset, formatRange(chunk.Chunk), chunk.Version, fmt.Sprintf("%d of %d", chunk.AvailableReplicas, chunk.Floor),
					describe.FormatRepair(chunk.RemainingBytes, chunk.RepairStartsInSeconds), chunk.WaitingReason)
			}
		})
	})
}

func addKeyFlags(command *cobra.Command, from, to *int64) {
	addParsedFlag(command.Flags(), from, parseKey, "from", "", "first `KEY`")
	addParsedFlag(command.Flags(), to, parseKey, "to", "", "`KEY` after the last one")
}

func checkKeyFlags(from, to int64) error {
	if from >= to {
		return fmt.Errorf("invalid range: --from %d must be below --to %d, which is exclusive", from, to)
	}
	return nil
}

func newChunkExplainCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:   "explain DATASET KEY",
		Short: "Show the versions and replicas that cover a key, and what each is waiting for",
		Example: `  chunksched chunk explain blocks 7500
  chunksched chunk explain blocks -- -20`,
		Args: requireArguments("DATASET", "KEY"),
	}, func(call invocation) error {
		key, err := parseKey(call.arguments[1])
		if err != nil {
			return err
		}
		explanation, err := call.client.ExplainChunk(call.Context(), call.arguments[0], key)
		if err != nil {
			return err
		}
		return call.print(convertMessage(explanation), func(output table) {
			output.addLine("key %d of %s has %s in snapshot %d", key, call.arguments[0], formatCount(len(explanation.Versions), "version"), explanation.Snapshot)
			for _, version := range explanation.Versions {
				writeVersion(output, version)
			}
		})
	})
}

func writeVersion(output table, version *pb.ChunkInfo) {
	output.addLine("")
	output.addLine("version %d is %s: range %s, %s", version.Version, version.Phase, formatRange(version.Chunk), units.FormatSize(version.Chunk.GetSize()))
	output.addLine("  url %s", version.Chunk.GetUrl())
	if patch := version.Chunk.GetPatch(); patch != nil {
		output.addLine("  patch of %s at %s", units.FormatSize(patch.Size), patch.Url)
	}
	if version.TargetReplicas > 0 {
		output.addLine("  target of %s", formatCount(int(version.TargetReplicas), "replica"))
	}
	if version.Change != 0 {
		output.addLine("  added by change %d", version.Change)
	}
	writeReplicas(output, version)
	for index, part := range version.Parts {
		output.addLine("  part %d of %d is version %d: range %s, %s", index+1, len(version.Parts), part.Version, formatRange(part.Chunk), units.FormatSize(part.Chunk.GetSize()))
		writeReplicas(output, part)
	}
}

func writeReplicas(output table, version *pb.ChunkInfo) {
	if version.WaitingReason != "" {
		output.addLine("  waiting: %s", version.WaitingReason)
	}
	if len(version.Replicas) > 0 {
		output.addRow("  WORKER", "OPERATOR", "SITE", "PROVIDER", "LIVENESS", "STATE", "REASON", "SINCE", "WAITING")
	}
	for _, replica := range version.Replicas {
		output.addRow("  "+replica.Worker, replica.Operator, replica.Site, replica.Provider,
			enumname.Format(replica.Liveness), enumname.Format(replica.State),
			enumname.Format(replica.Reason), replica.Since, replica.WaitingReason)
	}
}
