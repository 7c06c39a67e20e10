package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// isLeaseRenewedAfterReconnect opens the gateway's stream, and requires that the recovery still waits afterwards.
func (h *harness) isLeaseRenewedAfterReconnect(number uint64) bool {
	h.reportFromGateway(number)
	isRenewed := h.isFormerLeaseRenewed(&pb.GatewayReport{Applied: number})
	require.True(h.t, h.machine.State().IsRestoring())
	return isRenewed
}

// sealAgain follows a reboot in startFillBesideAGateway, and returns the gateway's number.
func (h *harness) sealAgain() uint64 {
	h.recoverFromArchive()
	h.restartWithCopies(0, 3)
	h.runFor(20 * time.Second)
	return h.machine.State().Catalog().LostHistories()[0].GetLastKnownNumber()
}

func TestAcceptedLossRenewsNoLeaseFromBeforeAChangeThatItKeeps(t *testing.T) {
	h := newHarness(t, 3)
	rolledBackNumber := h.machine.State().Catalog().LastNumber()
	h.submitChunk(3, nil)
	gatewayNumber := h.machine.State().Number()
	h.completeChunk()
	h.sealState(h.decodeArchive(h.encodeBackup()), placement.Recovery{LastKnownNumber: rolledBackNumber})
	h.restartWithCopies(0, 3)
	assert.False(t, h.isLeaseRenewedAfterReconnect(gatewayNumber))
}

func TestAcceptedLossRenewsNoLeaseFromBeforeADecidedCorrection(t *testing.T) {
	h := decideCorrection(t)
	gatewayNumber := h.machine.State().Number()
	h.acceptLoss()
	h.isArchiveStalled, h.archiveRequest = false, nil
	h.restartWithCopies(0, 3)
	assert.False(t, h.isLeaseRenewedAfterReconnect(gatewayNumber), "another gateway may have shown the correction")
}

func TestFillRenewsNoLeaseOfAGatewayThatMissedALostCorrection(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	backup, gatewayNumber := h.encodeBackup(), h.machine.State().Number()
	h.submitRequest(buildCorrection(gatewayNumber))
	h.runFor(time.Second)
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{2}
	}
	h.runFor(3*time.Second + publicationTime)
	require.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
	h.sealArchive(backup, true)
	h.restartWithCopies(0, 3)
	assert.False(t, h.isLeaseRenewedAfterReconnect(gatewayNumber))
}

func TestRevocationEndsTheLeasesOfAFillAlsoAfterAReboot(t *testing.T) {
	h := startFillBesideAGateway(t)
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-3")))
	assert.False(t, h.isLeaseRenewedAfterReconnect(h.sealAgain()))
}

func TestRebootRenewsNoLeaseOnceAFillMayHavePublished(t *testing.T) {
	h := startFillBesideAGateway(t)
	archived := h.encodeBackup()
	h.completeChunk()
	h.runFor(10 * time.Second)
	require.False(t, h.machine.State().IsRestoring())
	h.sealArchive(archived, false)
	h.restartWithCopies(0, 3)
	h.runFor(20 * time.Second)
	assert.False(t, h.isLeaseRenewedAfterReconnect(h.machine.State().Catalog().LostHistories()[0].GetLastKnownNumber()))
}

func TestRollbackToTheTimeOfAFillRenewsNoLease(t *testing.T) {
	h := newHarness(t, 6)
	gatewayNumber := h.machine.State().Number()
	archived := h.runAfterFill(h.requireEndOfRecovery)
	lost := h.commitWithPosition()
	h.stopWorkers()
	h.sealArchive(archived, false)
	h.restartWithDisk(lost)
	h.requireRollbackRefusal()
	assert.False(t, h.isLeaseRenewedAfterReconnect(gatewayNumber))
}
