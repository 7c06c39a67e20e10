package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newUpgradedHarness has upgraded schedulers, and outdated workers that hold version 1 without a root.
func newUpgradedHarness(t *testing.T) *harness {
	commandVersion := uint32(1)
	h := newHarnessAtVersion(t, 3, &commandVersion)
	h.submitChunk(3, nil)
	h.completeChunk()
	commandVersion = placement.CommandVersion
	h.runFor(5 * time.Second)
	h.answerCheck(catalog.ObjectVerified, "")
	h.runFor(2 * time.Second)
	require.EqualValues(t, 1, h.getStatus().GetVersionsWithoutRoot())
	return h
}

func (h *harness) restartWorker(index int, isOutdated bool) {
	h.workers[index] = &scriptedWorker{name: h.workers[index].name, session: h.workers[index].session + 1, isOutdated: isOutdated}
	h.runFor(10 * time.Second)
}

func TestProofsAreRequiredOnceTheFleetHasUpgraded(t *testing.T) {
	h := newUpgradedHarness(t)
	h.restartWorker(0, false)
	h.runFor(2 * time.Hour)
	h.restartWorker(1, false)
	require.False(t, h.getStatus().GetProofsRequired())
	require.Empty(t, h.getStatus().GetFaultyWorkers(), "a slow upgrade must not quarantine most of the fleet")
	h.restartWorker(2, false)
	assert.True(t, h.getStatus().GetProofsRequired())

	h.completeChunk()
	h.runFor(time.Second)
	assert.Zero(t, h.getStatus().GetVersionsWithoutRoot())
	h.runFor(time.Second)
	assert.True(t, h.answerCheck(catalog.ObjectVerified, "").IsBackground, "a voted root must be checked")
	h.restartWorker(2, true)
	h.answerAudits(schedulercore.AuditPassed, 5*time.Minute)
	assert.Contains(t, h.getRecord(2).QuarantineReason, "upgrade it")
}

func TestNoWorkerPreventsProofs(t *testing.T) {
	h := newUpgradedHarness(t)
	h.restartWorker(0, false)
	h.restartWorker(1, false)
	runWithFailovers := func(duration time.Duration) {
		for range duration / time.Minute {
			h.core.BecomeLeader(1, h.now)
			h.runFor(time.Minute)
		}
	}
	runWithFailovers(55 * time.Minute)
	require.False(t, h.getRecord(2).IsQuarantined())
	runWithFailovers(10 * time.Minute)
	assert.True(t, h.getRecord(2).IsQuarantined())
	assert.True(t, h.getStatus().GetProofsRequired())

	require.Empty(t, h.checks, "the holders may still be hashing their copies")
	runWithFailovers(65 * time.Minute)
	h.answerCheck(catalog.ObjectVerified, "")
	h.runFor(time.Second)
	assert.Zero(t, h.getStatus().GetVersionsWithoutRoot())
}

func TestOutdatedGatewayDelaysProofs(t *testing.T) {
	h := newUpgradedHarness(t)
	for index, worker := range h.workers {
		h.workers[index] = &scriptedWorker{name: worker.name, session: 2}
	}
	for range 20 {
		h.reportFaults(nil, h.machine.State().Number(), "outdated")
	}
	require.False(t, h.getStatus().GetProofsRequired())
	h.runFor(20 * time.Second)
	assert.True(t, h.getStatus().GetProofsRequired())
}

func TestSpecOfABackupQuarantinesNoWorker(t *testing.T) {
	h := newUpgradedHarness(t)
	backup := h.encodeBackup()
	for index := range h.workers {
		h.restartWorker(index, false)
	}
	require.True(t, h.getStatus().GetProofsRequired())
	h.restoreBackup(backup, h.machine.State(), nil)
	h.runFor(3 * time.Second)
	require.True(t, h.getStatus().GetProofsRequired())
	assert.Empty(t, h.getStatus().GetFaultyWorkers())
}

func TestPartitionFromOutdatedWorkersDoesNotRequireProofs(t *testing.T) {
	h := newUpgradedHarness(t)
	for _, worker := range h.workers {
		worker.isSilent = true
	}
	h.runFor(3 * time.Hour)
	require.Equal(t, placement.Dead, h.getRecord(0).Liveness)
	assert.False(t, h.getStatus().GetProofsRequired())
}

func TestLeaderValidatesWhatOutdatedWorkersConfirm(t *testing.T) {
	h := newHarnessAtVersion(t, 3, new(uint32(1)))
	h.apply(&pb.Command{CommandVersion: placement.CommandVersion, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
	h.submitChunk(3, nil)
	h.completeChunk()
	h.runFor(5 * time.Second)
	require.Equal(t, catalog.Pending, h.getVersion().Phase)
	check := h.answerCheck(catalog.ObjectVerified, "")
	assert.True(t, check.ReadsContents && check.ValidatesFormat && check.NeedsRows)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase)
}

func TestOutdatedGatewayNeverReceivesADeletedDataset(t *testing.T) {
	h := newUpgradedHarness(t)
	require.NoError(t, h.core.CheckDatasetDeletion())
	h.reportFromGateway(gatewayStream, "outdated", 0)
	require.ErrorContains(t, h.core.CheckDatasetDeletion(), `"outdated"`)

	h.gatewayUpdates, h.fullSnapshots = nil, nil
	h.apply(&pb.Command{Command: &pb.Command_DeleteDataset{DeleteDataset: &pb.DeleteDataset{Name: "events"}}})
	h.reportFromGateway(gatewayStream+1, "starting", 0)
	require.ErrorContains(t, h.closed[gatewayStream], "upgrade it")
	require.ErrorContains(t, h.closed[gatewayStream+1], "upgrade it")
	assert.Empty(t, h.fullSnapshots)
	for _, update := range h.gatewayUpdates {
		assert.Empty(t, update.GetDelta().GetDatasets())
	}
}

func TestRestoreOfAnEarlierBackupChecksItsObjects(t *testing.T) {
	commandVersion := uint32(2)
	h := newHarnessAtVersion(t, 0, &commandVersion)
	h.addWorkers(3, false)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk()
	backup := h.encodeBackup()
	commandVersion = placement.CommandVersion
	h.runFor(5 * time.Second)
	h.restoreBackup(backup, h.machine.State(), nil)
	assert.Equal(t, catalog.ObjectPresent, h.getVersion().Object)
}
