package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// acceptLoss begins the next epoch from the catalog, with a lost history.
func (h *harness) acceptLoss() {
	stored, err := checkpoint.DecodeCatalog(h.encodeBackup())
	require.NoError(h.t, err)
	state := placement.NewFromCatalog(stored)
	require.NoError(h.t, state.BeginRecovery(stored.Epoch()+1, stored.LastNumber()))
	h.machine, h.proposals = schedulercore.NewMachine(state), nil
	h.core.ReplaceMachine(h.machine, h.now)
}

// restartWithProof restarts the first worker, whose disk has proof and revokedNames.
func (h *harness) restartWithProof(proof *pb.ArchiveProof, revokedNames ...string) {
	h.restartInEpoch(0, 0)
	hello := newHello(0)
	hello.ArchiveProof, hello.RevokedNodes = proof, revokedNames
	require.NoError(h.t, h.core.OpenWorkerStream(0, "worker-0", "worker-0", hello, h.now))
}

// commitWithProof returns the proof that a worker gets after one more record.
func (h *harness) commitWithProof() *pb.ArchiveProof {
	h.commitNumber()
	h.runFor(15 * time.Second)
	require.Equal(h.t, h.machine.State().Catalog().Sequence(), h.workers[0].proof.GetSequence())
	return h.workers[0].proof
}

func TestOneWorkerProvesARollbackUntilItsLossIsAccepted(t *testing.T) {
	h := newHarness(t, 6)
	archived := h.encodeBackup()
	proof := h.commitWithProof()
	h.restoreBackup(archived)
	h.restartWorkers()
	h.restartWithProof(proof)
	h.requireRollbackRefusal()
	h.core.BecomeLeader(1, h.now)
	h.requireRollbackRefusal()

	for _, beginEpoch := range []func(){h.acceptLoss, h.recoverFromArchive} {
		beginEpoch()
		h.restartWorkers()
		h.restartWithProof(proof)
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
	}
	assert.Zero(t, h.lostCommitsCount)
}

func TestForgedProofHasNoEffect(t *testing.T) {
	h := newHarness(t, 6)
	proof := h.commitWithProof()
	forged := proto.CloneOf(proof)
	forged.Sequence += 1000
	h.recoverFromArchive()
	h.restartWorkers()
	h.restartWithProof(forged)
	h.workers[1].findings.ArchiveProof = forged
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())

	h.restartWithProof(proof, "worker-1")
	h.core.ReceiveBatch(&pb.ReportBatch{Workers: []*pb.WorkerReport{
		{Name: "liar", Incarnation: 1, ArchiveProof: proof, RevokedNodes: []string{"worker-1"}},
		{Name: "liar", Incarnation: 1, ArchiveProof: &pb.ArchiveProof{EpochStart: 1 << 50}},
	}}, h.now)
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRevoked("worker-1"))
	assert.Zero(t, h.lostCommitsCount)
}

func TestOneWorkerStopsALeaderOnAnOldDiskDespiteAWaiver(t *testing.T) {
	h := newHarness(t, 3)
	oldDisk := h.encodeCheckpoint()
	proof := h.commitWithProof()
	h.archiveErr = errors.New("connection refused")
	for _, worker := range h.workers {
		worker.applied = 0
	}
	h.restartFromContent(oldDisk)
	h.restartWorkers()
	h.restartWithProof(proof)
	h.runFor(time.Minute)
	isWaived, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	assert.False(t, isWaived)
	_, err = h.core.RequestProof(h.now, h.now)
	assert.ErrorContains(t, err, "have lost commits")
}

func TestRevokedWorkerIsNotRegisteredAfterAFill(t *testing.T) {
	h := newHarness(t, 3)
	backup := h.encodeBackup()
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-2")))
	proof, revokedNames := h.commitWithProof(), h.machine.State().RevokedNodes()
	h.restoreBackup(backup)
	h.acceptLoss()
	h.restartInEpoch(2, 0)
	h.runFor(5 * time.Second)
	require.Error(t, h.core.CheckArchiveIsCurrent())
	require.True(t, h.getRecord(2).IsZero())
	h.restartWithProof(proof, revokedNames...)
	h.runFor(time.Minute)
	assert.True(t, h.machine.State().IsRevoked("worker-2"))
	assert.True(t, h.getRecord(2).IsZero())
	assert.False(t, h.machine.State().IsRestoring())
}

func TestRecoveryAcknowledgesNothingBeforeItHasHeardTheNodes(t *testing.T) {
	h := newHarness(t, 3)
	h.recoverFromArchive()
	h.runFor(time.Minute)
	require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "a majority of the workers")
	h.restartInEpoch(0, 0)
	h.restartInEpoch(1, 0)
	h.runFor(5 * time.Second)
	require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "has not yet heard the nodes")
	h.runFor(10 * time.Second)
	assert.NoError(t, h.core.CheckArchiveIsCurrent())
}

func TestNumbersWithoutARecordReachTheArchiveWithinAHeartbeat(t *testing.T) {
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	number, sequence := h.machine.State().Number(), h.core.GetArchivedSequence()
	h.runFor(time.Minute)
	require.Equal(t, sequence, h.core.GetArchivedSequence(), "an idle leader writes nothing")
	h.restartInEpoch(0, 0)
	for h.machine.State().Number() == number {
		h.runFor(time.Millisecond)
	}
	h.runFor(h.machine.State().Settings().HeartbeatInterval + 200*time.Millisecond)
	assert.Greater(t, h.core.GetArchivedSequence(), sequence)
}

func TestRecoveryWithoutWorkersAcknowledgesAfterOneTimeout(t *testing.T) {
	h := newHarness(t, 0)
	h.recoverFromArchive()
	h.runFor(5 * time.Second)
	require.Error(t, h.core.CheckArchiveIsCurrent())
	h.runFor(5 * time.Second)
	assert.NoError(t, h.core.CheckArchiveIsCurrent())
}
