package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// getAddedCharge sums GetCharge over the additions of a pending change.
func (t *changeTracker) getAddedCharge(change placement.Change) int64 {
	current := t.byChange[change]
	if typical := t.fleet.BlockSizes.Typical; current.chargedSpec != typical {
		current.chargedSpec, current.addedCharge = typical, 0
		for _, version := range change.Adds() {
			current.addedCharge += t.fleet.GetCharge(version)
		}
	}
	return current.addedCharge
}

func (t *changeTracker) getFootprint(change placement.Change) int64 {
	return t.getAddedCharge(change) * int64(change.Dataset().Replicas())
}

// fitsWithoutRetiredCopies reports whether the change fits beside the active and reserved replicas, each
// at its full size. Shared files save only the wait for retired copies to be dropped. A change that grows
// its dataset must leave the headroom too.
func (t *changeTracker) fitsWithoutRetiredCopies(change placement.Change) bool {
	space, growth := t.fleet.Capacity-t.fleet.ActiveBytes-t.reservedBytes, t.getAddedCharge(change)
	for _, removed := range change.Removes() {
		growth -= t.fleet.GetCharge(removed)
	}
	return t.getFootprint(change) <= space && growth*int64(change.Dataset().Replicas()) <= max(space-t.fleet.GetHeadroom(change.IsBulk()), 0)
}
