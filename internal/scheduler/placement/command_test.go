package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCommandOfANewerReleaseIsRefused(t *testing.T) {
	newField := protowire.AppendBytes(protowire.AppendTag(nil, 900, protowire.BytesType), nil)
	// A newer client's field reaches the log inside its request, and must not stop a scheduler.
	dataset := &pb.Dataset{Name: "blocks"}
	dataset.ProtoReflect().SetUnknown(newField)
	data, err := proto.Marshal(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_CreateDataset{CreateDataset: dataset}}))
	require.NoError(t, err)
	command, err := placement.DecodeCommand(data)
	require.NoError(t, err)
	require.Equal(t, "blocks", command.GetEffects().GetEffects()[0].GetCreateDataset().GetName())

	_, err = placement.DecodeCommand(append(data, newField...))
	require.ErrorContains(t, err, "field 900 comes from a newer release")
}

func TestUnknownCommandVersionStopsAScheduler(t *testing.T) {
	data, err := proto.Marshal(&pb.Command{CommandVersion: catalog.MaxCommandVersion + 1})
	require.NoError(t, err)
	_, err = placement.DecodeCommand(data)
	require.ErrorContains(t, err, "upgrade this scheduler")
}
