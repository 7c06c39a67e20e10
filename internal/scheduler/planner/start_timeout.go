package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that reports and never completes its inventory stays alive, but its copies count
// toward no floor. After repair_delay, over all its sessions, they are replaced.

const startTimeoutReason = "it has not completed its start within repair_delay, so its replicas are replaced; see its log"

// isLost extends the function isLost to a worker whose start has timed out.
func (n *node) isLost() bool { return isLost(n.worker) || n.hasStartTimedOut }

// observeStart follows the status of a worker that has been starting for elapsed, if at all.
func (f *fleet) observeStart(current *node, elapsed time.Duration) {
	switch worker := current.worker; {
	case worker.IsConnected():
		current.startDeadline, current.hasStartTimedOut = 0, false
	case worker.Liveness() == placement.Alive && current.startDeadline == 0:
		current.startDeadline = f.now + max(f.settings.RepairDelay-elapsed, f.settings.HeartbeatInterval)
		f.startTimers.push(current.startDeadline, current)
	}
}

func (f *fleet) expireStarts() {
	for current := range f.startTimers.popDue(f.now) {
		if current.startDeadline != 0 && current.startDeadline <= f.now {
			current.hasStartTimedOut = true
			f.listener.sweepWorker(current.worker)
		}
	}
}
