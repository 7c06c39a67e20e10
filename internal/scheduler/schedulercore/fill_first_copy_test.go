package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func (h *harness) requireRecoveryEndsOnWaiver() {
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(h.t, err)
	require.True(h.t, wasNeeded)
	h.runFor(h.machine.State().Settings().RepairDelay + 10*time.Second)
	require.False(h.t, h.machine.State().IsRestoring())
}

// rebootDuringFill returns a recovery that no worker has reached.
func rebootDuringFill(t *testing.T) *harness {
	h := startFillWithoutAHolder(t)
	h.setWorkersSilent(true)
	h.recoverFromArchive()
	h.runFor(h.machine.State().Settings().GraceWindow)
	require.True(t, h.machine.State().IsRestoring(), "the chunk is visible without a copy")
	return h
}

func TestRebootDuringAFillWaitsForWorkersAndTheirCopies(t *testing.T) {
	h := rebootDuringFill(t)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "a worker")
	h.setWorkersSilent(false)
	h.restartWithCopies(0, 4)
	h.runFor(20 * time.Second)
	h.completeDownloadsInTurn(1)
}

func TestOneWaiverEndsAFillWithoutAnyWorker(t *testing.T) {
	rebootDuringFill(t).requireRecoveryEndsOnWaiver()
}

func TestFillWaitsForAFirstCopyThatIsNotAssigned(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	h.changeSettings(map[string]string{"pause_downloads": "true"})
	h.acceptLoss()
	h.finishRecovery()
	h.runFor(h.machine.State().Settings().GraceWindow)
	require.Zero(t, h.getVersion().CountEligible(placement.Assigned))
	require.True(t, h.machine.State().IsRestoring(), "the chunk is visible without a copy")
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "chunksched recover")
	h.requireRecoveryEndsOnWaiver()
}

func TestRecoveryWaitsForADecidedCorrectionThatIsNotAssigned(t *testing.T) {
	h := decideCorrection(t)
	h.changeSettings(map[string]string{"pause_downloads": "true"})
	h.recoverFromArchive()
	h.finishRecovery(1)
	require.True(t, h.machine.State().IsRestoring(), "the correction is visible below its floor before the deadline")
	h.runFor(h.machine.State().Settings().GraceWindow / 4)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestFillEndsAtTheDeadlineIfNoWorkerHasSpace(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	h.acceptLoss()
	for index := range h.workers {
		h.restartWorker(index)
		h.workers[index].capacity = h.getVersion().Size() - 1
	}
	h.runFor(time.Minute)
	require.True(t, h.machine.State().IsRestoring(), "a worker with space may still start")
	h.runFor(h.machine.State().Settings().GraceWindow / 4)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestFillDownloadsThePartsOfASplitChunk(t *testing.T) {
	h, partIDs := startRecoveryOfSplitChunk(t)
	h.acceptLoss()
	h.finishRecovery()
	h.runFor(h.machine.State().Settings().GraceWindow)
	require.True(t, h.machine.State().IsRestoring())
	h.changeSettings(map[string]string{"pause_downloads": "false"})
	for _, worker := range h.workers {
		worker.findings.Complete = partIDs
	}
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRestoring(), h.getStatus().GetRestoreWaitingReason())
}
