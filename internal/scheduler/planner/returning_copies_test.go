package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
)

func TestReturningWorkerKeepsACopyWhileItsReplacedVersionIsRetained(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(7, 10*chunkSize)
	version, leaving := h.AddVisible(0, 10, chunkSize, workers[:3]...), workers[0]
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, leaving))
	h.runUntil(30, func() bool { return placementtest.GetReplicaState(version, leaving) == placement.Retired })
	h.SetLiveness(leaving, placement.Dead)
	h.runUntil(100, func() bool { return leaving.VersionCount() == 0 })
	holders := listWorkers(version, placement.Listed)
	h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize)))
	h.setLivenesses(holders, placement.Suspect)
	h.runCycles(15)
	h.returnWithCopy(leaving, version.ID())
	h.dropExpiredCopies()
	require.Greater(t, version.ReplacedAt(), h.ExpiredNumber)
	require.Equal(t, placement.Retired, placementtest.GetReplicaState(version, leaving))

	h.runUntil(40, func() bool { return version.ReplacedAt() <= h.ExpiredNumber })
	h.dropExpiredCopies()
	assert.Equal(t, placement.Dropping, placementtest.GetReplicaState(version, leaving))
}
