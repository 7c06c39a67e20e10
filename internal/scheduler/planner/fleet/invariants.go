package fleet

import (
	"fmt"
)

// CheckSettled compares the sums with the state, in which no download or move may be running.
func (f *Fleet) CheckSettled() error {
	var workerCount int
	var capacity, activeBytes, freeBytes, originRate int64
	for worker := range f.State.Workers() {
		workerCount++
		if current := f.Nodes[worker]; current == nil || len(current.Downloads)+len(current.Uploads) > 0 || current.plannedBytes != 0 || current.outgoingBytes != 0 {
			return fmt.Errorf("the planner has no entry for worker %s, or one with downloads or moves", worker.Name())
		}
		originRate += f.Model.getOriginRate(f.Nodes[worker], 0)
		if worker.IsMember() {
			capacity += worker.Spec().GetCapacity()
			activeBytes += worker.GetListedBytes()
			freeBytes += max(worker.Spec().GetCapacity()-worker.GetOccupiedBytes(), 0)
		}
	}
	if actual, expected := [...]int64{int64(len(f.Nodes)), f.Capacity, f.ActiveBytes, f.FreeBytes, f.originRate},
		[...]int64{int64(workerCount), capacity, activeBytes, freeBytes, originRate}; actual != expected {
		return fmt.Errorf("the planner's worker count, capacity, active bytes, free bytes and origin rate are %v, expected %v", actual, expected)
	}
	return nil
}
