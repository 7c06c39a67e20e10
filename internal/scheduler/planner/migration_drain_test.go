package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// newDrainBelowFloor drains the only holder of a chunk of floor 2, whose import also has a chunk without a copy.
func newDrainBelowFloor(t *testing.T, workerCount int) (*harness, placement.Worker, placement.Change) {
	h := newHarness(t)
	h.SetFloor(2)
	h.SetSetting("migrating", "true")
	holder := h.AddWorkers(workerCount, 10*chunkSize)[0]
	change := h.putChunks(0, 2, chunkSize)
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, change.Adds()[0], holder))
	h.runUntil(30, func() bool { return change.Adds()[0].CountEligible(placement.Confirmed) == 1 })
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	return h, holder, change
}

func TestDrainOfAChunkBelowItsFloorEndsDuringAMigration(t *testing.T) {
	h, holder, change := newDrainBelowFloor(t, 4)
	h.runUntil(300, func() bool { return holder.VersionCount() == 0 })
	assert.Equal(t, 2, change.Adds()[0].CountEligible(placement.Confirmed))
	assert.Zero(t, change.Adds()[1].ReplicaCount(), "other chunks still await their adoption")
}

func TestMigrationKeepsADrainingCopyThatNoWorkerCanReplace(t *testing.T) {
	h, holder, change := newDrainBelowFloor(t, 1)
	h.runCycles(300)
	assert.Equal(t, []placement.Worker{holder}, listWorkers(change.Adds()[0], placement.Confirmed))
}

func TestMigrationDeletesOnlyDrainedCopiesAndObeysThePause(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 10*chunkSize)
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	h.SetSetting("migrating", "true")
	h.SetSetting("pause_deletions", "true")
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runCycles(100)
	require.Equal(t, workers[:1], listWorkers(version, placement.Retired))
	h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize)))
	h.SetSetting("pause_deletions", "false")
	h.runCycles(100)
	assert.Zero(t, workers[0].VersionCount())
	assert.Len(t, listWorkers(version, placement.Retired), 3)
}

func TestDrainOfARetiredCopyOfARepeatedOperatorEndsDuringAMigration(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("migrating", "true")
	h.AddWorkers(3, 10*chunkSize)
	change := h.putChunks(0, 2, chunkSize)
	version := change.Adds()[0]
	var holder placement.Worker
	for _, name := range []string{"first", "second"} {
		holder = h.Connect(h.Register(name, "alice", 10*chunkSize))
		h.RunCycle(h.NewOperation(placement.OpRecordUnknown, version, holder))
		h.runCycles(30)
	}
	require.Equal(t, []placement.Worker{holder}, listWorkers(version, placement.Retired))
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	h.runUntil(300, func() bool { return holder.VersionCount() == 0 })
	assert.Equal(t, 3, version.CountEligible(placement.Confirmed))
	assert.Zero(t, change.Adds()[1].ReplicaCount(), "other chunks still await their adoption")
}
