package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// errZeroReplicas is needed because the API reads zero as "not given".
var errZeroReplicas = errors.New("--replicas is 0: expected at least 1")

const indexUsage = "index `TABLE:FIELD,...` in new chunks; repeatable"

func newDatasetCommand() *cobra.Command {
	return newParentCommand("dataset", "Create, list, change and delete datasets",
		newDatasetCreateCommand(), newDatasetListCommand(), newDatasetSetCommand(), newDatasetDeleteCommand(),
		newDatasetWritersCommand())
}

func newDatasetCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a dataset",
		Long:    "Create a dataset. Repeating the command with the same definition succeeds.",
		Example: "  chunksched dataset create blocks --replicas 3 --key-field height",
		Args:    requireArguments("NAME"),
	}
	replicas := command.Flags().Uint32(
		"replicas",
		3,
		"replica floor: `N` confirmed copies before a chunk becomes visible",
	)
	keyField := command.Flags().String(
		"key-field",
		rows.DefaultKeyField,
		"JSON `FIELD` or Parquet column that holds the key; FIELD,TABLE=FIELD gives a table another one",
	)
	indexes := addIndexFlag(command, indexUsage)
	format := addDatasetFormatFlag(command)
	return bindClientCommand(command, func(call invocation) error {
		if *replicas == 0 {
			return errZeroReplicas
		}
		dataset, err := call.client.CreateDataset(
			call.Context(),
			&pb.Dataset{
				Name:     call.arguments[0],
				Replicas: *replicas,
				KeyField: *keyField,
				Format:   *format,
				Indexes:  *indexes,
			},
		)
		if err != nil {
			return err
		}
		return printDataset(call, dataset)
	})
}

func newDatasetSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set NAME [--replicas N] [--format FORMAT] [--parts=true|false] [--index TABLE:FIELD,...] [--finalized-key KEY]",
		Short:   "Change the replica floor, the format, the indexes or the finalized key of a dataset, or its use of parts",
		Example: "  chunksched dataset set blocks --replicas 4\n  chunksched dataset set chain --index logs:address,topic1 --index transactions:hash",
		Args:    requireArguments("NAME"),
	}
	replicas := command.Flags().Uint32("replicas", 0, "new replica floor `N`")
	chunkFormat := addDatasetFormatFlag(command)
	parts := command.Flags().Bool("parts", false, "serve large new chunks in parts until their whole copies exist. If never set, it is on unless most workers have an engine")
	indexes := addIndexFlag(command, indexUsage+". It replaces the indexes of that table, and TABLE: removes them")
	var finalizedKey *int64
	addFinalizedKeyFlag(command, &finalizedKey, "expect no reorganization below `KEY`, which lets 'compact' merge the chunks there")
	command.MarkFlagsOneRequired("replicas", "format", "parts", "index", "finalized-key")
	return bindClientCommand(command, func(call invocation) error {
		if call.Flags().Changed("replicas") && *replicas == 0 {
			return errZeroReplicas
		}
		if call.Flags().Changed("format") && *chunkFormat == format.Unspecified {
			return errors.New("--format is auto, but a dataset's format cannot be unset: expected jsonl, parquet, zip or opaque")
		}
		update := &pb.Dataset{Name: call.arguments[0], Replicas: *replicas, Format: *chunkFormat, Indexes: *indexes}
		update.FinalizedKey = finalizedKey
		if call.Flags().Changed("parts") {
			update.Parts = parts
		}
		dataset, err := call.client.UpdateDataset(call.Context(), update)
		if err != nil {
			return err
		}
		return printDataset(call, dataset)
	})
}

func addDatasetFormatFlag(command *cobra.Command) *pb.ChunkFormat {
	format := new(pb.ChunkFormat)
	addParsedFlag(command.Flags(), format, manifest.ParseFormat, "format", "", "`FORMAT` of new chunks: jsonl, parquet, zip or opaque. A dataset without one takes that of its first chunk")
	return format
}

func newDatasetDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a dataset with all its chunks",
		Long: `Delete a dataset with all its chunks, and cancel its pending changes. This cannot be reverted.
Workers free the space after the retention. The objects stay in the origin until 'origin gc' deletes them.

A dataset that was created again after a deletion needs --based-on, so that a rerun cannot delete it.`,
		Example: "  chunksched dataset delete blocks --wait",
		Args:    requireArguments("NAME"),
	}
	var flags waitFlags
	flags.bind(command)
	base := command.Flags().Uint64("based-on", 0, "exit with status 3 if the dataset was created or changed after this `SNAPSHOT`, or has a pending change")
	cancelsPending := command.Flags().Bool("cancel-pending", false, "cancel pending changes despite --based-on")
	return bindClientCommand(command, func(call invocation) error {
		changes, err := flags.produceChanges(call, func(ctx context.Context, _ *progressLine) ([]*pb.Change, error) {
			deleteDataset := call.client.DeleteDatasetBasedOn
			if *cancelsPending {
				deleteDataset = call.client.DeleteDatasetWithPendingChanges
			}
			change, err := deleteDataset(ctx, call.arguments[0], *base)
			return []*pb.Change{change}, err
		})
		if err != nil {
			return err
		}
		change := changes[0]
		return call.print(convertMessage(change), func(output table) {
			output.addLine("dataset %s is deleted, with %s: snapshot %d", change.Dataset, formatCount(int(change.RemovedCount), "chunk"), change.Snapshot)
		})
	})
}

func printDataset(call invocation, dataset *pb.Dataset) error {
	return call.print(convertMessage(dataset), func(output table) {
		var optionsText string
		if dataset.Parts != nil {
			optionsText = fmt.Sprintf(", parts=%t", dataset.GetParts())
		}
		if indexes := indexFlag(dataset.Indexes); len(indexes) > 0 {
			optionsText += ", indexes " + indexes.String()
		}
		if dataset.FinalizedKey != nil {
			optionsText += fmt.Sprintf(", finalized key %d", dataset.GetFinalizedKey())
		}
		output.addLine(
			"dataset %s: replica floor %d, key field %q%s",
			dataset.Name,
			dataset.Replicas,
			dataset.KeyField,
			optionsText,
		)
	})
}

func newDatasetListCommand() *cobra.Command {
	return bindClientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List datasets",
		Example: "  chunksched dataset list --json",
		Args:    requireArguments(),
	}, func(call invocation) error {
		datasets, err := call.client.ListDatasets(call.Context())
		if err != nil {
			return err
		}
		return call.print(map[string]any{"datasets": convertMessages(datasets)}, func(output table) {
			output.addRow("NAME", "REPLICAS", "KEY FIELD", "CHUNKS", "SIZE", "FORMAT")
			for _, info := range datasets {
				output.addRow(info.Dataset.GetName(), info.Dataset.GetReplicas(), info.Dataset.GetKeyField(), info.VisibleChunks, units.FormatSize(info.VisibleBytes),
					format.GetName(info.Dataset.GetFormat()))
			}
		})
	})
}
