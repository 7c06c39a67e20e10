package planner

import "math"

// getOriginRate returns the bytes per second that a worker takes from the origin: its
// whole budget, unless its downloads and addedBytes need less than one cycle of it.
func (m *costModel) getOriginRate(current *node, addedBytes int64) int64 {
	for _, entry := range current.downloads {
		if entry.isFromOrigin() && current.worker.IsEligible() {
			addedBytes += entry.transferSize
		}
	}
	return int64(math.Ceil(min(float64(addedBytes)/m.cycleSeconds, current.worker.Spec().GetDownloadBudget())))
}

// isWithinOriginBudget always admits one worker, so that a low setting cannot stop the fleet.
func (f *fleet) isWithinOriginBudget(candidate *node, size int64) bool {
	ownRate := candidate.entry.originRate
	if f.settings.OriginBudget == 0 || f.originRate == ownRate {
		return true
	}
	addedRate := f.model.getOriginRate(candidate, size) - ownRate
	return addedRate <= 0 || float64(f.originRate+addedRate) <= f.settings.OriginBudget
}

// canUseSource applies origin_budget to a download without a peer.
func (f *fleet) canUseSource(accepted *offer, source *node) bool {
	return source != nil || f.isWithinOriginBudget(accepted.node, accepted.transferSize)
}
