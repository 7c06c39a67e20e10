package planner

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// CheckSettled returns the first piece of bookkeeping that stands for unfinished
// work. If every version is at its floor and no change is pending, that is a leak.
// It scans every worker.
func (p *Planner) CheckSettled() error {
	a := p.changes
	switch {
	case len(p.tasks.byVersion) > 0 || !p.IsIdle():
		return fmt.Errorf("the planner has %d tasks, and %d versions to review", len(p.tasks.byVersion), p.tasks.dirty.getLength()+p.tasks.sweep.getLength())
	case len(a.byChange)+len(a.appendBacklogs)+len(a.correctionCounts)+a.started.Len()+len(a.waiting[0])+len(a.waiting[1])+len(a.waiting[2]) > 0 || a.starved != nil:
		return fmt.Errorf("the planner tracks %d changes, of which %d are started", len(a.byChange), a.started.Len())
	case a.getUnplacedBytes() != 0 || a.pendingBytes != 0 || p.fleet.CopyBytes != [priority.Count]int64{}:
		return fmt.Errorf("the planner counts %d unplaced, %d pending and %v assigned bytes", a.getUnplacedBytes(), a.pendingBytes, p.fleet.CopyBytes)
	case a.missing.versionBytes != 0 || len(a.missing.heldBytes) > 0:
		return fmt.Errorf("the planner counts missing replicas: %+v", a.missing)
	case p.tasks.belowFloorCount != 0 || p.tasks.unavailableCount != 0 || p.tasks.missingBytes != 0:
		return fmt.Errorf("the planner counts %d chunks below their floor, %d unavailable and %d missing bytes", p.tasks.belowFloorCount, p.tasks.unavailableCount, p.tasks.missingBytes)
	case p.hotReplicas.tracked.Len() > 0:
		return fmt.Errorf("the planner tracks %d hot versions", p.hotReplicas.tracked.Len())
	}
	return p.fleet.CheckSettled()
}
