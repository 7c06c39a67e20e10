package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// countSources counts the downloads by the ID of their source, which is zero for the origin.
func countSources(versions []placement.Version) map[uint32]int {
	counts := map[uint32]int{}
	for _, version := range versions {
		for _, worker := range listWorkers(version, placement.Assigned) {
			counts[version.FindReplica(worker).Source()]++
		}
	}
	return counts
}

func TestDrainCopiesFromTheNearestHolderUnlessTheOriginIsPreferred(t *testing.T) {
	for _, prefersOrigin := range []string{"false", "true"} {
		h := newHarness(t)
		h.SetSetting("prefer_origin", prefersOrigin)
		workers := h.addSites(3, 3, 4)
		version := h.AddVisible(0, 10, chunkSize, workers[0], workers[3], workers[6])
		h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[6]))
		h.runCycles(1)
		expected := map[string]uint32{"false": workers[6].ID(), "true": 0}[prefersOrigin]
		assert.Equal(t, map[uint32]int{expected: 1}, countSources([]placement.Version{version}))
	}
}

func TestRepairsWaitForAHoldersBudgetOnlyUntilATimeout(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(30, "", 40*chunkSize, 100)
	versions := h.addChunks(10, workers[:3])
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(2)
	assert.Equal(t, map[uint32]int{workers[1].ID(): 1, workers[2].ID(): 1}, countSources(versions))
	h.runUntil(27, func() bool { return workers[0].VersionCount() == 0 })
}

func TestMassRepairUsesTheOrigin(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(5, "", 100*chunkSize, 100)
	versions := h.addChunks(50, workers)
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(1)
	assert.Len(t, countSources(versions), 1)
	assert.Positive(t, countSources(versions)[0])
}
