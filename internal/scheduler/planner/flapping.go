package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that returns within repair_delay is never dead, however briefly it runs. Once its
// downtime exceeds its uptime by repair_delay, it is flapping: its copies still serve, but are replaced.

const flappingReason = "it keeps restarting or losing contact, so its replicas are replaced; see its log"

// minFlappingOutages exempts a restart that had to be repeated.
const minFlappingOutages = 3

type connectionHistory struct {
	isConnected, isFlapping bool
	// changedAt is the last change of isConnected, or zero if this leader has seen none.
	changedAt time.Duration
	// excessDowntime is as of changedAt. Uptime reduces it. outageCount is since it was last zero.
	excessDowntime time.Duration
	outageCount    int
}

func (p *Planner) observeConnection(current *node) {
	h, repairDelay := &current.connection, p.settings.RepairDelay
	if h.isConnected == (current.worker.IsConnected() && !hasHungDisk(current.worker)) {
		return
	}
	if h.isConnected = !h.isConnected; !h.isConnected {
		uptime := p.now - h.changedAt
		if current.worker.Liveness() != placement.Alive {
			uptime = max(uptime-p.settings.SilenceTimeout(), 0)
		}
		h.changedAt, h.excessDowntime = h.changedAt+uptime, max(h.excessDowntime-uptime, 0)
		if h.excessDowntime == 0 {
			h.outageCount = 0
		}
		return
	}
	if h.changedAt > p.massFailureAt {
		h.excessDowntime = min(h.excessDowntime+p.now-h.changedAt, 2*repairDelay)
		h.outageCount++
	}
	h.changedAt, h.isFlapping = p.now, h.isFlapping || h.outageCount >= minFlappingOutages && h.excessDowntime > repairDelay
	if h.isFlapping {
		p.flappingTimers.push(p.now+h.excessDowntime, current)
	}
}

// isUnreliable reports whether the worker's copy of the task's version is to be replaced, although it serves.
func (p *Planner) isUnreliable(task *task, worker placement.Worker) bool {
	return p.fleet.getNode(worker).connection.isFlapping || worker == task.unreliableHolder && hasDrainingCopy(task.version)
}

func hasDrainingCopy(version placement.Version) bool {
	return version.HasReplica(func(replica placement.Replica) bool { return replica.Worker().IsDraining() })
}

func (p *Planner) expireFlapping() {
	if p.step.MassFailure {
		p.massFailureAt = p.now
	}
	for current := range p.flappingTimers.popDue(p.now) {
		if h := &current.connection; h.isFlapping && h.isConnected && p.now-h.changedAt >= h.excessDowntime {
			h.isFlapping = false
			p.fleet.markStale(current)
			p.sweep.addWorker(current.worker)
		}
	}
}
