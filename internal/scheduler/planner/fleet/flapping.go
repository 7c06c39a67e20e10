package fleet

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
	isConnected, IsFlapping bool
	// changedAt is the last change of isConnected, or zero if this leader has seen none.
	changedAt time.Duration
	// excessDowntime is as of changedAt. Uptime reduces it. outageCount is since it was last zero.
	excessDowntime time.Duration
	outageCount    int
}

func (f *Fleet) observeConnection(current *Node) {
	h, repairDelay := &current.Connection, f.Settings.RepairDelay
	if h.isConnected == (current.Worker.IsConnected() && !hasHungDisk(current.Worker)) {
		return
	}
	if h.isConnected = !h.isConnected; !h.isConnected {
		uptime := f.Now - h.changedAt
		if current.Worker.Liveness() != placement.Alive {
			uptime = max(uptime-f.Settings.SilenceTimeout(), 0)
		}
		h.changedAt, h.excessDowntime = h.changedAt+uptime, max(h.excessDowntime-uptime, 0)
		if h.excessDowntime == 0 {
			h.outageCount = 0
		}
		return
	}
	if h.changedAt > f.massFailureAt {
		h.excessDowntime = min(h.excessDowntime+f.Now-h.changedAt, 2*repairDelay)
		h.outageCount++
	}
	h.changedAt, h.IsFlapping = f.Now, h.IsFlapping || h.outageCount >= minFlappingOutages && h.excessDowntime > repairDelay
	if h.IsFlapping {
		f.flappingTimers.Push(f.Now+h.excessDowntime, current)
	}
}

func (f *Fleet) expireFlapping() {
	if f.Step.MassFailure {
		f.massFailureAt = f.Now
	}
	for current := range f.flappingTimers.PopDue(f.Now) {
		if h := &current.Connection; h.IsFlapping && h.isConnected && f.Now-h.changedAt >= h.excessDowntime {
			h.IsFlapping = false
			f.markStale(current)
			f.listener.SweepWorker(current.Worker)
		}
	}
}
