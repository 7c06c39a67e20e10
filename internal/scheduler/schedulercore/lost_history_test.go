package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// restartWorkers gives the first workers storedSequences, and the others none.
func (h *harness) restartWorkers(storedSequences ...uint64) {
	for index := range h.workers {
		h.restartInEpoch(index, 0)
	}
	for index, sequence := range storedSequences {
		h.workers[index].findings.StoredArchivedSequence = sequence
	}
}

func (h *harness) requireRollbackRefusal() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.Contains(h.t, h.getStatus().GetRestoreWaitingReason(), "nodes have seen a longer archive")
	require.ErrorContains(h.t, h.core.CheckArchiveIsCurrent(), "nodes have seen a longer archive")
}

func TestRestartedWorkersRevealARollbackToEveryRecovery(t *testing.T) {
	h := newHarness(t, 5)
	archived := h.encodeBackup()
	h.commitNumber()
	lostSequence := h.machine.State().Catalog().Sequence()
	h.restoreBackup(archived)
	for range 3 {
		h.restartWorkers(lostSequence, lostSequence)
		h.requireRollbackRefusal()
		h.commitNumber()
		h.recoverFromArchive()
	}
	h.restartWorkers(lostSequence, lostSequence)
	h.requireRollbackRefusal()
	_, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	h.runFor(time.Minute)
	require.Error(t, h.core.CheckArchiveIsCurrent(), "before the loss is recorded")
	require.Equal(t, 1, h.lostCommitsCount)
	require.True(t, h.core.IsLossAccepted())
	h.acceptLoss()
	h.restartWorkers(lostSequence, lostSequence)
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestLateWitnessesOfARollbackSurviveAFailover(t *testing.T) {
	h := newHarness(t, 5)
	h.recoverFromArchive()
	h.restartWorkers()
	h.runFor(5 * time.Second)
	h.workers[0].findings.StoredArchivedSequence = 1000
	h.requireRollbackRefusal()
	h.core.BecomeLeader(1, h.now)
	h.requireRollbackRefusal()
}

func TestArchiveFromBeforeTheFirstWorkerWaitsForAWitness(t *testing.T) {
	h := newHarness(t, 0)
	archived := h.encodeBackup()
	h.addWorkers(1)
	lostSequence := h.machine.State().AnnouncedSequence()
	h.restoreBackup(archived)
	h.runFor(time.Minute)
	h.restartWorkers(lostSequence)
	h.requireRollbackRefusal()
}

func TestAThirdOfTheWorkersCannotClaimARollback(t *testing.T) {
	h := newHarness(t, 3)
	sequence := h.machine.State().AnnouncedSequence()
	h.recoverFromArchive()
	h.restartWorkers(sequence, sequence, 1<<60)
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestNoSequenceIsAnnouncedBeforeTheEndOfARecoveryIsArchived(t *testing.T) {
	h := newHarness(t, 1)
	h.recoverFromArchive()
	h.restartWorkers()
	for h.machine.State().IsRestoring() {
		h.runFor(time.Millisecond)
	}
	assert.Zero(t, h.machine.State().AnnouncedSequence())
	h.runFor(5 * time.Second)
	sequence := h.machine.State().AnnouncedSequence()
	require.Equal(t, h.machine.State().Catalog().Sequence(), sequence)
	h.recoverFromArchive()
	h.restartWorkers(sequence)
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRestoring())
}
