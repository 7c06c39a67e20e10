package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerThatClaimsProgressAndNeverConfirmsIsReplacedAndNamed(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	h.addChunks(10, h.AddWorkers(6, 40*chunkSize))
	broken := h.AddWorkers(1, 40*chunkSize)[0]
	h.hung[broken] = true
	assert.Greater(t, h.runUntilVisible(50, h.Put(h.NewChunk(0, 10, chunkSize))), 11)
	assert.Contains(t, h.planner.ExplainWorker(broken), "nothing was completed")
	assert.Equal(t, 11, h.runUntilVisible(50, h.Put(h.NewChunk(0, 10, chunkSize))))
}

func TestFailingWorkersFailNoValidChange(t *testing.T) {
	for _, kind := range []pb.FailureKind{pb.FailureKind_FAILURE_KIND_ACCESS, pb.FailureKind_FAILURE_KIND_OBJECT, pb.FailureKind_FAILURE_KIND_DISK} {
		t.Run(kind.String(), func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("pause_rebalance", "true")
			h.addChunks(40, h.AddWorkers(30, 40*chunkSize))
			failing := h.AddWorkers(6, 40*chunkSize)
			for _, worker := range failing {
				h.failures[worker] = &pb.DownloadFailure{Kind: kind, Message: "injected failure"}
			}
			for _, chunk := range h.newChunks(0, 20) {
				h.runUntilVisible(20, h.Put(chunk))
			}
			for _, worker := range failing {
				assert.Contains(t, h.planner.ExplainWorker(worker), "injected failure")
			}
		})
	}
}

func TestFaultyObjectFailsItsChangeInALargeFleetAndBlamesNoWorker(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(30, 10*chunkSize)
	h.failure = &pb.DownloadFailure{Kind: pb.FailureKind_FAILURE_KIND_OBJECT, Message: "wrong SHA-256"}
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runUntil(5, func() bool { return change.State() == pb.ChangeState_CHANGE_STATE_FAILED })
	assert.Equal(t, 6, h.assignedCount[pb.Reason_REASON_CHANGE])
	for _, worker := range workers {
		assert.Empty(t, h.planner.ExplainWorker(worker))
	}
}

func TestOriginThatRefusesEveryWorkerIsTheWaitingReasonUntilItRecovers(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 10*chunkSize)
	h.failure = &pb.DownloadFailure{Kind: pb.FailureKind_FAILURE_KIND_ACCESS, Message: "origin answered 403"}
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(2)
	for range 200 {
		h.runCycles(1)
		require.Contains(t, h.getWaitingReason(change), "origin answered 403")
		require.NotContains(t, h.getWaitingReason(change), "free")
	}
	assert.Less(t, h.assignedCount[pb.Reason_REASON_CHANGE], 200)
	h.failure = nil
	h.runUntilVisible(30, change)
	assert.Empty(t, h.planner.ExplainWorker(workers[0]))
}

func TestQuarantinedWorkerLosesItsReplicasAndGetsNoDownload(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(5, "", 10*chunkSize, 100)
	version := h.addChunks(1, workers)[0]
	h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: workers[0].ID(), Message: "invalid proof"})
	h.runCycles(3)
	assert.Equal(t, []placement.Version{version}, h.planner.ListEndangered(10))
	assert.EqualValues(t, chunkSize-200, h.planner.SumRemainingBytes())
	assert.NotEqual(t, workers[0].ID(), version.FindReplica(listWorkers(version, placement.Assigned)[0]).Source())
	h.runUntilVisible(40, h.Put(h.newChunks(1, 3)...))
	assert.Equal(t, 3, version.CountEligible(placement.Listed))
	assert.Zero(t, workers[0].Usage().ActiveBytes())
}

func TestPenaltySurvivesFailovers(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	h.SetSetting("repair_delay", "100s")
	h.addChunks(10, h.AddWorkers(6, 40*chunkSize))
	broken := h.AddWorkers(1, 40*chunkSize)[0]
	h.hung[broken] = true
	require.Greater(t, h.runUntilVisible(50, h.Put(h.NewChunk(0, 10, chunkSize))), 11)
	h.changeLeader()
	h.changeLeader()
	assert.Equal(t, 11, h.runUntilVisible(50, h.Put(h.NewChunk(0, 10, chunkSize))))
	assert.NotEmpty(t, h.planner.ExplainWorker(broken))
	h.runCycles(100)
	assert.Empty(t, h.planner.ExplainWorker(broken))
}

func TestHungDiskIsRepairedAfterRepairDelayExceptForLastCopies(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(9, "", 10*chunkSize, 100)
	versions := h.addChunks(2, workers)
	for _, worker := range workers[2:5] {
		h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID(), Message: nodeprotocol.DiskErrorPrefix + nodeprotocol.DiskHangPrefix})
	}
	h.runCycles(8)
	assert.Empty(t, listWorkers(versions[0], placement.Assigned))
	assert.Len(t, listWorkers(versions[1], placement.Assigned), 1)
	h.commitElapsedTime(8 * time.Second)
	h.changeLeader()
	h.runCycles(3)
	assert.Len(t, listWorkers(versions[0], placement.Assigned), 1)
}

func TestWorkerThatWaitsForTheEndOfAPauseGetsNoPenalty(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 10*chunkSize)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(2)
	h.SetSetting("pause_downloads", "true")
	h.retrying = change.Adds()
	h.runCycles(60)
	assert.Empty(t, h.planner.ExplainWorker(workers[0]))
}
