package schedulercore_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// beginFill removes the roster, as a restore does, and returns the archive from before the first snapshot.
func (h *harness) beginFill() *bytes.Buffer {
	h.apply(placement.NewEffectCommand(catalog.NewRosterEffect(nil, h.machine.State().Catalog().Roster().GetNames())))
	h.beginEpochAt(h.encodeBackup(), 65, 1e6, true)
	return h.encodeBackup()
}

// recoverWithOneNewWorker recovers from an archive with an unfinished fill, while no former worker runs.
func (h *harness) recoverWithOneNewWorker(archived *bytes.Buffer) {
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 66, 3e6, false)
	h.freezeWorkers(0)
	h.runFor(time.Minute)
	require.Contains(h.t, h.getStatus().GetRestoreWaitingReason(), "a worker")
	h.addWorkers(1)
	h.runFor(time.Minute)
}

func TestNewWorkerEndsTheRecoveryOfAnInterruptedFill(t *testing.T) {
	h := newHarness(t, 3)
	h.recoverWithOneNewWorker(h.beginFill())
	require.False(t, h.machine.State().IsRestoring(), h.getStatus().GetRestoreWaitingReason())
}

// The leader has the same inputs as in the previous test. See journal/bugs/rollback-to-a-fill-acknowledges-calls.md.
func TestNewWorkerEndsNoRecoveryAfterARollbackToAFill(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarness(t, 3)
	archived := h.beginFill()
	h.requireEndOfRecovery()
	h.commitWithProof()
	h.recoverWithOneNewWorker(archived)
	require.True(t, h.machine.State().IsRestoring(), "the rolled-back archive is served")
}
