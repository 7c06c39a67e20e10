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
	for _, worker := range workers {
		var operations []*pb.Operation
		for _, version := range held.Adds {
			operation := h.NewOperation(state.OpRecordUnknown, version, worker)
			operation.Amount = version.Size
			operations = append(operations, operation)
		}
		h.RunCycle(operations...)
	}
	h.runUntilVisible(80, held)
	assert.Empty(t, h.assignedCount)
	assert.False(t, absent.Started, "a change without copies can still be superseded")
	assert.Contains(t, h.getWaitingReason(absent), "wait for downloads")
}
