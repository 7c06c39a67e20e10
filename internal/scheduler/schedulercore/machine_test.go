package schedulercore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRebuiltSnapshotHasThePublishedChecksum(t *testing.T) {
	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin/a", Size: 1, Sha256: strings.Repeat("0", 64)}
	machine := NewMachine(placement.New())
	for _, command := range []*pb.Command{
		{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster", Settings: settings.Default().ToProto()}}},
		placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}),
	} {
		require.NoError(t, machine.Apply(1, command).Err)
	}
	// A submission issues a version ID and takes no number.
	machine.Apply(1, placementtest.NewSubmitCommand(t, machine.State(), &pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}}))
	require.Equal(t, 1, machine.State().PendingChangeCount())
	require.Equal(t, machine.Outline().Checksum(), NewMachine(machine.State()).Outline().Checksum())
}
