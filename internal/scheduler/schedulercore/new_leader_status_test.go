package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestNewLeaderKeepsTheArchivesLagAndProblem(t *testing.T) {
	h := newHarness(t, 1)
	h.isArchiveStalled = true
	command := placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"})
	command.UnixMilliseconds = h.readWallClock().UnixMilli()
	h.apply(command)
	h.runFor(time.Minute)
	h.core.BecomeLeader(1, h.now)
	status := h.getStatus().GetArchive()
	assert.NotEmpty(t, status.GetProblem())
	assert.GreaterOrEqual(t, status.GetLagSeconds(), 60.0)
}

func TestNewLeaderGivesTheTrueCountBelowTheFloorOrNone(t *testing.T) {
	h := newServingHarness(t)
	h.workers[0].isSilent = true
	h.runFor(20 * time.Second)
	h.core.BecomeLeader(1, h.now)
	for range 100 {
		status := h.getStatus()
		assert.True(t, status.GetCountingChunks() || status.GetChunksBelowFloor() == 1)
		h.runFor(50 * time.Millisecond)
	}
	assert.False(t, h.getStatus().GetCountingChunks())
}

func TestNodeListMarksARevokedWorker(t *testing.T) {
	h := newHarness(t, 2)
	h.apply(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_RevokeNode{RevokeNode: &pb.RevokeNode{Name: h.workers[0].name}}}))
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	assert.Equal(t, []bool{true, false}, []bool{nodes.GetWorkers()[0].GetRevoked(), nodes.GetWorkers()[1].GetRevoked()})
}
