package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func (h *harness) requireWaitForLongerArchive() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.True(h.t, h.machine.State().IsRestoring(), "the rolled-back archive is served")
	h.requireRollbackRefusal()
}

// A worker up to v0.4.0 stores a sequence, but no proof.
func TestWorkersWithoutProofsRevealARollbackToTheTimeOfAFill(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarness(t, 3)
	archived, _ := h.commitAfterFill(0)
	sequence := h.machine.State().Catalog().Sequence()
	h.beginEpochAt(archived, 66, 3e6, false)
	require.Greater(t, sequence, h.machine.State().Catalog().Sequence())
	h.restartWorkers(sequence, sequence, sequence)
	h.requireWaitForLongerArchive()
}

func TestRollbackToAFillIsRefusedAfterALossOnAnEarlierClock(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	const fillOffset, secondLossOffset = 1e6, 5e5
	h := newHarness(t, 6)
	h.beginEpochAt(h.encodeBackup(), 65, fillOffset, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	h.beginEpochAt(h.encodeBackup(), 130, secondLossOffset, true)
	h.requireEndOfRecovery()
	proof := h.commitWithProof()
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 131, 3e6, false)
	h.restartWithProof(proof)
	h.requireWaitForLongerArchive()
}
