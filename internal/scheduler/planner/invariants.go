package planner

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// CheckSettled returns the first piece of bookkeeping that stands for unfinished
// work. If every version is at its floor and no change is pending, that is a leak.
// It scans every worker.
func (p *Planner) CheckSettled() error {
	a := p.changes
	switch {
	case len(p.tasks.byVersion) > 0 || !p.IsIdle():
		return fmt.Errorf("the planner has %d tasks, and %d versions to review", len(p.tasks.byVersion), p.tasks.dirty.getLength()+p.tasks.sweep.getLength())
	case len(a.byChange)+len(a.correctionCounts)+a.started.Len()+len(a.waiting[0])+len(a.waiting[1])+len(a.waiting[2]) > 0 || a.starved != nil:
		return fmt.Errorf("the planner tracks %d changes, of which %d are started", len(a.byChange), a.started.Len())
	case a.getUnplacedBytes() != 0 || a.pendingBytes != 0 || p.fleet.copyBytes != [reasonCount]int64{}:
		return fmt.Errorf("the planner counts %d unplaced, %d pending and %v assigned bytes", a.getUnplacedBytes(), a.pendingBytes, p.fleet.copyBytes)
	case a.missing.versionBytes != 0 || len(a.missing.heldBytes) > 0:
		return fmt.Errorf("the planner counts missing replicas: %+v", a.missing)
	case p.tasks.belowFloorCount != 0 || p.tasks.unavailableCount != 0 || p.tasks.missingBytes != 0:
		return fmt.Errorf("the planner counts %d chunks below their floor, %d unavailable and %d missing bytes", p.tasks.belowFloorCount, p.tasks.unavailableCount, p.tasks.missingBytes)
	case p.hotReplicas.tracked.Len() > 0:
		return fmt.Errorf("the planner tracks %d hot versions", p.hotReplicas.tracked.Len())
	}
	var workerCount int
	var capacity, activeBytes, freeBytes int64
	for worker := range p.state.Workers() {
		workerCount++
		if current := p.fleet.nodes[worker]; current == nil || len(current.downloads)+len(current.uploads) > 0 || current.plannedBytes != 0 || current.outgoingBytes != 0 {
			return fmt.Errorf("the planner has no entry for worker %s, or one with downloads or moves", worker.Name())
		}
		if worker.IsMember() {
			capacity += worker.Spec().GetCapacity()
			activeBytes += worker.Usage().Charges[placement.Listed]
			freeBytes += max(worker.Spec().GetCapacity()-worker.Usage().UsedBytes, 0)
		}
	}
	f := p.fleet
	if actual, expected := [...]int64{int64(len(f.nodes)), f.capacity, f.activeBytes, f.freeBytes, f.originRate},
		[...]int64{int64(workerCount), capacity, activeBytes, freeBytes, 0}; actual != expected {
		return fmt.Errorf("the planner's worker count, capacity, active bytes, free bytes and origin rate are %v, expected %v", actual, expected)
	}
	return nil
}
