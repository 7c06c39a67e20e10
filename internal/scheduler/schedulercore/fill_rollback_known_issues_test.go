package schedulercore_test

import (
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// The second fill is from the first one's backup, so nothing but the clock orders the two. See journal/bugs/rollback-to-the-time-of-a-fill.md.
func TestRollbackToAFillIsRefusedAfterASecondFillOnAnEarlierClock(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	const fillOffset, secondFillOffset = 1e6, 5e5
	h := newHarness(t, 6)
	backup := h.encodeBackup()
	h.beginEpochAt(backup, 65, fillOffset, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	h.beginEpochAt(backup, 66, secondFillOffset, true)
	h.requireEndOfRecovery()
	proof := h.commitWithProof()
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 67, 3e6, false)
	h.restartWithProof(proof)
	h.requireWaitForLongerArchive()
}

func TestWorkersWithoutProofsRevealARollbackToAFillAfterAFurtherLoss(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarness(t, 3)
	h.beginEpochAt(h.encodeBackup(), 65, 1e6, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	h.beginEpochAt(h.encodeBackup(), 130, 2e6, true)
	h.requireEndOfRecovery()
	sequence := h.workers[0].announcedSequence
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 131, 3e6, false)
	h.restartWithoutProof(3, 130, sequence)
	h.requireWaitForLongerArchive()
}

func TestWorkersWithoutProofsRevealARollbackToAFillBelowCommandVersion5(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarnessAtBaseVersion(t)
	h.beginEpochAt(h.encodeBackup(), 65, 1e6, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	h.commitRecords(10)
	sequence := h.stopWorkers()
	h.beginEpochAt(archived, 66, 2e6, false)
	h.restartWithoutProof(3, 65, sequence)
	h.requireWaitForLongerArchive()
}

// See journal/bugs/rollback-to-before-a-fill.md.
func TestWorkersWithoutProofsRevealARollbackToBetweenTwoFills(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarness(t, 3)
	h.finishFill(h.encodeBackup(), 65, 1e6)
	backup := h.encodeBackup()
	h.commitRecords(20)
	archived := h.encodeBackup()
	h.finishFill(backup, 130, 2e6)
	sequence := h.stopWorkers()
	h.beginEpochAt(archived, 131, 3e6, false)
	h.restartWithoutProof(3, 130, sequence)
	h.requireWaitForLongerArchive()
}

// See journal/bugs/recovery-after-fill-reports-rollback.md.
func TestSequenceWithoutAKnownTagStopsNoRecovery(t *testing.T) {
	for _, nodeKind := range []string{"worker", "gateway"} {
		t.Run(nodeKind+" of a fill that the backup lacks", func(t *testing.T) {
			testenv.ExpectFailure(t, "an ordinary recovery reports a rollback")
			h := newHarness(t, 3)
			backup := h.encodeBackup()
			h.finishFill(backup, 65, 1e6)
			h.requireRecoveryWithLostSequence(backup, nodeKind)
		})
		t.Run(nodeKind+" below command version 5", func(t *testing.T) {
			testenv.ExpectFailure(t, "an ordinary recovery reports a rollback")
			h := newHarnessAtBaseVersion(t)
			h.requireRecoveryWithLostSequence(h.encodeBackup(), nodeKind)
		})
	}
}
