package fleet

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that reports and never completes its inventory stays alive, but its copies count
// toward no floor. After repair_delay, over all its sessions, they are replaced.

const startTimeoutReason = "it has not completed its start within repair_delay, so its replicas are replaced; see its log"

// IsLost extends the function IsLost to a worker whose start has timed out.
func (n *Node) IsLost() bool { return IsLost(n.Worker) || n.hasStartTimedOut }

// observeStart follows the status of a worker that has been starting for elapsed, if at all.
func (f *Fleet) observeStart(current *Node, elapsed time.Duration) {
	switch worker := current.Worker; {
	case worker.IsConnected():
		current.startDeadline, current.hasStartTimedOut = 0, false
	case worker.Liveness() == placement.Alive && current.startDeadline == 0:
		current.startDeadline = f.Now + max(f.Settings.RepairDelay-elapsed, f.Settings.HeartbeatInterval)
		f.startTimers.Push(current.startDeadline, current)
	}
}

func (f *Fleet) expireStarts() {
	for current := range f.startTimers.PopDue(f.Now) {
		if current.startDeadline != 0 && current.startDeadline <= f.Now {
			current.hasStartTimedOut = true
			f.listener.SweepWorker(current.Worker)
		}
	}
}
