package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// maxShareReleases limits the slow downloads of one version that are cancelled for their
// share of origin_budget. If the origin is slow for every worker, some must run to their end.
const maxShareReleases = 3

// canReleaseOriginShare reports whether the download, as a straggler, would be cancelled
// before it has a replacement.
func (t *taskTable) canReleaseOriginShare(task *task, entry *fleet.Download) bool {
	if t.Settings.OriginBudget == 0 || !entry.IsFromOrigin() || entry.ReadsPeer && entry.Written > 0 && entry.LastError == "" {
		return false
	}
	current := entry.Destination
	hasNoProgress := entry.Written == 0 || current.Health.Penalty > 0
	return hasNoProgress || (current.IsUnderperforming() && task.shareReleaseCount < maxShareReleases)
}

// releaseOriginShares cancels the stragglers that could otherwise keep the very share of
// origin_budget for which their replacements wait.
func (v *reviewer) releaseOriginShares(task *task, c *replicaSummary) {
	for _, worker := range c.stragglers {
		entry := v.fleet.FindDownload(task.version, worker)
		if !v.tasks.canReleaseOriginShare(task, entry) {
			continue
		}
		if entry.Written > 0 {
			task.shareReleaseCount++
		}
		v.tasks.emit(task, placement.OpCancel, worker, priority.None)
		c.stragglers = removeWorker(c.stragglers, worker)
	}
}
