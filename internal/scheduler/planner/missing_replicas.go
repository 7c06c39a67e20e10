package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// An operator takes one copy of a chunk, so a change can lack space in a fleet that has plenty.
// The replacement of a draining holder, which no change needs, leaves that space at each operator.

// missingReplicas describes the replicas of a started change's version that are not yet assigned.
type missingReplicas struct {
	count, floor int
	size         int64
	// holdingOperators have a copy or a download, and so can take none of them.
	holdingOperators []string
}

// missingReplicaTotals sums missingReplicas. Unlike changeTracker.reservedBytes, it includes the imports of a migration.
type missingReplicaTotals struct {
	// bytesOutside[k] bounds the bytes that any k operators cannot take, whatever their space.
	bytesOutside []int64
	// versionBytes is the size of one copy of each version, and heldBytes the part of it that each operator has.
	versionBytes int64
	heldBytes    map[string]int64
}

func newMissingReplicaTotals() missingReplicaTotals {
	return missingReplicaTotals{bytesOutside: []int64{0}, heldBytes: map[string]int64{}}
}

func (t *missingReplicaTotals) addReplicas(missing *missingReplicas, sign int64) {
	if missing.count <= 0 {
		return
	}
	size := sign * missing.size
	for operatorCount := range missing.floor {
		if operatorCount == len(t.bytesOutside) {
			t.bytesOutside = append(t.bytesOutside, 0)
		}
		t.bytesOutside[operatorCount] += size * int64(min(missing.count, missing.floor-operatorCount))
	}
	t.versionBytes += size
	for _, operator := range missing.holdingOperators {
		if t.heldBytes[operator] += size; t.heldBytes[operator] == 0 {
			delete(t.heldBytes, operator)
		}
	}
}

func (t *missingReplicaTotals) setReplicas(task *task, charge int64, count int, holdingOperators []string) {
	t.addReplicas(&task.missing, -1)
	task.missing = missingReplicas{}
	if count > 0 {
		task.missing = missingReplicas{count, task.version.Floor(), charge, slices.Clone(holdingOperators)}
	}
	t.addReplicas(&task.missing, +1)
}

func (t *missingReplicaTotals) recordAssignment(task *task, operator string) {
	if missing := task.missing; missing.count > 0 && !slices.Contains(missing.holdingOperators, operator) {
		t.setReplicas(task, missing.size, missing.count-1, append(missing.holdingOperators, operator))
	}
}

// getMinOperatorFreeBytes returns request.minOperatorFreeBytes. If the missing replicas may need all space
// outside the k operators with the most, only an operator that stays among those k can spare size bytes.
func (s *selector) getMinOperatorFreeBytes(size int64) (minFreeBytes int64) {
	bytesOutside := s.changes.missing.bytesOutside
	operatorCount, freeOutside := 0, s.fleet.Operators.TotalFree
	s.fleet.Operators.BySpace.Reverse(func(operator fleet.OperatorSpace) bool {
		if needed := bytesOutside[operatorCount]; needed > 0 && freeOutside-needed < s.fleet.GetSizeWithFragmentation(size) {
			minFreeBytes = operator.FreeBytes + size
			return false
		}
		operatorCount, freeOutside = operatorCount+1, freeOutside-operator.FreeBytes
		return operatorCount < len(bytesOutside)
	})
	return minFreeBytes
}

// canOperatorSpareSpace reports whether the missing replicas do not need the space that r takes at operator.
func (s *selector) canOperatorSpareSpace(r *request, operator string) bool {
	if r.minOperatorFreeBytes == 0 {
		return true
	}
	missing, freeBytes := &s.changes.missing, s.fleet.Operators.FreeBytes[operator]
	maxNeededBytes := missing.versionBytes - missing.heldBytes[operator]
	return freeBytes >= r.minOperatorFreeBytes || maxNeededBytes == 0 || freeBytes-maxNeededBytes >= s.fleet.GetSizeWithFragmentation(s.fleet.GetCharge(r.version))
}
