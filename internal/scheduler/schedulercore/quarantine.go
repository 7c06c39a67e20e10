package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
)

// This file connects package quarantine with the driver and the leader's observations.

const maxRunningAudits = 16

// observedFleet implements quarantine.Fleet.
type observedFleet struct{ *leader }

func (f observedFleet) CountLiveWorkers() int {
	return len(f.workers.byName) - f.liveness.CountWorkers(placement.Dead)
}

func (f observedFleet) FindAccusedWorker(id uint32, applied uint64) placement.Worker {
	if tracker := f.findAccusedWorker(id, applied); tracker != nil {
		return tracker.worker
	}
	return placement.Worker{}
}

func (f observedFleet) DiscardEvidence(worker placement.Worker) {
	f.workers.byName[worker.Name()].minEvidenceNumber = f.state.Number() + 1
}

func (f observedFleet) CountReportingGateways(reports map[*gatewayTracker]time.Duration, now time.Duration) (int, int) {
	return f.countReportingGateways(reports, now), f.gateways.byName.Len()
}

func (f observedFleet) HaveAllGatewaysReported() bool {
	return !slices.ContainsFunc(f.gateways.listProcesses(), func(gateway *gatewayTracker) bool { return !gateway.hasReported })
}

func (f observedFleet) CanStartAudit() bool { return f.core.runningAuditCount < maxRunningAudits }

func (f observedFleet) StartAudit(audit quarantine.Audit) {
	f.core.runningAuditCount++
	f.core.output.AuditWorker(audit)
}

// AuditFinished answers Inspector.AuditWorker.
func (c *Core) AuditFinished(audit quarantine.Audit, result quarantine.AuditResult, now time.Duration) {
	c.runningAuditCount--
	if c.leader != nil {
		c.leader.faults.FinishAudit(audit, result, now)
	}
}
