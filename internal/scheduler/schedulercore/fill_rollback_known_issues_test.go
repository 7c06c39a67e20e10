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
