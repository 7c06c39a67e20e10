package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPausedDownloadsDoNotKeepHeldChangesFromStarting(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_downloads", "true")
	workers := h.AddWorkers(3, 10_000*chunkSize)
	putChunks := func(first, count int64) placement.Change {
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
	assert.False(t, absent.IsStarted(), "a change without copies can still be superseded")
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
	assert.Equal(t, workers[:1], listWorkers(change.Adds()[0], placement.Retired))
	h.lagging[workers[0]] = false
	h.runUntilVisible(20, change)
	assert.Empty(t, h.assignedCount)
}

// recordCopies records that each worker has every addition of the change on disk.
func (h *harness) recordCopies(change placement.Change, workers []placement.Worker) {
	for _, worker := range workers {
		for _, version := range change.Adds() {
			operation := h.NewOperation(placement.OpRecordUnknown, version, worker)
			operation.Amount = version.Size()
			h.RunCycle(operation)
		}
	}
}

func TestMigrationDownloadsAndDeletesNothingUntilItFinishes(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("migrating", "true")
	workers := h.AddWorkers(5, 10*chunkSize)
	held, partial, absent := h.Put(h.NewChunk(0, 1, chunkSize)), h.Put(h.NewChunk(1, 2, chunkSize)), h.Put(h.NewChunk(2, 3, chunkSize))
	heldVersion := held.Adds()[0]
	h.recordCopies(partial, workers[:2])
	for index := range 4 {
		if held.IsPending() {
			h.recordCopies(held, workers[index:index+1])
		} else {
			h.RunCycle(h.NewOperation(placement.OpRecordUnknown, heldVersion, workers[index]))
		}
		h.runCycles(50)
		h.changeLeader()
	}
	h.runCycles(100)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, held.State())
	assert.Len(t, slices.Collect(heldVersion.Replicas()), 4, "the surplus copy stays")
	assert.Empty(t, h.assignedCount)
	assert.Contains(t, h.getWaitingReason(partial), "migration finish")
	assert.Contains(t, h.getWaitingReason(absent), "migration finish")

	h.SetSetting("pause_rebalance", "true")
	h.SetSetting("migrating", "false")
	h.runUntilVisible(60, partial)
	h.runUntilVisible(60, absent)
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_CHANGE: 4}, h.assignedCount)
	assert.Len(t, slices.Collect(heldVersion.Replicas()), 3)
}

func TestMigrationDelaysNoRepairCorrectionOrUpload(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 10*chunkSize)
	versions := h.addChunks(2, workers[:3])
	h.SetSetting("migrating", "true")
	// The copies that this import lacks exceed the free disk space.
	large := h.Put(h.NewChunk(100, 110, chunkSize), h.NewChunk(110, 120, 20*chunkSize))
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, large.Adds()[0], workers[0]))
	h.runUntil(10, large.IsStarted)

	upload, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{h.NewChunk(50, 60, chunkSize)}, NewObjects: true})
	assert.NoError(t, err)
	h.runUntilVisible(30, h.PendingChange(upload.GetId()))
	h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize)))
	h.SetLiveness(workers[0], placement.Dead)
	h.runUntil(60, func() bool { return versions[1].CountEligible(placement.Listed) == 3 })
}

func TestHeldBulkChangeNeedsNoHeadroom(t *testing.T) {
	for _, isMigrating := range []string{"false", "true"} {
		h := newHarness(t)
		h.SetSetting("migrating", isMigrating)
		workers := h.AddWorkers(3, chunkSize)
		status, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{h.NewChunk(0, 1, chunkSize/2), h.NewChunk(1, 2, chunkSize/2)}, Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
		assert.NoError(t, err)
		change := h.PendingChange(status.GetId())
		h.recordCopies(change, workers)
		h.runUntilVisible(30, change)
		assert.Empty(t, h.assignedCount)
	}
}
