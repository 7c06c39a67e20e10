package schedulercore_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestProvenRollbackOutlastsItsWitnessAndItsLeader(t *testing.T) {
	for name, replaceLeader := range map[string]func(h *harness){
		"election": func(h *harness) { h.core.BecomeLeader(1, h.now) },
		"restart":  (*harness).restartFromCheckpoint,
		"recovery": (*harness).recoverFromArchive,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 6)
			archived := h.encodeBackup()
			lost := h.commitWithPosition()
			h.restoreBackup(archived)
			h.restartWorkers()
			h.restartWithDisk(lost)
			h.requireRollbackRefusal()
			h.workers[0].isSilent = true
			h.runFor(10 * time.Second)
			replaceLeader(h)
			h.restartWorkers()
			h.requireRollbackRefusal()
		})
	}
}

func (h *harness) freezeWorkers(first int) {
	for _, worker := range h.workers[first:] {
		worker.isSilent, worker.isFrozen = true, true
	}
}

// isRewoundLeaderProven restarts from content in an outage of the archive. Only the workers from index first on reach it.
func (h *harness) isRewoundLeaderProven(content *bytes.Buffer, first int) bool {
	h.archiveErr, h.gatewayUpdates = errors.New("timeout"), nil
	for index, worker := range h.workers {
		worker.isSilent, worker.isFrozen, worker.applied = index < first, index < first, 0
	}
	h.restartFromContent(content)
	h.reportFromGateway(0)
	for range 20 {
		h.isLeaseRenewed()
	}
	return h.getAcknowledged() != 0
}

func TestRecoveryWaitsForRevokedWorkersWithExtendedLeases(t *testing.T) {
	for name, delay := range map[string]time.Duration{"in the roster": 0, "removed from the roster": time.Minute} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			h.beginArchiveOutage()
			content := h.encodeCheckpoint()
			h.freezeWorkers(1)
			for _, worker := range h.workers[1:] {
				h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect(worker.name)))
			}
			h.archiveErr = nil
			h.runFor(delay)
			h.recoverFromArchive()
			h.restartWorker(0)
			h.runFor(time.Minute)
			assert.True(t, h.machine.State().IsRestoring(), "the recovery publishes while a former leader can be proven")
			assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "half of the workers from the archive's last outage, and has 1 of 3")
			if delay == 0 {
				require.True(t, h.isRewoundLeaderProven(content, 1))
				return
			}
			h.runFor(h.machine.State().Retention())
			assert.False(t, h.machine.State().IsRestoring(), "the leases have ended")
		})
	}
}

func TestRecoveryWaitsForNoRevokedWorkerAfterTheExtendedLeases(t *testing.T) {
	for name, endLeases := range map[string]func(h *harness){
		"the workers have reported": func(h *harness) { h.runFor(10 * time.Second) },
		"the leases have expired": func(h *harness) {
			h.freezeWorkers(1)
			h.runFor(h.machine.State().Settings().GraceWindow + time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			h.beginArchiveOutage()
			h.archiveErr = nil
			endLeases(h)
			h.freezeWorkers(1)
			for _, worker := range h.workers[1:] {
				h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect(worker.name)))
			}
			h.recoverFromArchive()
			h.restartWorker(0)
			h.runFor(time.Minute)
			assert.False(t, h.machine.State().IsRestoring())
		})
	}
}

// publishAfterARewind rewinds the leader to before an outage of the archive, in which three of five workers fell silent.
func publishAfterARewind(t *testing.T) (h *harness, beforeOutage, inOutage *bytes.Buffer) {
	h = newHarness(t, 5)
	h.runFor(time.Minute)
	beforeOutage = h.encodeCheckpoint()
	h.beginArchiveOutage()
	inOutage = h.encodeCheckpoint()
	h.freezeWorkers(2)
	h.archiveErr = nil
	h.restartFromContent(bytes.NewBuffer(beforeOutage.Bytes()))
	h.restartWorker(0)
	h.restartWorker(1)
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	return h, beforeOutage, inOutage
}

func TestExtendedLeasesProveNoLeaderFromBeforeTheirOutage(t *testing.T) {
	h, beforeOutage, _ := publishAfterARewind(t)
	require.Equal(t, catalog.Visible, h.getVersion().Phase())
	assert.False(t, h.isRewoundLeaderProven(beforeOutage, 2))
}

func TestExtendedLeasesProveNoLeaderOfAnAbandonedBranch(t *testing.T) {
	testenv.ExpectFailure(t, "a leader without the published chunk renews leases")
	h, _, inOutage := publishAfterARewind(t)
	isPublished := h.getVersion().Phase() == catalog.Visible
	require.False(t, isPublished && h.isRewoundLeaderProven(inOutage, 2), "a leader without the published chunk renews leases")
}

func TestFillWaitsForARefusedGatewayOnlyWhileItHasALease(t *testing.T) {
	h := newHarness(t, 0)
	h.acceptLoss()
	hello := newForeignHello(false)
	for _, hello.IsStale = range []bool{false, true} {
		for range 12 {
			require.Error(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
			h.runFor(5 * time.Second)
		}
		assert.Equal(t, !hello.IsStale, h.getStatus().GetServesLostHistory())
	}
}
