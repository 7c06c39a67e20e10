package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// sweepQueue holds versions that may need a review. Those of lost and of suspect
// workers come first, because a restart of many workers queues millions that need nothing.
type sweepQueue struct{ lost, suspect, other []placement.Version }

func (q *sweepQueue) addVersions(versions ...placement.Version) {
	q.other = append(q.other, versions...)
}

func (q *sweepQueue) addWorker(worker placement.Worker) {
	switch {
	case isLost(worker):
		q.lost = slices.AppendSeq(q.lost, worker.Versions())
	case worker.Liveness() == placement.Suspect:
		q.suspect = slices.AppendSeq(q.suspect, worker.Versions())
	default:
		q.other = slices.AppendSeq(q.other, worker.Versions())
	}
}

func (q *sweepQueue) getLength() int { return len(q.lost) + len(q.suspect) + len(q.other) }

// popVersion returns zero if the queue is empty.
func (q *sweepQueue) popVersion() (version placement.Version) {
	for _, queue := range [...]*[]placement.Version{&q.lost, &q.suspect, &q.other} {
		if versions := *queue; len(versions) > 0 {
			version, versions[0], *queue = versions[0], placement.Version{}, versions[1:]
			break
		}
	}
	return version
}
