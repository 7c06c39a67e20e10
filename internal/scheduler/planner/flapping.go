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

func (f *fleet) observeConnection(current *node) {
	h, repairDelay := &current.connection, f.settings.RepairDelay
	if h.isConnected == (current.worker.IsConnected() && !hasHungDisk(current.worker)) {
		return
	}
	if h.isConnected = !h.isConnected; !h.isConnected {
		uptime := f.now - h.changedAt
		if current.worker.Liveness() != placement.Alive {
			uptime = max(uptime-f.settings.SilenceTimeout(), 0)
		}
		h.changedAt, h.excessDowntime = h.changedAt+uptime, max(h.excessDowntime-uptime, 0)
		if h.excessDowntime == 0 {
			h.outageCount = 0
		}
		return
	}
	if h.changedAt > f.massFailureAt {
		h.excessDowntime = min(h.excessDowntime+f.now-h.changedAt, 2*repairDelay)
		h.outageCount++
	}
	h.changedAt, h.isFlapping = f.now, h.isFlapping || h.outageCount >= minFlappingOutages && h.excessDowntime > repairDelay
	if h.isFlapping {
		f.flappingTimers.push(f.now+h.excessDowntime, current)
	}
}

func (f *fleet) expireFlapping() {
	if f.step.MassFailure {
		f.massFailureAt = f.now
	}
	for current := range f.flappingTimers.popDue(f.now) {
		if h := &current.connection; h.isFlapping && h.isConnected && f.now-h.changedAt >= h.excessDowntime {
			h.isFlapping = false
			f.markStale(current)
			f.listener.sweepWorker(current.worker)
		}
	}
}
