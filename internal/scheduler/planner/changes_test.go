package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCorrectionTakesOneTransferAndTheOldCopiesGoAfterTheRetention(t *testing.T) {
	h := newHarness(t)
	old := h.addChunks(1, h.AddWorkers(6, 10*chunkSize))[0]
	assert.Equal(t, 11, h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize))))
	h.runCycles(39)
	assert.Len(t, listWorkers(old, placement.Retired), 3)
	h.runCycles(4)
	assert.Zero(t, h.Version(old.ID()))
	assert.Empty(t, h.planCycle().Operations)
}

func TestRejectedCycleAndNewLeaderLoseNoWork(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(4, 10*chunkSize)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	require.NotEmpty(t, h.planCycle().Operations)
	h.runCycles(3)
	h.changeLeader()
	h.runUntilVisible(12, change)
	assert.Equal(t, 3, h.assignedCount[pb.Reason_REASON_CHANGE])
}

func TestStalledAndLaggingDownloadsAreReplaced(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(6, 10*chunkSize)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	version := change.Adds()[0]
	h.runCycles(1)
	first := listWorkers(version, placement.Assigned)
	h.stalled[first[0]], h.stalled[first[1]], h.lagging[first[1]] = true, true, true
	h.runUntilVisible(20, change)
	assert.NotContains(t, listWorkers(version, placement.Listed), first[0])
	assert.Equal(t, 5, h.assignedCount[pb.Reason_REASON_CHANGE])
}

func TestFaultyObjectFailsTheChange(t *testing.T) {
	h := newHarness(t)
	old := h.addChunks(1, h.AddWorkers(4, 10*chunkSize))[0]
	h.failure = &pb.DownloadFailure{Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: "origin answered 404"}
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntil(5, func() bool { return !change.IsPending() })
	status, err := h.Catalog().GetChange(change.ID())
	require.NoError(t, err)
	assert.Contains(t, status.GetError(), "origin answered 404")
	assert.Equal(t, catalog.Visible, old.Phase())
}

func TestChangeThatCanNeverFitBlocksNothing(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(4, 10*chunkSize)
	oversized := h.Put(h.NewChunk(0, 10, 11*chunkSize))
	h.runCycles(100)
	assert.Contains(t, h.getWaitingReason(oversized), "does not fit")
	h.runUntilVisible(12, h.Put(h.NewChunk(10, 20, chunkSize)))

	h.AddWorkers(3, 20*chunkSize)
	h.runUntilVisible(120, oversized)
}

func TestChangesThatFitOnlyOneAtATimeAllFinish(t *testing.T) {
	h := newHarness(t)
	h.addChunks(6, h.AddWorkers(3, 9*chunkSize))
	var changes []placement.Change
	for start := int64(0); start < 60; start += 20 {
		changes = append(changes, h.Put(h.NewChunk(start, start+10, chunkSize), h.NewChunk(start+10, start+20, chunkSize)))
	}
	h.runCycles(2)
	assert.Contains(t, h.getWaitingReason(changes[1]), "disk space")
	for _, change := range changes {
		h.runUntilVisible(80, change)
	}
}

func TestLargeChangeIsNotStarvedByAStreamOfSmallOnes(t *testing.T) {
	h := newHarness(t)
	h.addChunks(5, h.AddWorkers(3, 10*chunkSize))
	var correction placement.Change
	correctLast := func() {
		for range 15 {
			if correction.IsZero() || !correction.IsPending() {
				correction = h.Put(h.NewChunk(40, 50, chunkSize))
			}
			h.runCycles(1)
		}
	}
	correctLast()
	large := h.Put(h.NewChunk(0, 10, chunkSize), h.NewChunk(10, 20, chunkSize), h.NewChunk(20, 30, chunkSize), h.NewChunk(30, 40, chunkSize))
	for i := 0; i < 20 && large.IsPending(); i++ {
		correctLast()
	}
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, large.State())
}

func TestCorrectionOvertakesABackfill(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(3, 100*chunkSize)
	for start := int64(100); start < 300; start += 10 {
		_, err := h.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{h.NewChunk(start, start+10, chunkSize)}, Priority: pb.ChangePriority_CHANGE_PRIORITY_BULK})
		require.NoError(t, err)
	}
	h.runCycles(3)
	correction := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(1)
	assert.Len(t, listWorkers(correction.Adds()[0], placement.Assigned), 3)
	assert.Less(t, h.Totals().Count[placement.Assigned], int64(10), "queues stay short")
}

