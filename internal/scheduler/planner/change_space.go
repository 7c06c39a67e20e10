package planner

import (
	"crypto/sha256"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// sumCharges counts only the metadata of a version whose bytes one of replaced has, as in a move to another URL.
func (t *changeTracker) sumCharges(versions, replaced []placement.Version) (charge int64) {
	unmatchedCounts := map[[sha256.Size]byte]int{}
	for _, version := range replaced {
		if !version.HasParts() {
			unmatchedCounts[version.SHA256()]++
		}
	}
	for _, version := range versions {
		if unmatchedCounts[version.SHA256()] > 0 {
			unmatchedCounts[version.SHA256()]--
			charge += nodeprotocol.GetMetadataCharge(t.fleet.BlockSizes.Typical, version.Size())
		} else {
			charge += t.fleet.GetCharge(version)
		}
	}
	return charge
}

// getAddedCharge returns the space for one replica of each addition of a pending change.
func (t *changeTracker) getAddedCharge(change placement.Change) int64 {
	current := t.byChange[change]
	if typical := t.fleet.BlockSizes.Typical; current.chargedSpec != typical {
		current.chargedSpec, current.addedCharge = typical, t.sumCharges(change.Adds(), change.Removes())
	}
	return current.addedCharge
}

func (t *changeTracker) getFootprint(change placement.Change) int64 {
	return t.getAddedCharge(change) * int64(change.Dataset().Replicas())
}

// fitsWithoutRetiredCopies reports whether the change fits beside the active and reserved replicas.
// Files that it shares with retired copies save only the wait for those to be dropped. A change that grows
// its dataset must leave the headroom too.
func (t *changeTracker) fitsWithoutRetiredCopies(change placement.Change) bool {
	space, growth := t.fleet.Capacity-t.fleet.ActiveBytes-t.reservedBytes, t.getAddedCharge(change)-t.sumCharges(change.Removes(), change.Adds())
	return t.getFootprint(change) <= space &&
		growth*int64(change.Dataset().Replicas()) <= max(space-t.getHeadroom(change), 0)
}
