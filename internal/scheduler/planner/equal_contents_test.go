package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) confirmObjects(change placement.Change) {
	for _, version := range change.Adds() {
		h.TryCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
	}
}

func TestMoveToNewURLsMovesNoReplica(t *testing.T) {
	for _, chunksPerChange := range []int{1, 30} {
		h := newHarness(t)
		workers := h.AddWorkers(6, 20*chunkSize)
		var chunks []*pb.ChunkSpec
		for _, version := range h.addChunks(30, workers) {
			chunk := version.ToSpec()
			chunk.Url += ".moved"
			if chunks = append(chunks, chunk); len(chunks) == chunksPerChange {
				h.confirmObjects(h.Put(chunks...))
				chunks = nil
			}
		}
		h.runUntil(200, func() bool {
			require.EqualValues(t, 90*chunkSize, h.Totals().UsedBytes, "chunksPerChange=%d", chunksPerChange)
			return h.PendingChangeCount() == 0
		})
		assert.Zero(t, h.assignedCount[pb.Reason_REASON_BALANCE])
	}
}

func TestMovesOfEqualContentsEnd(t *testing.T) {
	h := newHarness(t)
	for _, version := range h.addChunks(24, h.AddWorkers(6, 20*chunkSize)) {
		chunk := version.ToSpec()
		chunk.Start, chunk.End = chunk.Start+1000, chunk.End+1000
		change := h.Put(chunk)
		h.Start(change)
		h.Place(change.Adds()[0], listWorkers(version, placement.Listed)...)
		h.confirmObjects(change)
		require.True(t, h.TryPublish(change))
	}
	h.runCycles(200)
	assert.Empty(t, h.assignedCount)

	joiners := h.AddWorkers(2, 20*chunkSize)
	h.runCycles(1500)
	clear(h.assignedCount)
	h.runCycles(300)
	assert.Empty(t, h.assignedCount)
	for _, joiner := range joiners {
		assert.Greater(t, joiner.Usage().UsedBytes, int64(6*chunkSize))
	}
}

func TestMetadataOfEqualChunksFitsTheCapacity(t *testing.T) {
	const blockSize, blockCount = 4096, 50
	h := newHarness(t)
	h.SetFloor(1)
	spec := &pb.WorkerSpec{Address: "worker:1", Capacity: blockCount * blockSize, DownloadBudget: chunkSize, BlockSize: blockSize, FeatureLevel: nodeprotocol.FeatureLevel}
	h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: "worker", Operator: "worker", Session: 1, Spec: spec}})
	worker := h.Connect(h.WorkerByName("worker"))
	original := h.AddVisible(0, 1, 10, worker)
	for key := int64(1); key < 2*blockCount; key++ {
		chunk := original.ToSpec()
		chunk.Start, chunk.End = key, key+1
		h.Put(chunk)
	}
	h.runCycles(300)
	// The contents and the tree take one block each.
	assert.LessOrEqual(t, worker.VersionCount()+2, blockCount)
	assert.Greater(t, worker.VersionCount(), blockCount*3/4)
}

func TestPausedRebalanceShedsOnlyTheReplicasAboveACapacity(t *testing.T) {
	h := newHarness(t)
	h.SetFloor(1)
	h.SetSetting("pause_rebalance", "true")
	lowered, full := h.registerWorker("lowered", "", 20*chunkSize, 100), h.registerWorker("full", "", 20*chunkSize, 100)
	h.fillWorker(lowered, 0, 10)
	h.fillWorker(full, 10, 19)
	h.registerWorker("empty", "", 40*chunkSize, 100)
	h.registerWorker("lowered", "", 4*chunkSize, 100)
	h.runCycles(300)
	assert.EqualValues(t, 4, lowered.Usage().Count[placement.Listed])
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_BALANCE: 6}, h.assignedCount)
}

func TestOriginBudgetHoldsForSmallChunks(t *testing.T) {
	const originBudget, cycleCount, stepsPerCycle = 2 * chunkSize, 20, 10
	for _, size := range []int64{originBudget / 10, 3 * originBudget} {
		h := newHarness(t)
		h.addCurrentWorkers(6, "", 1<<30, 100*originBudget)
		h.SetSetting("origin_budget", "2000B/s")
		for key := range int64(300) {
			h.Put(h.NewChunk(key, key+1, size))
		}
		var originBytes int64
		for range cycleCount * stepsPerCycle {
			h.now -= h.Settings().Cycle - h.Settings().Cycle/stepsPerCycle
			step := h.planCycle()
			for _, operation := range step.Operations {
				if operation.GetKind() == placement.OpAssign && h.Worker(operation.GetSourceWorker()).IsZero() {
					originBytes += size
				}
			}
			h.applyStep(step)
		}
		assert.LessOrEqual(t, originBytes, cycleCount*originBudget+size, "size=%d", size)
		assert.Greater(t, originBytes, int64(cycleCount*originBudget/2), "size=%d", size)
	}
}
