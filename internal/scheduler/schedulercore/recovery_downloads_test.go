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

func TestFillPublishesNoChunkWithoutAHolder(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.acceptLoss()
	h.finishRecovery()
	isPublished := !h.machine.State().IsRestoring() && h.getVersion().Phase() == catalog.Visible
	require.False(t, isPublished && h.getVersion().CountEligible(placement.Listed) == 0, "the chunk is visible without a copy")
}

// startFillWithoutAHolder returns once the first snapshot waits for three downloads of version 1. One worker is absent.
func startFillWithoutAHolder(t *testing.T) *harness {
	h := newHarness(t, 4)
	h.submitChunk(3, nil)
	h.completeChunk()
	h.acceptLoss()
	h.restartWithCopies(0, 3)
	h.runFor(h.machine.State().Settings().RepairDelay + 10*time.Second)
	require.Contains(t, h.getStatus().GetRestoreWaitingReason(), "the download of 1 chunk")
	require.Equal(t, 3, h.getVersion().CountEligible(placement.Assigned))
	return h
}

// completeDownloadsInTurn requires that the recovery ends with the last of them, and not before.
func (h *harness) completeDownloadsInTurn(id uint64) {
	version := h.machine.State().Version(id)
	for index, worker := range h.workers {
		if !h.getRecord(index).IsZero() && !version.FindReplica(h.getRecord(index)).IsZero() && version.CountEligible(placement.Listed) < version.Floor() {
			require.True(h.t, h.machine.State().IsRestoring())
			worker.findings.Complete = []uint64{id}
			h.runFor(5 * time.Second)
		}
	}
	require.False(h.t, h.machine.State().IsRestoring())
	require.Equal(h.t, version.Floor(), version.CountEligible(placement.Listed))
}

func TestFillWaitsForTheFloorOfAChunkThatItDownloads(t *testing.T) {
	h := startFillWithoutAHolder(t)
	h.core.BecomeLeader(1, h.now)
	h.runFor(20 * time.Second)
	h.completeDownloadsInTurn(1)
}

func TestRecoveryDownloadsADecidedCorrectionBeforeItsFirstSnapshot(t *testing.T) {
	h := decideCorrection(t)
	h.recoverFromArchive()
	h.finishRecovery(1)
	h.completeDownloadsInTurn(2)
}

func TestLostCorrectionDelaysARecoveryByAQuarterOfTheLeases(t *testing.T) {
	h := decideCorrection(t)
	h.recoverFromArchive()
	h.finishRecovery(1)
	h.runFor(h.machine.State().Settings().GraceWindow/4 - 50*time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestFillWaitsForDownloadsWhileTheyProgress(t *testing.T) {
	h := startFillWithoutAHolder(t)
	timeout := h.machine.State().Settings().GraceWindow / 4
	for written := range int64(5) {
		for _, worker := range h.workers {
			worker.findings.Progress = []*pb.DownloadProgress{{Version: 1, Received: written + 1, Written: written + 1}}
		}
		h.runFor(timeout / 2)
		require.True(t, h.machine.State().IsRestoring())
	}
	h.runFor(timeout)
	require.True(t, h.machine.State().IsRestoring(), "the chunk is visible without a copy")
	h.workers[0].findings.Complete = []uint64{1}
	h.runFor(5 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestAdministratorEndsTheWaitForDownloads(t *testing.T) {
	h := startFillWithoutAHolder(t)
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	assert.True(t, wasNeeded)
	h.runFor(2 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}
