package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

func (h *harness) beginArchiveOutage() {
	h.reportFromGateway(0)
	h.archiveErr = errors.New("timeout")
	h.runFor(10 * time.Second)
	require.True(h.t, h.isLeaseRenewed())
}

func checkLeasesInArchiveOutage(t *testing.T, injectFault func(h *harness)) {
	h := newHarness(t, 4)
	h.beginArchiveOutage()
	injectFault(h)
	h.runFor(time.Minute)
	require.True(t, h.isLeaseRenewed(), "no lease is renewed")
}

func (h *harness) rebootWorkersTogether() {
	h.setWorkersSilent(true)
	h.runFor(time.Minute)
	h.restartWorkers()
}

// restartWorkersTogether keeps what the mark of each process has.
func (h *harness) restartWorkersTogether() {
	former := append([]*scriptedWorker{}, h.workers...)
	h.rebootWorkersTogether()
	for index, worker := range h.workers {
		worker.position, worker.leaseExpiresAt, worker.extendedLeaseExpiresAt = former[index].position, former[index].leaseExpiresAt, former[index].extendedLeaseExpiresAt
	}
}

func (h *harness) replaceWorkers(first, end int) {
	for index := first; index < end; index++ {
		h.addWorkers(1)
		h.workers[index].isSilent = true
		h.runFor(5 * time.Minute)
	}
}

func TestLeasesAreRenewedThroughoutAnArchiveOutage(t *testing.T) {
	for name, injectFault := range map[string]func(h *harness){
		"workers restart": (*harness).restartWorkersTogether,
		"workers restart repeatedly": func(h *harness) {
			for range 20 {
				h.restartWorkersTogether()
				h.runFor(20 * time.Second)
			}
		},
		"workers are cut off": func(h *harness) {
			h.setWorkersSilent(true)
			h.runFor(time.Minute)
			h.setWorkersSilent(false)
		},
		"the schedulers pause": func(h *harness) { h.now += 5 * time.Minute },
		"the schedulers stop, and restart": func(h *harness) {
			h.now += 5 * time.Minute
			h.restartFromCheckpoint()
			h.reportFromGateway(0)
		},
		"the leader changes, and then the workers restart": func(h *harness) {
			h.core.BecomeLeader(1, h.now)
			h.runFor(time.Second)
			h.restartWorkersTogether()
		},
		"the archive hangs, and then the workers restart": func(h *harness) {
			h.archiveErr = nil
			h.runFor(10 * time.Second)
			h.isArchiveStalled = true
			h.runFor(12 * time.Second)
			h.restartWorkersTogether()
		},
		"half of the workers are replaced": func(h *harness) { h.replaceWorkers(0, 2) },
	} {
		t.Run(name, func(t *testing.T) { checkLeasesInArchiveOutage(t, injectFault) })
	}
}

// startChangeWithoutMostWorkers decides a chunk after an outage of the archive in which three of five workers fell silent.
func startChangeWithoutMostWorkers(t *testing.T, beforeChange func(h *harness)) *harness {
	h := newHarness(t, 5)
	h.beginArchiveOutage()
	for _, worker := range h.workers[2:] {
		worker.isSilent, worker.isFrozen = true, true
	}
	h.runFor(time.Minute)
	h.archiveErr = nil
	beforeChange(h)
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.runFor(time.Minute)
	require.True(t, h.getChange().GetDecided())
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	require.Contains(t, h.getStatus().GetArchive().GetProblem(), "changes wait for up to grace_window")
	return h
}

func TestPublicationWaitsForTheExtendedLeasesOfAnAbsentMajority(t *testing.T) {
	for name, endWait := range map[string]func(h *harness){
		"the leases end":     func(h *harness) { h.runFor(h.machine.State().Settings().GraceWindow - 2*time.Minute) },
		"one worker returns": func(h *harness) { h.workers[2].isSilent, h.workers[2].isFrozen = false, false },
		"an administrator gives them up": func(h *harness) {
			wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
			require.NoError(h.t, err)
			require.True(h.t, wasNeeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, beforeChange := range []func(h *harness){func(*harness) {}, (*harness).restartFromCheckpoint} {
				h := startChangeWithoutMostWorkers(t, beforeChange)
				endWait(h)
				h.runFor(10 * time.Second)
				assert.Equal(t, catalog.Visible, h.getVersion().Phase())
				assert.Empty(t, h.getStatus().GetArchive().GetProblem())
			}
		})
	}
}

func TestRepeatedOutagesPostponeNoPublicationWithoutLimit(t *testing.T) {
	h := newHarness(t, 4)
	h.beginArchiveOutage()
	for _, worker := range h.workers[1:] {
		worker.isSilent, worker.isFrozen = true, true
	}
	h.archiveErr = nil
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	for range 12 {
		h.archiveErr = errors.New("timeout")
		h.runFor(5 * time.Second)
		h.archiveErr = nil
		h.runFor(55 * time.Second)
	}
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}

func TestExtendedLeasesEndWithTheOutage(t *testing.T) {
	h := newHarness(t, 5)
	h.beginArchiveOutage()
	h.archiveErr = nil
	h.runFor(10 * time.Second)
	for _, worker := range h.workers[2:] {
		worker.isSilent, worker.isFrozen = true, true
	}
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}

func TestExtendedLeasesOfHalfProveNoRewoundLeader(t *testing.T) {
	h := newHarness(t, 4)
	h.beginArchiveOutage()
	content := h.encodeCheckpoint()
	for _, worker := range h.workers[2:] {
		worker.isSilent, worker.isFrozen = true, true
	}
	h.archiveErr = nil
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.Equal(t, catalog.Visible, h.getVersion().Phase())

	h.archiveErr, h.gatewayUpdates = errors.New("timeout"), nil
	for _, worker := range h.workers {
		worker.isSilent, worker.isFrozen, worker.applied = false, false, 0
	}
	h.restartFromContent(content)
	h.reportFromGateway(0)
	for range 20 {
		h.isLeaseRenewed()
	}
	assert.Zero(t, h.getAcknowledged())
}

func TestOneWaiverLastsForTheChurnOfAnArchiveOutage(t *testing.T) {
	h := newHarness(t, 4)
	h.beginArchiveOutage()
	h.replaceWorkers(0, 3)
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	require.True(t, wasNeeded)
	h.runFor(time.Minute)
	for index := 3; index < 12; index++ {
		h.replaceWorkers(index, index+1)
		require.True(t, h.isLeaseRenewed(), "after worker %d", index)
	}
}
