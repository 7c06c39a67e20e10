package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPausedDownloadsDoNotKeepHeldChangesFromStarting(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_downloads", "true")
	workers := h.AddWorkers(3, 10_000*chunkSize)
	putChunks := func(first, count int64) *state.Change {
		var chunks []*pb.ChunkSpec
		for key := first; key < first+count; key++ {
			chunks = append(chunks, h.NewChunk(key, key+1, chunkSize))
		}
		return h.Put(chunks...)
	}
	// The first change fills the demand queue, which no download drains.
	putChunks(0, 2100)
	h.runCycles(3)
	absent, held := putChunks(3000, 2), putChunks(4000, 2)
	h.runCycles(3)
	h.recordCopies(held, workers)
	h.runUntilVisible(80, held)
	assert.Empty(t, h.assignedCount)
	assert.False(t, absent.Started, "a change without copies can still be superseded")
	assert.Contains(t, h.getWaitingReason(absent), "wait for downloads")
}

func TestCopyOnALaggingWorkerIsAdoptedOnceItCatchesUp(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_downloads", "true")
	h.SetSetting("pause_deletions", "true")
	workers := h.AddWorkers(3, 10*chunkSize)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(3)
	h.lagging[workers[0]] = true
	h.recordCopies(change, workers)
	h.runCycles(20)
	assert.Equal(t, workers[:1], listWorkers(change.Adds[0], state.Retired))
	h.lagging[workers[0]] = false
	h.runUntilVisible(20, change)
	assert.Empty(t, h.assignedCount)
}

// recordCopies records that each worker has every addition of the change on disk.
func (h *harness) recordCopies(change *state.Change, workers []*state.Worker) {
	for _, worker := range workers {
		for _, version := range change.Adds {
			operation := h.NewOperation(state.OpRecordUnknown, version, worker)
			operation.Amount = version.Size
			h.RunCycle(operation)
		}
	}
}
