package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// An overdue worker has missed a report, and may not yet be suspect. The planner then
// does only what is urgent and can be undone: it starts the first copy of a version
// that has none on a reporting worker, and duplicates the worker's urgent downloads.

// maxOverdueChecksPerStep limits the versions of overdue workers that one step examines.
const maxOverdueChecksPerStep = 4 * maxReviewsPerStep

// markOverdueVersions marks the versions whose review can depend on overdueChanges.
// The sweep would take several steps to find them.
func (t *taskTable) markOverdueVersions() {
	isReporting := func(replica placement.Replica) bool { return t.fleet.IsReporting(replica.Worker()) }
	for checkCount := 0; checkCount < maxOverdueChecksPerStep && len(t.overdueChanges) > 0; t.overdueChanges = t.overdueChanges[1:] {
		worker := t.overdueChanges[0]
		if worker.Liveness() != placement.Alive {
			// The commit that changes its liveness sweeps its versions.
			continue
		}
		checkCount += worker.VersionCount()
		for version := range worker.Versions() {
			if t.byVersion[version] != nil || version.IsLive() && (!isSettled(version) || !version.HasReplica(isReporting)) {
				t.MarkVersion(version)
			}
		}
	}
}

// isBulkAddition reports whether the task's version is a pending chunk of a bulk change. That is not
// urgent, so an overdue holder delays its publication, and is replaced only once it is suspect.
func isBulkAddition(task *task) bool {
	return task.change != nil && task.change.change.IsBulk() && !task.version.IsPart()
}
