package planner

import (
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A disk that hangs has lost nothing. For repair_delay its copies count like those of a
// silent worker, so only last copies are repaired.

func hasHungDisk(worker placement.Worker) bool {
	return worker.Liveness() != placement.Dead && strings.HasPrefix(worker.QuarantineReason(), nodeprotocol.DiskErrorPrefix+nodeprotocol.DiskHangPrefix)
}

// observeDiskHang dates a hang by committed time, which survives a failover.
func (f *fleet) observeDiskHang(current *node) {
	switch worker := current.worker; {
	case !hasHungDisk(worker):
		current.hangDeadline = 0
	case current.hangDeadline == 0:
		current.hangDeadline = f.now + max(f.settings.RepairDelay-f.state.Elapsed()+worker.QuarantineChangedAt(), 0)
		f.hangTimers.push(current.hangDeadline, current)
	}
}

func (f *fleet) expireDiskHangs() {
	for current := range f.hangTimers.popDue(f.now) {
		if current.hangDeadline != 0 && current.hangDeadline <= f.now {
			f.listener.sweepWorker(current.worker)
		}
	}
}
