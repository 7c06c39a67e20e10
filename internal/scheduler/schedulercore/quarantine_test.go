package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newServingHarness has three workers that hold the visible version 1.
func newServingHarness(t *testing.T) *harness {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	for _, worker := range h.workers {
		worker.findings.Reset()
	}
	return h
}

func (h *harness) buildFaults(indexes ...int) (faults []*pb.WorkerFault) {
	for _, index := range indexes {
		faults = append(faults, &pb.WorkerFault{Worker: h.getRecord(index).ID(), Version: 1, Kind: pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF})
	}
	return faults
}

func (h *harness) reportFaults(faults []*pb.WorkerFault, applied uint64, gateways ...string) {
	batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
	for _, name := range gateways {
		batch.Gateways = append(batch.Gateways, &pb.GatewayReport{Name: name, Applied: applied, WorkerFaults: faults})
	}
	h.core.ReceiveBatch(batch, h.now)
	h.runFor(time.Second)
}

// answerAudits gives every audit the outcome for a duration, and returns their number.
func (h *harness) answerAudits(outcome quarantine.AuditOutcome, duration time.Duration) (auditCount int) {
	for range duration / time.Second {
		for _, audit := range h.audits {
			h.core.AuditFinished(audit, quarantine.AuditResult{Outcome: outcome, Version: audit.Copies[0].Version, Err: errors.New("invalid proof")}, h.now)
		}
		auditCount, h.audits = auditCount+len(h.audits), nil
		h.runFor(time.Second)
	}
	return auditCount
}

func TestFalseAccusationsQuarantineNoWorker(t *testing.T) {
	for _, outcome := range []quarantine.AuditOutcome{quarantine.AuditPassed, quarantine.AuditInconclusive} {
		h, auditCount := newServingHarness(t), 0
		h.workers[1].findings.PeerFaults, h.workers[2].findings.PeerFaults = h.buildFaults(0), h.buildFaults(0)
		for range 150 {
			h.reportFaults(h.buildFaults(0), h.machine.State().Number(), "gateway")
			auditCount += h.answerAudits(outcome, time.Second)
			require.Empty(t, h.getStatus().GetFaultyWorkers())
		}
		assert.InDelta(t, 8, auditCount, 1, "audits must back off")
	}
}

func TestUnansweredReadsQuarantineOnlyThroughAnAudit(t *testing.T) {
	h := newServingHarness(t)
	batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
	for _, name := range []string{"a", "b"} {
		batch.Gateways = append(batch.Gateways, &pb.GatewayReport{Name: name, Applied: h.machine.State().Number(), UnansweredReads: h.buildFaults(0)})
	}
	h.core.ReceiveBatch(batch, h.now)
	h.runFor(3 * time.Second)
	require.False(t, h.getRecord(0).IsQuarantined())
	require.Len(t, h.audits, 1)
	h.answerAudits(quarantine.AuditFailed, 3*time.Second)
	assert.True(t, h.getRecord(0).IsQuarantined())
}

func TestOutvotedWorkerIsNamedButNotQuarantined(t *testing.T) {
	h := newServingHarness(t)
	batch := &pb.ReportBatch{Id: &pb.BatchID{Session: 2}}
	for _, name := range []string{"a", "b"} {
		batch.Gateways = append(batch.Gateways, &pb.GatewayReport{Name: name, Applied: h.machine.State().Number(), OutvotedWorkers: h.buildFaults(0)})
	}
	h.core.ReceiveBatch(batch, h.now)
	h.runFor(9 * time.Minute)
	require.Len(t, h.getStatus().GetFaultyWorkers(), 1)
	assert.Contains(t, h.getStatus().GetFaultyWorkers()[0].GetReason(), "outvoted")
	assert.True(t, h.getRecord(0).IsEligible())
	h.runFor(2 * time.Minute)
	assert.Empty(t, h.getStatus().GetFaultyWorkers())
}

func TestFailedAuditQuarantinesUntilOnePasses(t *testing.T) {
	h := newServingHarness(t)
	h.workers[1].findings.PeerFaults = h.buildFaults(0)
	h.answerAudits(quarantine.AuditFailed, 4*time.Second)
	h.workers[1].findings.Reset()
	require.Len(t, h.getStatus().GetFaultyWorkers(), 1)
	assert.Contains(t, h.getStatus().GetFaultyWorkers()[0].GetReason(), "invalid proof")
	assert.EqualValues(t, 1, h.getStatus().GetChunksBelowFloor())

	h.restartFromCheckpoint()
	h.answerAudits(quarantine.AuditFailed, time.Minute)
	h.answerAudits(quarantine.AuditInconclusive, 5*time.Minute)
	require.True(t, h.getRecord(0).IsQuarantined())
	h.answerAudits(quarantine.AuditPassed, 125*time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}

func TestRepeatedQuarantineLastsLongerAcrossRestarts(t *testing.T) {
	h := newServingHarness(t)
	h.addWorkers(5)
	h.requireQuarantineDurations(t, 30*time.Second, 2*time.Minute, 8*time.Minute)
}

func TestQuarantineOfANeededWorkerHasNoBackoff(t *testing.T) {
	newServingHarness(t).requireQuarantineDurations(t, 30*time.Second, 30*time.Second, 30*time.Second)
}

func (h *harness) requireQuarantineDurations(t *testing.T, durations ...time.Duration) {
	for _, duration := range durations {
		applied := h.machine.State().Number()
		h.reportFaults(h.buildFaults(0), applied, "a", "b")
		h.restartFromCheckpoint()
		h.answerAudits(quarantine.AuditPassed, duration-3*time.Second)
		require.True(t, h.getRecord(0).IsQuarantined(), "before %s", duration)
		h.answerAudits(quarantine.AuditPassed, 10*time.Second)
		h.reportFaults(h.buildFaults(0), applied, "a", "b")
		require.False(t, h.getRecord(0).IsQuarantined(), "after %s, with reports that precede the release", duration)
	}
}

func TestGatewaysAloneQuarantineAtMostAThirdOfTheFleet(t *testing.T) {
	h := newServingHarness(t)
	for range 5 {
		h.reportFaults(h.buildFaults(0, 1, 2), h.machine.State().Number(), "a", "b")
	}
	assert.Len(t, h.getStatus().GetFaultyWorkers(), 1)
}

func TestDiskErrorQuarantinesWhileItLasts(t *testing.T) {
	h := newServingHarness(t)
	h.workers[0].findings.DiskError = "fsync hangs"
	h.answerAudits(quarantine.AuditPassed, 5*time.Minute)
	assert.Equal(t, "disk error: fsync hangs", h.getRecord(0).QuarantineReason())
	assert.Zero(t, h.getRecord(0).QuarantineCount(), "a disk error lengthens no later quarantine")
	assert.Greater(t, h.machine.State().Elapsed()-h.getRecord(0).QuarantineChangedAt(), 290*time.Second, "it was never released")
	h.workers[0].findings.Reset()
	h.answerAudits(quarantine.AuditPassed, 5*time.Second)
	assert.True(t, h.getRecord(0).IsEligible())
}
