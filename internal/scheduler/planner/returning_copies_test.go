package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
)

// newReturnedCopy returns a replaced version whose only alive holder has completed the retention of its copy while it was dead.
func newReturnedCopy(t *testing.T) (*harness, placement.Version, placement.Worker) {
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
	return h, version, leaving
}

func TestReturningWorkerKeepsACopyWhileItsReplacedVersionIsRetained(t *testing.T) {
	h, version, leaving := newReturnedCopy(t)
	h.dropExpiredCopies()
	require.Greater(t, version.ReplacedAt(), h.ExpiredNumber)
	require.Equal(t, placement.Retired, placementtest.GetReplicaState(version, leaving))

	h.runUntil(40, func() bool { return version.ReplacedAt() <= h.ExpiredNumber })
	h.dropExpiredCopies()
	assert.Equal(t, placement.Dropping, placementtest.GetReplicaState(version, leaving))
}

func (h *harness) requireDropOnlyAfterTheQuery(version placement.Version, worker placement.Worker) {
	h.dropExpiredCopies()
	require.Equal(h.t, placement.Retired, placementtest.GetReplicaState(version, worker), "the copy was deleted under a query")
	h.oldestReadable = h.Number()
	h.dropExpiredCopies()
	require.Equal(h.t, placement.Dropping, placementtest.GetReplicaState(version, worker))
}

func TestReturningWorkerKeepsAnExpiredCopyUnderAQuery(t *testing.T) {
	h, version, leaving := newReturnedCopy(t)
	h.oldestReadable = version.ReplacedAt() - 1
	h.runUntil(40, func() bool { return version.ReplacedAt() <= h.ExpiredNumber })
	h.requireDropOnlyAfterTheQuery(version, leaving)
}

// A gateway can still read from workers that are dead to the schedulers.
func TestReturningWorkerKeepsACopyOutsideTheCatalogUnderAQuery(t *testing.T) {
	h := newHarness(t)
	holders := h.AddWorkers(7, 10*chunkSize)[:3]
	version := h.AddVisible(0, 10, chunkSize, holders...)
	h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize)))
	versionID := version.ID()
	h.oldestReadable = version.ReplacedAt() - 1
	h.setLivenesses(holders, placement.Dead)
	h.runUntil(100, func() bool { return h.Version(versionID).IsZero() })
	h.requireDropOnlyAfterTheQuery(h.returnWithCopy(holders[0], versionID), holders[0])
}

func TestQueryOfALaterVersionKeepsNoCopyOutsideTheCatalog(t *testing.T) {
	h := newHarness(t)
	holders := h.AddWorkers(7, 10*chunkSize)[:3]
	expireVersion := func(version placement.Version) {
		versionID := version.ID()
		h.runUntil(100, func() bool { return h.Version(versionID).IsZero() || version.Phase() == catalog.Expired })
	}
	first := h.AddVisible(0, 10, chunkSize, holders...)
	firstID, change := first.ID(), h.Put(h.NewChunk(0, 10, chunkSize))
	second := change.Adds()[0]
	h.runUntilVisible(20, change)
	h.setLivenesses(holders, placement.Dead)
	h.runUntil(100, func() bool { return h.Version(firstID).IsZero() })
	h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize)))
	// A crashed gateway keeps this number for a retention.
	h.oldestReadable = second.ReplacedAt() - 1
	h.runCycles(int(h.Retention().Seconds()) - 5)
	returned := h.returnWithCopy(holders[0], firstID)
	expireVersion(second)
	require.Less(t, h.oldestReadable, h.HistoryStart())
	h.dropExpiredCopies()
	require.Equal(t, placement.Dropping, placementtest.GetReplicaState(returned, holders[0]))
}
