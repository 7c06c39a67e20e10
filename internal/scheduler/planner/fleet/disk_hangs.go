package fleet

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
func (f *Fleet) observeDiskHang(current *Node) {
	switch worker := current.Worker; {
	case !hasHungDisk(worker):
		current.HangDeadline = 0
	case current.HangDeadline == 0:
		current.HangDeadline = f.Now + max(f.Settings.RepairDelay-f.State.Elapsed()+worker.QuarantineChangedAt(), 0)
		f.hangTimers.Push(current.HangDeadline, current)
	}
}

func (f *Fleet) expireDiskHangs() {
	for current := range f.hangTimers.PopDue(f.Now) {
		if current.HangDeadline != 0 && current.HangDeadline <= f.Now {
			f.listener.SweepWorker(current.Worker)
		}
	}
}
