package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) setOverdue(isOverdue bool, workers ...placement.Worker) {
	for _, worker := range workers {
		h.overdue[worker] = isOverdue
		h.planner.ObserveOverdue(worker, isOverdue)
	}
}

// startHalfOfAChange returns a change that needs five more cycles, and one of its workers.
func (h *harness) startHalfOfAChange() (placement.Change, placement.Worker) {
	h.AddWorkers(6, 10*chunkSize)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(6)
	return change, listWorkers(change.Adds()[0], placement.Assigned)[0]
}

func TestOnlyAChunkWithoutAResponsiveHolderIsCopiedUntilOneReturns(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 10*chunkSize)
	version := h.AddVisible(0, 1, chunkSize, workers[:3]...)
	h.AddVisible(1, 2, chunkSize, workers[1:4]...)
	h.SetSetting("pause_rebalance", "true")
	h.runCycles(3)
	h.setOverdue(true, workers[:3]...)
	h.runCycles(1)
	assert.Equal(t, []pb.Reason{pb.Reason_REASON_UNAVAILABLE}, listDownloadReasons(version))
	h.runCycles(3)
	h.setOverdue(false, workers[0])
	h.runCycles(1)
	assert.Empty(t, listDownloadReasons(version))
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_UNAVAILABLE: 1}, h.assignedCount)
}

func TestNoReplicaIsRetiredWhileAHolderIsOverdue(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 10*chunkSize)
	version := h.AddVisible(0, 1, chunkSize, workers[:3]...)
	h.setOverdue(true, workers[:3]...)
	h.runCycles(15)
	assert.Len(t, listWorkers(version, placement.Listed), 4)
	h.setOverdue(false, workers[:3]...)
	h.runCycles(1)
	assert.Len(t, listWorkers(version, placement.Listed), 3)
}

func TestChangeDownloadOnAnOverdueWorkerIsReplacedAtOnce(t *testing.T) {
	h := newHarness(t)
	change, worker := h.startHalfOfAChange()
	version := change.Adds()[0]
	h.setOverdue(true, worker)
	assert.Equal(t, 11, h.runUntilVisible(20, change))
	h.runCycles(1)
	assert.Equal(t, []placement.Worker{worker}, listWorkers(version, placement.Cancelling))
}

func TestOverdueHolderDelaysABulkChangeWithoutADownload(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(12, 10*chunkSize)
	status, err := h.Submit(&pb.ChangeRequest{
		Add:      []*pb.ChunkSpec{h.NewChunk(0, 1, chunkSize/8), h.NewChunk(1, 2, chunkSize)},
		Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK,
	})
	require.NoError(t, err)
	change := h.PendingChange(status.GetId())
	h.runCycles(6)
	holders := listWorkers(change.Adds()[0], placement.Confirmed)
	require.Len(t, holders, 3)
	h.setOverdue(true, holders[0])
	h.runCycles(20)
	assert.True(t, change.IsPending(), "an overdue holder counts toward no publication")
	h.setOverdue(false, holders[0])
	h.runUntilVisible(5, change)
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_BULK_CHANGE: 6}, h.assignedCount)
}

func TestOverdueWorkerGetsNoDownload(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(12, 10*chunkSize)
	h.runCycles(1)
	h.setOverdue(true, workers[3:]...)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(1)
	assert.ElementsMatch(t, workers[:3], listWorkers(change.Adds()[0], placement.Assigned))
}

func TestChangeDownloadThatCanStillFinishFirstIsKept(t *testing.T) {
	for name, injectFault := range map[string]func(*harness, placement.Worker){
		"lagging": func(h *harness, worker placement.Worker) { h.lagging[worker] = true },
		"draining": func(h *harness, worker placement.Worker) {
			h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, worker))
		},
		"briefly overdue": func(h *harness, worker placement.Worker) {
			h.setOverdue(true, worker)
			h.runCycles(3)
			h.setOverdue(false, worker)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			change, worker := h.startHalfOfAChange()
			version := change.Adds()[0]
			injectFault(h, worker)
			assert.Equal(t, 5, h.runUntilVisible(20, change))
			h.runCycles(1)
			assert.NotContains(t, listDownloadReasons(version), pb.Reason_REASON_CHANGE)
		})
	}
}
