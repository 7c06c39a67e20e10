package schedulercore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// downloadSlowly reports one more byte of version 1 in each sixth of duration.
func (h *harness) downloadSlowly(workers []*scriptedWorker, duration time.Duration) {
	for written := range int64(6) {
		for _, worker := range workers {
			worker.findings.Progress = []*pb.DownloadProgress{{Version: 1, Received: written + 1, Written: written + 1}}
		}
		h.runFor(duration / 6)
	}
}

// startFillBesideAGateway returns once the first snapshot waits for three downloads of version 1. One worker is absent.
func startFillBesideAGateway(t *testing.T) *harness {
	h := newHarness(t, 4)
	h.submitChunk(3, nil)
	h.completeChunk()
	formerNumber := h.machine.State().Number()
	h.acceptLoss()
	h.reportFromGateway(formerNumber)
	h.restartWithCopies(0, 3)
	h.runFor(20 * time.Second)
	require.Contains(t, h.getStatus().GetRestoreWaitingReason(), "the download of 1 chunk", "the downloads must overlap the wait for the absent worker")
	return h
}

func TestFloorsOfAFillOutlastNoGatewayLease(t *testing.T) {
	h := startFillBesideAGateway(t)
	h.workers[0].findings.Complete = []uint64{1}
	h.downloadSlowly(h.workers[1:], h.machine.State().Settings().GraceWindow/4)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestFillBesideAGatewayWaitsForAFirstCopyWhileItProgresses(t *testing.T) {
	h := startFillBesideAGateway(t)
	h.downloadSlowly(h.workers, h.machine.State().Settings().GraceWindow/2)
	assert.True(t, h.machine.State().IsRestoring())
}

func TestFirstDownloadOfAFillOutlastsNoGatewayLease(t *testing.T) {
	testenv.ExpectFailure(t, "no lease is renewed")
	h := startFillBesideAGateway(t)
	formerNumber := h.machine.State().Catalog().LostHistories()[0].GetLastKnownNumber()
	h.downloadSlowly(h.workers, h.machine.State().Settings().GraceWindow)
	require.True(t, h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: formerNumber}), "no lease is renewed")
	assert.True(t, h.machine.State().IsRestoring(), "the chunk is visible without a copy")
}

// isFormerLeaseRenewed reports whether a heartbeat acknowledges report with the gateway's own number.
func (h *harness) isFormerLeaseRenewed(report *pb.GatewayReport) bool {
	report.Sequence, h.gatewayUpdates = uint64(h.now/time.Millisecond), nil
	h.core.ReceiveGatewayReport(gatewayStream, report, h.now)
	h.runFor(5 * time.Second)
	return slices.ContainsFunc(h.gatewayUpdates, func(update *pb.GatewayUpdate) bool {
		return update.GetHeartbeat().GetAcknowledgedSequence() == report.GetSequence() && update.GetHeartbeat().GetNumber() == report.GetApplied()
	})
}

func TestFillRenewsNoLeaseOfAnOutdatedGateway(t *testing.T) {
	h := startFillBesideAGateway(t)
	formerNumber := h.machine.State().Catalog().LostHistories()[0].GetLastKnownNumber()
	assert.False(t, h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: formerNumber - 1}), "its snapshot is older than the backup")
	assert.False(t, h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: formerNumber, BarrierRequested: true}), "it is stale")
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-3")))
	assert.False(t, h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: formerNumber + 1}), "it lacks a revocation")
	require.True(t, h.machine.State().IsRestoring())
}

func TestRecoveryWithoutALossRenewsNoLease(t *testing.T) {
	h := newHarness(t, 3)
	formerNumber := h.machine.State().Number()
	h.recoverFromArchive()
	h.reportFromGateway(formerNumber)
	assert.False(t, h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: formerNumber}))
}

func TestSlowWorkerHoldsNoFillForAReadableChunk(t *testing.T) {
	h := startFillWithoutAHolder(t)
	h.workers[0].findings.Complete = []uint64{1}
	h.runFor(5 * time.Second)
	require.Equal(t, 1, h.getVersion().CountEligible(placement.Listed))
	h.downloadSlowly(h.workers[1:], h.machine.State().Settings().GraceWindow/4)
	assert.False(t, h.machine.State().IsRestoring())
}
