package cli

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/units"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newCompactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compact DATASET [--watch] [--min-age DURATION]",
		Short: "Merge the small chunks below the finalized key, and add missing indexes",
		Long: `Merge touching chunks of JSON Lines, Parquet or ZIP tables that have equal schemas and lie below the
dataset's finalized key. A ZIP chunk also gets the indexes that it lacks. No row changes, and any other
change of the same keys takes precedence. It needs a publisher's credentials, and uses $TMPDIR.

A merged change can no longer be reverted, and a correction must then have the merged chunk's range.

With --watch, it continues until it is stopped, and merges a growing head in tiers. --json then prints
one line for each change.`,
		Example: "  chunksched compact blocks --watch\n  chunksched compact blocks --min-age 0",
		Args:    requireArguments("DATASET"),
	}
	var options client.CompactOptions
	flags := command.Flags()
	flags.BoolVar(&options.Watch, "watch", false, "keep compacting as the finalized key rises")
	addParsedFlag(flags, &options.MinAge, parsePeriod, "min-age", "24h",
		"skip the chunks that were corrected within this `DURATION`, so that the correction can be reverted")
	addParsedFlag(flags, &options.ChunkSize, units.ParseSize, "chunk-size", "128MiB", "merge up to this `SIZE`")
	return bindClientCommand(command, func(call invocation) error {
		if options.ChunkSize == 0 {
			return errors.New("--chunk-size is 0: expected a positive size")
		}
		var changes []*pb.Change
		options.OnWarning = func(err error) { call.PrintErrf("warning: %v\n", err) }
		options.OnChange = func(change *pb.Change) {
			if !options.Watch {
				changes = append(changes, change)
			}
			printCompaction(call, change, options.Watch)
		}
		err := call.client.Compact(call.Context(), call.arguments[0], options)
		switch {
		case options.Watch && errors.Is(err, context.Canceled):
			return nil
		case err != nil && len(changes) == 0:
			return err
		}
		return errors.Join(err, call.print(map[string]any{"changes": convertMessages(changes)}, func(output table) {
			if len(changes) == 0 {
				output.addLine("dataset %s has nothing to compact", call.arguments[0])
			}
		}))
	})
}

// printCompaction ignores a closed output, which is no reason to stop.
func printCompaction(call invocation, change *pb.Change, isWatching bool) {
	if call.asJSON && isWatching {
		_ = json.NewEncoder(call.OutOrStdout()).Encode(convertMessage(change))
	} else if keys := change.Ranges[0]; !call.asJSON {
		_ = call.print(nil, func(output table) {
			output.addLine("change %d compacted %s into %d:%d (%s)", change.Id,
				formatCount(int(change.RemovedCount), "chunk"), keys.Start, keys.End, units.FormatSize(change.AddedBytes))
		})
	}
}
