package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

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
func (p *Planner) isWithinOriginBudget(candidate *node, size int64) bool {
	f, ownRate := &p.fleet, candidate.entry.originRate
	if p.settings.OriginBudget == 0 || f.originRate == ownRate {
		return true
	}
	addedRate := f.model.getOriginRate(candidate, size) - ownRate
	return addedRate <= 0 || float64(f.originRate+addedRate) <= p.settings.OriginBudget
}

// canUseSource applies origin_budget to a download without a peer.
func (p *Planner) canUseSource(accepted *offer, source *node) bool {
	return source != nil || p.isWithinOriginBudget(accepted.node, accepted.transferSize)
}

// maxShareReleases limits the slow downloads of one version that are cancelled for their
// share of origin_budget. If the origin is slow for every worker, some must run to their end.
const maxShareReleases = 3

// canReleaseOriginShare reports whether the download, as a straggler, would be cancelled
// before it has a replacement.
func (p *Planner) canReleaseOriginShare(task *task, entry *download) bool {
	if p.settings.OriginBudget == 0 || !entry.isFromOrigin() || entry.readsPeer && entry.written > 0 && entry.lastError == "" {
		return false
	}
	current := entry.destination
	hasNoProgress := entry.written == 0 || current.health.penalty > 0
	return hasNoProgress || (current.isUnderperforming() && task.shareReleaseCount < maxShareReleases)
}

// releaseOriginShares cancels the stragglers that could otherwise keep the very share of
// origin_budget for which their replacements wait.
func (p *Planner) releaseOriginShares(task *task, c *replicaSummary) {
	for _, worker := range c.stragglers {
		entry := p.findDownload(task.version, worker)
		if !p.canReleaseOriginShare(task, entry) {
			continue
		}
		if entry.written > 0 {
			task.shareReleaseCount++
		}
		p.emit(task, placement.OpCancel, worker, noReason)
		c.stragglers = removeWorker(c.stragglers, worker)
	}
}
