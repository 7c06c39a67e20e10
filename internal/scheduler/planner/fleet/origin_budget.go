package fleet

import (
	"math"
)

// getOriginRate returns the bytes per second that a worker takes from the origin: its
// whole budget, unless its downloads and addedBytes need less than one cycle of it.
func (m *CostModel) getOriginRate(current *Node, addedBytes int64) int64 {
	for _, entry := range current.Downloads {
		if entry.IsFromOrigin() && current.Worker.IsEligible() {
			addedBytes += entry.TransferSize
		}
	}
	return int64(math.Ceil(min(float64(addedBytes)/m.CycleSeconds, current.Worker.Spec().GetDownloadBudget())))
}

// IsWithinOriginBudget always admits one worker, so that a low setting cannot stop the fleet.
func (f *Fleet) IsWithinOriginBudget(candidate *Node, size int64) bool {
	ownRate := candidate.Entry.originRate
	if f.Settings.OriginBudget == 0 || f.originRate == ownRate {
		return true
	}
	addedRate := f.Model.getOriginRate(candidate, size) - ownRate
	return addedRate <= 0 || float64(f.originRate+addedRate) <= f.Settings.OriginBudget
}

// CanUseSource applies origin_budget to a download without a peer.
func (f *Fleet) CanUseSource(accepted *Offer, source *Node) bool {
	return source != nil || f.IsWithinOriginBudget(accepted.Node, accepted.TransferSize)
}
