package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// importChunks is addChunks with one change, which is much faster for thousands.
func (h *harness) importChunks(count int64, workers []placement.Worker) []placement.Version {
	change := h.Put(h.newChunks(0, count)...)
	versions := change.Adds()
	h.Start(change)
	for _, kind := range []pb.OperationKind{placement.OpAssign, placement.OpRecordComplete} {
		var operations []*pb.Operation
		for index := range 3 * len(versions) {
			operations = append(operations, h.NewOperation(kind, versions[index/3], workers[index%len(workers)]))
		}
		h.RunCycle(operations...)
	}
	require.True(h.t, h.TryPublish(change))
	return versions
}

// appendChunks submits one change for each chunk, and returns the last.
func (h *harness) appendChunks(firstIndex, count int64) (last placement.Change) {
	for _, chunk := range h.newChunks(firstIndex, count) {
		last = h.Put(chunk)
	}
	return last
}

func TestAppendsOvertakeALargeChangeOfTheirDataset(t *testing.T) {
	// This many demands stop further starts of the dataset's large changes.
	const chunkCount = 2200
	h := newHarness(t)
	h.importChunks(chunkCount, h.addCurrentWorkers(12, "", 2000*chunkSize, chunkSize))
	large := h.Put(h.newChunks(0, chunkCount)...)
	h.runCycles(5)
	h.runUntilVisible(4, h.appendChunks(chunkCount, 1))
	// 12 workers need 25 cycles for 300 replicas.
	h.runUntilVisible(2*25, h.appendChunks(chunkCount+1, 100))
	assert.True(t, large.IsPending())
}

func TestBacklogOfAppendsPrecedesOnlyAMuchLongerRepair(t *testing.T) {
	for appendCount, isExpectedFirst := range map[int64]bool{40: true, 300: false} {
		h := newHarness(t)
		workers := h.addCurrentWorkers(12, "", 1000*chunkSize, chunkSize)
		versions := h.importChunks(1200, workers)
		h.SetLiveness(workers[0], placement.Dead)
		h.SetLiveness(workers[3], placement.Dead)
		h.runCycles(5)
		last := h.appendChunks(1200, appendCount)
		if isExpectedFirst {
			// Ten workers need 12 cycles for 120 replicas, and 60 for the repairs.
			h.runUntilVisible(2*12, last)
			assert.Positive(t, countBelowFloor(versions))
		} else {
			h.runUntil(80, func() bool { return countBelowFloor(versions) == 0 })
			assert.True(t, last.IsPending())
		}
	}
}
