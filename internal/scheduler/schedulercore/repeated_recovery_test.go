package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// The leader that accepted the loss may have ended its recovery on the workers' votes, without a write to the archive.
func TestRecoveryAfterAnAcceptedLossWaitsForAMajority(t *testing.T) {
	for name, endWait := range map[string]func(h *harness){
		"workers return": func(h *harness) { h.restartWorker(1); h.restartWorker(2) },
		"recover": func(h *harness) {
			isWaived, err := h.core.WaiveWorkerMajority(h.now)
			require.NoError(h.t, err)
			require.True(h.t, isWaived)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4)
			h.acceptLoss()
			h.recoverFromArchive()
			h.restartWorker(0)
			h.runFor(time.Minute)
			require.Contains(t, h.getStatus().GetRestoreWaitingReason(), "a majority of the workers, and has 1 of 4")
			require.Error(t, h.core.CheckArchiveIsCurrent())
			endWait(h)
			h.requireEndOfRecovery()
		})
	}
}

func TestRecoveryAfterAnAcceptedLossWaitsForExtendedLeases(t *testing.T) {
	h := newHarness(t, 3)
	h.beginArchiveOutage()
	h.freezeWorkers(1)
	for _, worker := range h.workers[1:] {
		h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect(worker.name)))
	}
	h.archiveErr = nil
	h.acceptLoss()
	h.recoverFromArchive()
	h.restartWorker(0)
	h.runFor(time.Minute)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "half of the workers from the archive's last outage, and has 1 of 3")
}

func TestRecoveryOfAFillAcknowledgesNothingBeforeAWorkerReports(t *testing.T) {
	for name, endWait := range map[string]func(h *harness){
		"worker joins": func(h *harness) { h.addWorkers(1) },
		"recover": func(h *harness) {
			_, err := h.core.WaiveWorkerMajority(h.now)
			require.NoError(h.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			// A backup has no roster.
			h := newHarness(t, 0)
			h.acceptLoss()
			h.runFor(time.Minute)
			require.NoError(t, h.core.CheckArchiveIsCurrent(), "the epoch of the fill itself")
			h.recoverFromDisk()
			h.runFor(time.Minute)
			require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "to continue without any, run 'chunksched recover'")
			endWait(h)
			h.runFor(15 * time.Second)
			assert.NoError(t, h.core.CheckArchiveIsCurrent())
		})
	}
}