func TestOriginBudgetLimitsTheDownloadingWorkers(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(6, 10*chunkSize)
	h.SetSetting("origin_budget", "200B/s")
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntil(30, func() bool {
		require.LessOrEqual(t, h.Totals().Count[placement.Assigned], int64(2))
		return !change.IsPending()
	})
}

func TestCorrectionOvertakesABurstOfAppends(t *testing.T) {
	h := newHarness(t)
	h.addChunks(1, h.AddWorkers(3, 100*chunkSize))
	for start := int64(100); start < 500; start += 10 {
		h.Put(h.NewChunk(start, start+10, chunkSize))
	}
	h.runCycles(3)
	correction := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(1)
	assert.Len(t, listWorkers(correction.Adds()[0], placement.Assigned), 3)
}

func TestWaitingReasonNamesUnusableWorkers(t *testing.T) {
	h := newHarness(t)
	h.SetLiveness(h.AddWorkers(3, 10*chunkSize)[0], placement.Suspect)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(1)
	assert.Contains(t, h.getWaitingReason(change), "1 of 3 workers take no downloads")
}

func TestCorrectionAvoidsAWorkerWhoseAssignmentsArriveLate(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 10*chunkSize)
	h.delays = map[placement.Worker]time.Duration{workers[0]: 5 * time.Second}
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(1)
	assert.ElementsMatch(t, workers[1:], listWorkers(change.Adds()[0], placement.Assigned))
}

func TestDecidedChangeThatLosesAReplicaIsRepairedBeforeItsPublication(t *testing.T) {
	h := newHarness(t)
	h.AddWorkers(8, 10*chunkSize)
	h.IsArchiveDown = true
	change := h.putChunks(0, 1, chunkSize)
	version := change.Adds()[0]
	h.runUntil(15, change.IsDecided)
	assert.Contains(t, h.getWaitingReason(change), "archive")
	for _, worker := range listWorkers(version, placement.Confirmed) {
		h.SetLiveness(worker, placement.Dead)
	}
	h.failure = &pb.DownloadFailure{Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: "wrong hash"}
	h.IsArchiveDown = false
	h.changeLeader()
	h.runCycles(60)
	require.True(t, change.IsPending())
	h.failure = nil
	h.runUntilVisible(60, change)
	assert.GreaterOrEqual(t, version.CountEligible(placement.Listed), 3)
}

func TestTinyChunksArePlacedByTheirBlocks(t *testing.T) {
	const charge = 3 * 4096
	h := newHarness(t)
	addWorkers := func(count int) {
		for range count {
			name, spec := fmt.Sprint("worker-", h.Number()), &pb.WorkerSpec{Address: "host:1", Capacity: 40 * charge, DownloadBudget: 1000, BlockSize: 4096}
			h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: name, Session: 1, Spec: spec}})
			h.Connect(h.WorkerByName(name))
		}
	}
	addWorkers(6)
	oversized, fitting := h.putChunks(0, 100, 10), h.putChunks(100, 60, 10)
	h.runUntilVisible(45, fitting)
	assert.Contains(t, h.getWaitingReason(oversized), "no capacity")
	assert.EqualValues(t, 3*60*charge, h.Totals().UsedBytes)
	h.MustRunEffect(catalog.NewCancelEffect(oversized.ID(), "admin"))
	addWorkers(3)
	h.runCycles(300)
	for worker := range h.Workers() {
		assert.InDelta(t, 20, worker.VersionCount(), 4)
	}
	assert.NoError(t, h.planner.CheckSettled())
}

func TestBurstOfCorrectionsDelaysNoOtherAuthor(t *testing.T) {
	const burstCount = 300
	h := newHarness(t)
	h.addChunks(burstCount+1, h.AddWorkers(12, 300*chunkSize))
	for _, chunk := range h.newChunks(0, burstCount) {
		h.Put(chunk)
	}
	h.runCycles(3)
	request := &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: h.newChunks(burstCount, 1), BasedOn: new(h.Number())}
	resolution, err := h.Catalog().ResolveChange(request, "other-publisher", h.Number())
	require.NoError(t, err)
	change := h.PendingChange(h.RunEffect(resolution.Effect).Change.GetId())
	assert.Equal(t, 11, h.runUntilVisible(20, change))
}
