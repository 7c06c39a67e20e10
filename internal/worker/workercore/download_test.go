package workercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	testRate      = 1_000_000
	reasonChange  = pb.Reason_REASON_CHANGE
	reasonBalance = pb.Reason_REASON_BALANCE
)

// startIdleWorker returns a worker that has waited out its first cycle.
func startIdleWorker(t *testing.T) *harness {
	h := newHarness(t, 1<<40, testRate)
	h.roundTrip = 80 * time.Millisecond
	h.startWorker().advanceTime(2 * h.settings.Cycle)
	return h
}

func TestThroughputIsCloseToBudget(t *testing.T) {
	for _, test := range []struct {
		chunkCount, chunkSize int64
		linkRate              float64
	}{
		{1, 36 * testRate, 0}, {1, 36 * testRate, 10 * testRate}, {1, 36 * testRate, 2 * testRate},
		{1, 3.6 * testRate, 0}, {10, 3.6 * testRate, 0}, {3600, testRate / 100, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			h := startIdleWorker(t)
			h.linkRate, h.verifyTime = test.linkRate, 100*time.Millisecond
			start := h.now
			for version := range uint64(test.chunkCount) {
				h.assignVersion(version+1, test.chunkSize, reasonChange)
			}
			h.advanceTime(2 * time.Minute)
			require.Len(t, h.completedAt, int(test.chunkCount))
			ratio := (h.completedAt[uint64(test.chunkCount)] - start).Seconds() / (float64(test.chunkCount*test.chunkSize) / testRate)
			t.Logf("%.3f x size/rate, %d requests", ratio, len(h.requests))
			assert.Less(t, ratio, 1.2)
			if test.linkRate == 0 {
				assert.LessOrEqual(t, int64(len(h.requests)), test.chunkCount*(test.chunkSize/testRate+2))
			}
		})
	}
}

func TestDownloadWaitsForReconciliationAndFirstCycle(t *testing.T) {
	h := newHarness(t, 1000, testRate).startWorker()
	h.assignVersion(1, 10, reasonChange)
	h.advanceTime(h.settings.Cycle)
	assert.Empty(t, h.requests)
	h.reconciled = false
	h.assignVersion(2, 10, reasonChange)
	h.advanceTime(time.Minute)
	assert.Empty(t, h.requests)
	h.reconciled = true
	h.sendAssignment(h.buildAssignment())
	assert.Len(t, h.requests, 2)
}

func TestUrgentDownloadPreempts(t *testing.T) {
	h := startIdleWorker(t)
	h.assignVersion(1, 10*testRate, reasonBalance)
	h.advanceTime(1500 * time.Millisecond)
	h.assignVersion(2, 2*testRate, reasonChange)
	h.advanceTime(time.Minute)
	var runs []Partial
	for _, request := range h.requests {
		if len(runs) == 0 || runs[len(runs)-1].Version != request.Version {
			runs = append(runs, Partial{Version: request.Version})
		}
		runs[len(runs)-1].Received += request.Length
	}
	assert.Equal(t, []Partial{{1, 2 * testRate}, {2, 2 * testRate}, {1, 8 * testRate}}, runs)
}

func TestRangesAreBoundedForHugeBudget(t *testing.T) {
	h := newHarness(t, 1<<40, 1e15).startWorker()
	h.assignVersion(1, 3*maxOutstandingBytes, reasonChange)
	h.assignVersion(2, 3*maxOutstandingBytes, reasonChange)
	h.advanceTime(2 * h.settings.Cycle)
	require.Len(t, h.requests, 6)
	for index, request := range h.requests {
		assert.EqualValues(t, 1+index/3, request.Version)
		assert.EqualValues(t, maxOutstandingBytes, request.Length)
	}
}

func failOrigin(originFault, peerFault Fault) func(FetchRequest) Fault {
	return func(request FetchRequest) Fault {
		switch {
		case request.Version != 1:
			return FaultNone
		case request.Source == sourcePeer:
			return peerFault
		}
		return originFault
	}
}

func TestBackoffDoesNotBlockQueue(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = failOrigin(FaultTransient, FaultNoPeer)
	h.assignVersion(1, 10*testRate, reasonChange)
	h.assignVersion(2, 10*testRate, reasonBalance)
	h.advanceTime(12 * time.Second)
	assert.Equal(t, []uint64{2}, h.report.Complete)
	require.Len(t, h.report.Progress, 1)
	assert.Contains(t, h.report.Progress[0].Error, "injected fault")
	assert.Empty(t, h.report.Failures)
}

func TestPeersReplaceFailedOrigin(t *testing.T) {
	for _, fault := range []Fault{FaultTransient, FaultObject, faultHang} {
		h := startIdleWorker(t)
		h.getFetchFault = failOrigin(fault, FaultNone)
		h.assignVersion(1, 3*testRate, reasonChange)
		h.advanceTime(15 * time.Second)
		assert.Equal(t, []uint64{1}, h.report.Complete, fault)
	}
}

