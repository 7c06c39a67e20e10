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
func (p *Planner) observeDiskHang(current *node) {
	switch worker := current.worker; {
	case !hasHungDisk(worker):
		current.hangDeadline = 0
	case current.hangDeadline == 0:
		current.hangDeadline = p.now + max(p.settings.RepairDelay-p.state.Elapsed()+worker.QuarantineChangedAt(), 0)
		p.hangTimers.push(current.hangDeadline, current)
	}
}

func (p *Planner) expireDiskHangs() {
	for current := range p.hangTimers.popDue(p.now) {
		if current.hangDeadline != 0 && current.hangDeadline <= p.now {
			p.sweep.addWorker(current.worker)
		}
	}
}
