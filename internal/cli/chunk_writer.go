package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
)

// bindWriterFlags binds the flags of chunk put for the head of a dataset.
func bindWriterFlags(command *cobra.Command, options *client.ChangeOptions) {
	flags := command.Flags()
	flags.StringVar(&options.Writer, "writer", "", "submit as the writer `NAME`, whose changes become visible in order")
	addParsedFlag(flags, &options.Sequence, parseSequence, "sequence", "", "the writer's call `N`, counted from 1")
	flags.BoolVar(&options.Reorganize, "reorganize", false, "also remove every chunk from START upward; needs --writer")
	addFinalizedKeyFlag(command, &options.FinalizedKey,
		"raise the dataset's finalized key to `KEY` once the change is visible")
	command.MarkFlagsRequiredTogether("writer", "sequence")
	command.MarkFlagsMutuallyExclusive("writer", "idempotency-key")
	command.MarkFlagsMutuallyExclusive("writer", "supersede")
	command.MarkFlagsMutuallyExclusive("reorganize", "replace")
}

func parseSequence(text string) (uint64, error) {
	sequence, err := parseID(text)
	if err != nil || sequence == 0 {
		return 0, fmt.Errorf("invalid sequence %q: expected a positive integer", text)
	}
	return sequence, nil
}

func addFinalizedKeyFlag(command *cobra.Command, target **int64, usage string) {
	addParsedFlag(command.Flags(), target, func(text string) (*int64, error) {
		key, err := parseKey(text)
		return &key, err
	}, "finalized-key", "", usage)
}

func newDatasetWritersCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "writers NAME",
		Short:   "List the writers of a dataset, with their next sequences",
		Example: "  chunksched dataset writers blocks --json",
		Args:    requireArguments("NAME"),
	}, func(call invocation) error {
		info, err := call.client.GetDatasetInfo(call.Context(), call.arguments[0])
		if err != nil {
			return err
		}
		return call.print(map[string]any{"writers": convertMessages(info.Writers)}, func(output table) {
			output.addRow("NAME", "NEXT SEQUENCE", "NEXT KEY", "STATE")
			for _, writer := range info.Writers {
				nextKey, state := "-", "active"
				if writer.NextKey != nil {
					nextKey = strconv.FormatInt(writer.GetNextKey(), 10)
				}
				if writer.Stop != nil {
					state = "stopped: " + writer.Stop.Reason
				}
				output.addRow(writer.Name, writer.NextSequence, nextKey, state)
			}
		})
	})
}