func TestFailureIsReportedUntilEntryLeavesAssigned(t *testing.T) {
	for fault, kind := range map[Fault]pb.FailureKind{
		FaultObject: pb.FailureKind_FAILURE_KIND_OBJECT, FaultDisk: pb.FailureKind_FAILURE_KIND_DISK, FaultAccess: pb.FailureKind_FAILURE_KIND_ACCESS,
	} {
		h := startIdleWorker(t)
		h.getFetchFault = failOrigin(fault, FaultNoPeer)
		h.assignVersion(1, 100, reasonChange)
		h.advanceTime(time.Minute)
		h.connectStream()
		require.Len(t, h.report.Failures, 1)
		assert.Equal(t, kind, h.report.Failures[0].Kind)
		assert.Empty(t, h.files)
		h.setState(1, stateCancelling)
		assert.Empty(t, h.report.Failures)
		assert.Equal(t, []uint64{1}, h.report.Absent)
	}
}

func TestWrongHashIsRetriedOnceAfterResume(t *testing.T) {
	for resumed, expectedOffsets := range map[int64][]int64{0: {0}, 40: {40, 0}} {
		h := newHarness(t, 1000, testRate)
		h.getVerifyFault = func(VerifyRequest) Fault { return FaultObject }
		h.startWorker().assignVersion(1, 100, reasonChange)
		if resumed > 0 {
			h.files[1] = &testFile{length: resumed}
		}
		h.startWorker().advanceTime(time.Minute)
		var offsets []int64
		for _, request := range h.requests {
			if request.Source == sourceOrigin {
				offsets = append(offsets, request.Offset)
			}
		}
		assert.Equal(t, expectedOffsets, offsets)
		require.Len(t, h.report.Failures, 1)
		assert.Equal(t, pb.FailureKind_FAILURE_KIND_OBJECT, h.report.Failures[0].Kind)
	}
}

func TestHeldCopyIsConfirmedOnlyIfItMatches(t *testing.T) {
	h := newHarness(t, 1000, testRate)
	h.addCopy(1, 100)
	h.addCopy(2, 99)
	h.startWorker()
	h.assignVersion(1, 100, reasonChange)
	h.assignVersion(2, 100, reasonChange)
	h.advanceTime(h.settings.Cycle / 2)
	assert.Equal(t, []uint64{1}, h.report.Complete)
	h.advanceTime(time.Minute)
	assert.Equal(t, []uint64{1, 2}, h.report.Complete)
	require.Len(t, h.requests, 1)
	assert.EqualValues(t, 2, h.requests[0].Version)
}

func TestCopyCompletedDuringCancelIsKept(t *testing.T) {
	h := startIdleWorker(t)
	h.verifyTime = time.Second
	h.assignVersion(1, 100, reasonChange)
	h.advanceTime(h.verifyTime / 2)
	h.setState(1, stateCancelling)
	h.advanceTime(h.verifyTime)
	assert.Equal(t, []uint64{1}, h.report.Complete)
	assert.Empty(t, h.deletes)
}

func TestOrderBeyondCapacityFails(t *testing.T) {
	h := newHarness(t, 150, 10).startWorker()
	h.assignVersion(1, 100, reasonBalance)
	h.advanceTime(3 * time.Second)
	h.assignVersion(2, 100, reasonChange)
	h.advanceTime(time.Minute)
	assert.Equal(t, []uint64{1}, h.report.Complete)
	require.Len(t, h.report.Failures, 1)
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_DISK, h.report.Failures[0].Kind)
}

func TestStalledPeerLeavesBudgetForUploads(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = failOrigin(FaultTransient, faultHang)
	h.assignVersion(1, 10*testRate, reasonChange)
	h.advanceTime(2 * h.settings.Cycle)
	require.Equal(t, sourcePeer, h.fetches[0].Source)
	assert.EqualValues(t, testRate/2, h.uploadBytes(testRate))
}

func TestUploadsAndDownloadsShareBudget(t *testing.T) {
	h := startIdleWorker(t)
	h.assignVersion(1, 100*testRate, reasonBalance)
	var uploaded int64
	for range 200 {
		h.advanceTime(h.settings.Cycle / 10)
		uploaded += h.uploadBytes(testRate)
	}
	assert.Greater(t, uploaded, int64(8*testRate))
	assert.Greater(t, h.files[1].length, int64(8*testRate))
}

func TestCancelledRangeStaysChargedWhileItsBytesCanArrive(t *testing.T) {
	h := startIdleWorker(t)
	// An earlier download measures the origin's round trip.
	h.assignVersion(3, 1, reasonChange)
	h.advanceTime(2 * h.settings.Cycle)
	h.assignVersion(1, 10*testRate, reasonChange)
	h.setState(1, pb.ReplicaState_REPLICA_STATE_CANCELLING)
	h.assignVersion(2, 10*testRate, reasonChange)
	h.advanceTime(h.settings.Cycle + 3*h.roundTrip)
	assert.Zero(t, h.core.downloads[2].received)
	h.advanceTime(h.settings.Cycle)
	assert.Positive(t, h.core.downloads[2].received)
}
