package schedulercore_test

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// stopWorkers returns the sequence that the workers store. The harness would carry a pending batch of reports into the next epoch.
func (h *harness) stopWorkers() uint64 {
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	return h.workers[0].announcedSequence
}

func (h *harness) commitRecords(count int) {
	for range count {
		h.commitWithProof()
	}
}

func (h *harness) finishFill(backup *bytes.Buffer, epoch, clockOffset uint64) {
	h.beginEpochAt(backup, epoch, clockOffset, true)
	h.requireEndOfRecovery()
}

// rollBackToBeforeAFill begins a recovery in epoch 66, from an archive with a higher sequence than the returned one of the workers.
func (h *harness) rollBackToBeforeAFill() uint64 {
	backup := h.encodeBackup()
	h.commitRecords(20)
	archived := h.encodeBackup()
	h.finishFill(backup, 65, 1e6)
	sequence := h.stopWorkers()
	h.beginEpochAt(archived, 66, 2e6, false)
	return sequence
}

// requireNoRollbackAfterAcceptedLoss has workers that store each epoch, but keep lostSequence.
func (h *harness) requireNoRollbackAfterAcceptedLoss(lostSequence uint64) {
	lostCommitsCount := h.lostCommitsCount
	h.stopWorkers()
	h.beginEpochAt(h.encodeBackup(), 200, 8e6, true)
	h.restartWithoutProof(3, 199, lostSequence)
	h.requireEndOfRecovery()
	h.beginEpochAt(h.encodeBackup(), 201, 9e6, false)
	for range 2 {
		h.restartWithoutProof(3, 200, lostSequence)
		h.requireEndOfRecovery()
	}
	require.Equal(h.t, lostCommitsCount, h.lostCommitsCount)
}

func TestWorkersWithoutProofsRevealARollbackToBeforeAFill(t *testing.T) {
	for _, storedEpoch := range []uint64{65, 66} {
		h := newHarness(t, 3)
		sequence := h.rollBackToBeforeAFill()
		h.restartWithoutProof(3, storedEpoch, sequence)
		h.requireWaitForLongerArchive()
		h.requireNoRollbackAfterAcceptedLoss(sequence)
	}
}

func TestLateWorkersWithoutProofsRevealARollbackToBeforeAFill(t *testing.T) {
	for _, storedEpoch := range []uint64{65, 66} {
		h := newHarness(t, 3)
		sequence := h.rollBackToBeforeAFill()
		h.requireEndOfRecovery()
		h.restartWithoutProof(3, storedEpoch, sequence)
		h.runFor(10 * time.Second)
		require.Equal(t, 1, h.lostCommitsCount, "epoch %d", storedEpoch)
	}
}

func TestOneWorkerCannotClaimARollbackToBeforeAFill(t *testing.T) {
	for _, workerCount := range []int{1, 2, 5} {
		h := newHarness(t, workerCount)
		sequence := h.rollBackToBeforeAFill()
		h.requireEndOfRecovery()
		h.restartWithoutProof(1, 65, sequence)
		h.runFor(time.Minute)
		require.Zero(t, h.lostCommitsCount, "%d workers", workerCount)
	}
}

// readGatewaySequence connects a gateway, and returns the last nonzero archived sequence of its heartbeats.
func (h *harness) readGatewaySequence() (sequence uint64) {
	h.gatewayUpdates = nil
	require.True(h.t, h.isGatewaySynchronized(0, 0))
	for _, update := range h.gatewayUpdates {
		sequence = cmp.Or(update.GetHeartbeat().GetArchivedSequence(), sequence)
	}
	require.NotZero(h.t, sequence)
	h.core.StreamClosed(gatewayStream)
	return sequence
}

// reportGatewaySequence sends the first report of a gateway that has the snapshot of number.
func (h *harness) reportGatewaySequence(number, sequence uint64) {
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(number), h.now))
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, Applied: number, ArchivedSequence: sequence}, h.now)
}

