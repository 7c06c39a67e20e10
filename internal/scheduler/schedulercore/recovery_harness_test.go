package schedulercore_test

import (
	"bytes"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func (h *harness) decodeArchive(archived *bytes.Buffer) *placement.State {
	stored, err := checkpoint.DecodeCatalog(bytes.NewBuffer(archived.Bytes()))
	require.NoError(h.t, err)
	return placement.NewFromCatalog(stored)
}

// acceptLoss starts a lineage from the catalog.
func (h *harness) acceptLoss() {
	state := h.decodeArchive(h.encodeBackup())
	h.sealState(state, placement.Recovery{LastKnownNumber: state.Catalog().LastNumber()})
}

// sealArchive loses the schedulers' disks and the workers' positions, and recovers from archived.
func (h *harness) sealArchive(archived *bytes.Buffer, acceptsLoss bool) {
	state, recovery := h.decodeArchive(archived), placement.Recovery{}
	if acceptsLoss {
		recovery.LastKnownNumber = state.Catalog().LastNumber()
	}
	h.sealState(state, recovery)
	h.restartWorkers()
}

// recoverFromDisk follows a reboot of the schedulers.
func (h *harness) recoverFromDisk() {
	state, err := checkpoint.Decode(h.encodeCheckpoint())
	require.NoError(h.t, err)
	h.sealState(state, placement.Recovery{IsFromDisk: true})
}

// finishFill replaces the history by backup.
func (h *harness) finishFill(backup *bytes.Buffer) {
	h.sealArchive(backup, true)
	h.requireEndOfRecovery()
}

// finishRecoveries ends the present recovery and count-1 more, each followed by new records.
func (h *harness) finishRecoveries(count int) {
	for index := range count {
		if index > 0 {
			h.recoverFromArchive()
		}
		h.restartWorkers()
		h.requireEndOfRecovery()
		for range 5 {
			h.commitWithPosition()
		}
	}
}

func (h *harness) restartWorkers() {
	for index := range h.workers {
		h.restartWorker(index)
	}
}

// stopWorkers lets their last reports arrive, because the harness would carry a pending batch into the next epoch.
func (h *harness) stopWorkers() {
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
}

// restartWithDisk restarts the first worker, which may be refused.
func (h *harness) restartWithDisk(disk nodeDisk, revokedNames ...string) (isAccepted bool) {
	hello := disk.buildHello()
	hello.RevokedNodes = revokedNames
	return h.tryRestartWorker(0, hello) == nil
}

// connectGateway opens a new stream, which may be refused.
func (h *harness) connectGateway(disk nodeDisk) (isAccepted bool) {
	h.core.StreamClosed(gatewayStream)
	return h.core.OpenGatewayStream(gatewayStream, "gateway", disk.buildHello(), h.now) == nil
}

// witnessKinds has a function for each kind of node, which presents a disk and reports whether that is accepted.
var witnessKinds = map[string]func(h *harness, disk nodeDisk) bool{
	"worker":  func(h *harness, disk nodeDisk) bool { return h.restartWithDisk(disk) },
	"gateway": (*harness).connectGateway,
}

// commitWithPosition returns what the first worker stores after one more record.
func (h *harness) commitWithPosition() nodeDisk {
	h.commitNumber()
	h.runFor(15 * time.Second)
	disk := h.workers[0].disk
	require.Equal(h.t, h.machine.State().Catalog().Sequence(), h.decodePosition(disk).Sequence)
	return disk
}

func (h *harness) decodePosition(disk nodeDisk) generation.Position {
	position, isAuthentic := h.core.DecodePosition(h.machine.State().ClusterID(), disk.position)
	require.True(h.t, isAuthentic)
	return position
}

func (h *harness) requireEndOfRecovery() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.False(h.t, h.machine.State().IsRestoring(), h.getStatus().GetRestoreWaitingReason())
}

func (h *harness) requireRollbackRefusal() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.True(h.t, h.machine.State().IsRestoring(), "the rolled-back archive is served")
	require.Contains(h.t, h.getStatus().GetRestoreWaitingReason(), "nodes have seen a longer archive")
	require.ErrorContains(h.t, h.core.CheckArchiveIsCurrent(), "nodes have seen a longer archive")
}

func (h *harness) requireWaiverWithoutLoss() {
	h.t.Helper()
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(h.t, err)
	require.True(h.t, wasNeeded)
	require.False(h.t, h.core.IsLossAccepted())
	h.requireEndOfRecovery()
}

// acceptRollback runs `recover`, and the seal that follows it.
func (h *harness) acceptRollback() {
	h.t.Helper()
	h.requireRollbackRefusal()
	_, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(h.t, err)
	h.runFor(time.Minute)
	require.True(h.t, h.core.IsLossAccepted())
	require.Error(h.t, h.core.CheckArchiveIsCurrent(), "before the loss is recorded")
	h.sealState(h.decodeArchive(h.encodeBackup()), placement.Recovery{LastKnownNumber: h.core.GetAcceptedLoss()})
	h.restartWorkers()
}

// followLostCommits requires that the leader asks for one recovery, and runs its seal.
func (h *harness) followLostCommits() {
	h.t.Helper()
	h.runFor(10 * time.Second)
	require.Equal(h.t, 1, h.lostCommitsCount)
	h.lostCommitsCount = 0
	h.recoverFromDisk()
	h.restartWorkers()
}
