package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// An overdue worker has missed a report, and may not yet be suspect. The planner then
// does only what is urgent and can be undone: it starts the first copy of a version
// that has none on a reporting worker, and duplicates the worker's urgent downloads.

// maxOverdueChecksPerStep limits the versions of overdue workers that one step examines.
const maxOverdueChecksPerStep = 4 * maxReviewsPerStep

// ObserveOverdue takes each change of whether the worker's report is overdue.
func (p *Planner) ObserveOverdue(worker placement.Worker, isOverdue bool) {
	current := p.fleet.getNode(worker)
	if isOverdue {
		p.fleet.overdue[worker] = true
	} else {
		delete(p.fleet.overdue, worker)
	}
	p.fleet.markStale(current)
	p.reviewDownloads(current)
	p.overdueChanges = append(p.overdueChanges, worker)
}

// isReporting reports whether the worker is neither overdue, suspect nor dead.
func (f *fleet) isReporting(worker placement.Worker) bool {
	return worker.Liveness() == placement.Alive && !f.overdue[worker]
}

// markOverdueVersions marks the versions whose review can depend on overdueChanges.
// The sweep would take several steps to find them.
func (p *Planner) markOverdueVersions() {
	isReporting := func(replica placement.Replica) bool { return p.fleet.isReporting(replica.Worker()) }
	for checkCount := 0; checkCount < maxOverdueChecksPerStep && len(p.overdueChanges) > 0; p.overdueChanges = p.overdueChanges[1:] {
		worker := p.overdueChanges[0]
		if worker.Liveness() != placement.Alive {
			// The commit that changes its liveness sweeps its versions.
			continue
		}
		checkCount += worker.VersionCount()
		for version := range worker.Versions() {
			if p.tasks[version] != nil || version.IsLive() && (!isSettled(version) || !version.HasReplica(isReporting)) {
				p.markDirty(p.getTask(version))
			}
		}
	}
}
