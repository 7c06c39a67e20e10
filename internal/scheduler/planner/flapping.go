package planner

import "time"

// A worker that returns within repair_delay is never dead, however briefly it runs. Once its
// downtime exceeds its uptime by repair_delay, it is flapping: its copies still serve, but are replaced.

const flappingReason = "it keeps restarting or losing contact, so its replicas are replaced; see its log"

type connectionHistory struct {
	isConnected, isFlapping bool
	// changedAt is the last change of isConnected, or zero if this leader has seen none.
	changedAt time.Duration
	// excessDowntime is as of changedAt. Uptime reduces it.
	excessDowntime time.Duration
}

func (p *Planner) observeConnection(current *node) {
	h, repairDelay := &current.connection, p.settings.RepairDelay
	if h.isConnected == current.worker.IsConnected() {
		return
	}
	if elapsed := p.now - h.changedAt; h.isConnected {
		h.excessDowntime = max(h.excessDowntime-elapsed, 0)
	} else if h.changedAt > p.massFailureAt {
		// It takes at least three outages, and at most two repair delays of uptime undo them.
		h.excessDowntime = min(h.excessDowntime+min(elapsed, repairDelay/2), 2*repairDelay)
	}
	h.isConnected, h.changedAt, h.isFlapping = !h.isConnected, p.now, h.isFlapping || h.excessDowntime > repairDelay
	if h.isConnected && h.isFlapping {
		p.flappingTimers.push(p.now+h.excessDowntime, current)
	}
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
