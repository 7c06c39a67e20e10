package schedulercore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRetiredPartLacksItsFloorWhileItsChunkDoes(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(6, 1000)
	change := f.Put(f.NewChunkWithParts(0, 9, 30, 3))
	version := change.Adds()[0]
	f.Start(change)
	f.RunCycle(&pb.Operation{Kind: placement.OpSplitVersion, Version: version.ID()})
	parts := version.Parts()
	for _, part := range parts {
		f.Place(part, workers[:3]...)
	}
	require.True(t, f.TryPublish(change))
	f.Place(version, workers[3:]...)
	f.RunCycle(&pb.Operation{Kind: placement.OpJoinParts, Version: version.ID()})
	require.False(t, lacksFloor(parts[0]))
	f.SetLiveness(workers[3], placement.Dead)
	require.True(t, lacksFloor(parts[0]))
}
