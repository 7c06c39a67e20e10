package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// finishRecoveryFromARolledBackArchive returns the last number and sequence of the lost history, which had had a recovery.
// No node that knows them has reported.
func (h *harness) finishRecoveryFromARolledBackArchive() (lostNumber, lostSequence uint64) {
	archived := h.encodeBackup()
	h.beginEpochAt(archived, 1, 0, false)
	h.requireEndOfRecovery()
	h.commitNumber()
	lostSequence, lostNumber = h.commitWithProof().GetSequence(), h.machine.State().Number()
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 2, 0, false)
	h.requireEndOfRecovery()
	require.Greater(h.t, lostSequence, h.machine.State().Catalog().Sequence())
	return lostNumber, lostSequence
}

// A worker up to v0.4.0 stores a sequence, but no proof.
func TestLateWorkersWithoutProofsRevealARollback(t *testing.T) {
	h := newHarness(t, 3)
	_, lostSequence := h.finishRecoveryFromARolledBackArchive()
	h.restartWorkers(lostSequence, lostSequence, lostSequence)
	h.runFor(10 * time.Second)
	require.True(t, h.lostCommitsCount > 0 || h.core.CheckArchiveIsCurrent() != nil, "the rollback goes unnoticed")
}

func TestLateGatewayGetsNoSnapshotOfARolledBackArchive(t *testing.T) {
	h := newHarness(t, 3)
	lostNumber, _ := h.finishRecoveryFromARolledBackArchive()
	hello := newHello(lostNumber)
	hello.FeatureLevel, h.fullSnapshots = nodeprotocol.FeatureLevel, nil
	if h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now) == nil {
		h.runFor(time.Second)
	}
	require.Empty(t, h.fullSnapshots, "the gateway gets the outdated snapshot")
}

// restartWithoutProof restarts the first count workers, whose disks have epoch and sequence.
func (h *harness) restartWithoutProof(count int, epoch, sequence uint64) {
	for index := range count {
		h.restartInEpoch(index, epoch)
		h.workers[index].findings.StoredArchivedSequence = sequence
	}
}

func TestClaimsOfARollbackAddUpAcrossLeaders(t *testing.T) {
	h := newHarness(t, 6)
	_, lostSequence := h.finishRecoveryFromARolledBackArchive()
	for index := range 3 {
		require.Zero(t, h.lostCommitsCount, "with %d of 6 workers", index)
		h.restartInEpoch(index, 1)
		h.workers[index].findings.StoredArchivedSequence = lostSequence
		h.runFor(15 * time.Second)
		h.workers[index].findings.StoredArchivedSequence = 0
		if index < 2 {
			h.core.BecomeLeader(1, h.now)
		}
	}
	require.Equal(t, 1, h.lostCommitsCount)

	h.machine.State().Catalog().RecordRollback(h.core.GetRolledBackNumber())
	h.recoverFromArchive()
	h.restartWorkers()
	h.requireRollbackRefusal()

	h.acceptLoss()
	for range 2 {
		h.restartWithoutProof(6, 1, lostSequence)
		h.requireEndOfRecovery()
	}
	require.Equal(t, 1, h.lostCommitsCount, "after the loss was accepted")
}

func TestOneWorkerCannotClaimARollbackAfterARecovery(t *testing.T) {
	for _, workerCount := range []int{1, 2, 5} {
		h := newHarness(t, workerCount)
		h.recoverFromArchive()
		h.finishRecoveries(1)
		for range 3 {
			h.restartWithoutProof(1, 0, 1<<30)
			h.runFor(time.Minute)
			h.core.BecomeLeader(1, h.now)
		}
		require.Zero(t, h.lostCommitsCount, "%d workers", workerCount)
	}
}

func TestLateWorkersOfAnOrdinaryRecoveryClaimNoRollback(t *testing.T) {
	// Epoch 1 is that of a recovery that never ended, and that the archive lacks.
	for storedEpoch := range uint64(3) {
		h := newHarness(t, 3)
		sequence := h.commitWithProof().GetSequence()
		for _, epoch := range []uint64{2, 3} {
			h.beginEpochAt(h.encodeBackup(), epoch, 0, false)
			h.requireEndOfRecovery()
		}
		h.restartWithoutProof(3, storedEpoch, sequence)
		h.runFor(time.Minute)
		require.Zero(t, h.lostCommitsCount, "epoch %d", storedEpoch)
	}
}

// isGatewaySynchronized opens a new stream, and sends its first report.
func (h *harness) isGatewaySynchronized(number, sequence uint64) bool {
	h.core.StreamClosed(gatewayStream)
	h.fullSnapshots = nil
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(number), h.now))
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, Applied: number, ArchivedSequence: sequence}, h.now)
	h.runFor(10 * time.Second)
	return len(h.fullSnapshots) > 0
}

func TestLateGatewayKeepsItsSnapshotUntilTheLossIsAccepted(t *testing.T) {
	h := newHarness(t, 3)
	archivedSequence := h.commitWithProof().GetSequence()
	archived, archivedNumber := h.encodeBackup(), h.machine.State().Number()
	lostSequence, lostNumber := h.commitWithProof().GetSequence(), h.machine.State().Number()
	h.restoreBackup(archived)
	h.finishRecoveries(1)

	require.True(t, h.isGatewaySynchronized(archivedNumber+1, archivedSequence), "a gateway that was merely cut off")
	require.Zero(t, h.lostCommitsCount)
	require.False(t, h.isGatewaySynchronized(lostNumber, lostSequence))
	require.Equal(t, 1, h.lostCommitsCount)

	h.acceptLoss()
	h.finishRecoveries(1)
	require.True(t, h.isGatewaySynchronized(lostNumber, lostSequence))
	require.Equal(t, 1, h.lostCommitsCount)
}

func TestLateGatewayOfASkippedEpochNeedsNoSequence(t *testing.T) {
	h := newHarness(t, 3)
	lostNumber, _ := h.finishRecoveryFromARolledBackArchive()
	require.False(t, h.isGatewaySynchronized(lostNumber, 0))
	require.Equal(t, 1, h.lostCommitsCount)
}
