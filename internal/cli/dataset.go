package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// errZeroReplicas is needed because the API reads zero as "not given".
var errZeroReplicas = errors.New("--replicas is 0: expected at least 1")

func newDatasetCommand() *cobra.Command {
	return newParentCommand("dataset", "Create, list and change datasets",
		newDatasetCreateCommand(), newDatasetListCommand(), newDatasetSetCommand())
}

func newDatasetCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a dataset",
		Long:    "Create a dataset. Repeating the command with the same definition succeeds.",
		Example: "  chunksched dataset create blocks --replicas 3 --key-field height",
		Args:    requireArguments("NAME"),
	}
	replicas := command.Flags().Uint32("replicas", 3, "replica floor: `N` confirmed copies before a chunk becomes visible")
	keyField := command.Flags().String("key-field", rows.DefaultKeyField, "JSON `FIELD` by which rows are sorted")
	return bindClientCommand(command, func(call invocation) error {
		if *replicas == 0 {
			return errZeroReplicas
		}
		dataset, err := call.client.CreateDataset(call.Context(), &pb.Dataset{Name: call.arguments[0], Replicas: *replicas, KeyField: *keyField})
		if err != nil {
			return err
		}
		return printDataset(call, dataset)
	})
}

func newDatasetSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set NAME --replicas N",
		Short:   "Change the replica floor of a dataset",
		Example: "  chunksched dataset set blocks --replicas 4",
		Args:    requireArguments("NAME"),
	}
	replicas := command.Flags().Uint32("replicas", 0, "new replica floor `N`")
	markRequired(command, "replicas")
	return bindClientCommand(command, func(call invocation) error {
		if *replicas == 0 {
			return errZeroReplicas
		}
		dataset, err := call.client.UpdateDataset(call.Context(), &pb.Dataset{Name: call.arguments[0], Replicas: *replicas})
		if err != nil {
			return err
		}
		return printDataset(call, dataset)
	})
}

func printDataset(call invocation, dataset *pb.Dataset) error {
	return call.print(convertMessage(dataset), func(output table) {
		output.addLine("dataset %s: replica floor %d, key field %q", dataset.Name, dataset.Replicas, dataset.KeyField)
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
			output.addRow("NAME", "REPLICAS", "KEY FIELD", "CHUNKS", "SIZE")
			for _, info := range datasets {
				output.addRow(info.Dataset.GetName(), info.Dataset.GetReplicas(), info.Dataset.GetKeyField(), info.VisibleChunks, units.FormatSize(info.VisibleBytes))
			}
		})
	})
}