// requireRecoveryWithLostSequence fills the cluster from backup, and recovers it from its archive.
// The nodes of nodeKind have the fill's epoch, but a higher sequence from before the fill, as those of v0.4.0 can.
func (h *harness) requireRecoveryWithLostSequence(backup *bytes.Buffer, nodeKind string) {
	h.commitRecords(30)
	gatewaySequence := h.readGatewaySequence()
	workerSequence := h.stopWorkers()
	h.finishFill(backup, 130, 2e6)
	number := h.machine.State().Number()
	h.stopWorkers()
	h.beginEpochAt(h.encodeBackup(), 131, 3e6, false)
	if nodeKind == "gateway" {
		h.reportGatewaySequence(number, gatewaySequence)
	} else {
		h.restartWithoutProof(2, 130, workerSequence)
	}
	h.runFor(time.Minute)
	require.NotContains(h.t, h.getStatus().GetRestoreWaitingReason(), "longer archive", "an ordinary recovery reports a rollback")
	h.requireEndOfRecovery()
	require.Zero(h.t, h.lostCommitsCount)
}

func TestSequenceFromBeforeAFillStopsNoRecovery(t *testing.T) {
	for _, nodeKind := range []string{"worker", "gateway"} {
		for _, hasEarlierFill := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, earlier fill %t", nodeKind, hasEarlierFill), func(t *testing.T) {
				h := newHarness(t, 3)
				if hasEarlierFill {
					h.finishFill(h.encodeBackup(), 65, 1e6)
				}
				h.requireRecoveryWithLostSequence(h.encodeBackup(), nodeKind)
			})
		}
	}
}

func TestSequenceFromAfterAFillRevealsARollback(t *testing.T) {
	for _, nodeKind := range []string{"worker", "gateway"} {
		h := newHarness(t, 3)
		h.finishFill(h.encodeBackup(), 65, 1e6)
		archived := h.encodeBackup()
		h.commitRecords(10)
		gatewaySequence, number := h.readGatewaySequence(), h.machine.State().Number()
		workerSequence := h.stopWorkers()
		h.beginEpochAt(archived, 66, 2e6, false)
		if nodeKind == "gateway" {
			h.reportGatewaySequence(number, gatewaySequence)
		} else {
			h.restartWithoutProof(3, 65, workerSequence)
		}
		h.requireWaitForLongerArchive()
	}
}

// extendLoss does what a recovery does when it finds nodes with a later epoch during a fill.
func (h *harness) extendLoss(archived *bytes.Buffer, epoch, clockOffset uint64) {
	h.beginEpochAt(archived, epoch, clockOffset, false)
	h.machine.State().Catalog().ExtendLostHistory()
}

func TestExtendedLossKeepsTheClaimsOfARollbackToAFill(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		for earlierExtensionCount := range 2 {
			t.Run(fmt.Sprintf("late %t, %d earlier extensions", isLate, earlierExtensionCount), func(t *testing.T) {
				h := newHarness(t, 3)
				h.beginEpochAt(h.encodeBackup(), 65, 1e6, true)
				for range earlierExtensionCount {
					h.extendLoss(h.encodeBackup(), 66, 2e6)
				}
				archived := h.encodeBackup()
				h.requireEndOfRecovery()
				sequence := h.stopWorkers()
				h.extendLoss(archived, 69, 3e6)
				if isLate {
					h.requireEndOfRecovery()
				}
				h.restartWithoutProof(3, 68, sequence)
				if isLate {
					h.runFor(10 * time.Second)
					require.Equal(t, 1, h.lostCommitsCount)
				} else {
					h.requireWaitForLongerArchive()
				}
				h.requireNoRollbackAfterAcceptedLoss(sequence)
			})
		}
	}
}

func TestExtendedLossIsNoRollbackForWorkersOfTheLostHistory(t *testing.T) {
	for _, backupHasEarlierFill := range []bool{false, true} {
		h := newHarness(t, 3)
		backup := h.encodeBackup()
		h.finishFill(backup, 65, 1e6)
		if backupHasEarlierFill {
			backup = h.encodeBackup()
		}
		h.commitRecords(10)
		sequence := h.stopWorkers()
		h.beginEpochAt(backup, 130, 2e6, true)
		h.extendLoss(h.encodeBackup(), 141, 3e6)
		for range 2 {
			h.restartWithoutProof(3, 140, sequence)
			h.requireEndOfRecovery()
		}
		require.Zero(t, h.lostCommitsCount)
	}
}
