package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// maxShareReleases limits the slow downloads of one version that are cancelled for their
// share of origin_budget. If the origin is slow for every worker, some must run to their end.
const maxShareReleases = 3

// canReleaseOriginShare reports whether the download, as a straggler, would be cancelled
// before it has a replacement.
func (t *taskTable) canReleaseOriginShare(task *task, entry *download) bool {
	if t.settings.OriginBudget == 0 || !entry.isFromOrigin() || entry.readsPeer && entry.written > 0 && entry.lastError == "" {
		return false
	}
	current := entry.destination
	hasNoProgress := entry.written == 0 || current.health.penalty > 0
	return hasNoProgress || (current.isUnderperforming() && task.shareReleaseCount < maxShareReleases)
}

// releaseOriginShares cancels the stragglers that could otherwise keep the very share of
// origin_budget for which their replacements wait.
func (v *reviewer) releaseOriginShares(task *task, c *replicaSummary) {
	for _, worker := range c.stragglers {
		entry := v.fleet.findDownload(task.version, worker)
		if !v.tasks.canReleaseOriginShare(task, entry) {
			continue
		}
		if entry.written > 0 {
			task.shareReleaseCount++
		}
		v.tasks.emit(task, placement.OpCancel, worker, noReason)
		c.stragglers = removeWorker(c.stragglers, worker)
	}
}
