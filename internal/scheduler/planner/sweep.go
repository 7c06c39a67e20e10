package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// Above longSweepLength, workers are queued instead of their versions, and settledChecksPerReview
// settled versions count as one review.
const (
	longSweepLength        = 1 << 16
	settledChecksPerReview = 8
)

// sweepQueue holds versions that may need a review. Those of lost and of suspect
// workers come first, because a restart of many workers queues millions that need nothing.
type sweepQueue struct {
	lost, suspect, other []placement.Version
	// uncounted holds those that may have fallen below their floor, until countEndangeredVersions.
	uncounted []placement.Version
	// deferredWorkers follow other, each once. deferredCounts has their numbers of versions, which deferredTotal sums.
	deferredWorkers []placement.Worker
	deferredCounts  map[placement.Worker]int
	deferredTotal   int
}

func (q *sweepQueue) addVersions(versions ...placement.Version) {
	q.other = append(q.other, versions...)
}

func (q *sweepQueue) addWorker(worker placement.Worker) {
	if fleet.IsLost(worker) || worker.Liveness() == placement.Suspect {
		q.uncounted = slices.AppendSeq(q.uncounted, worker.Versions())
	}
	switch {
	case fleet.IsLost(worker):
		q.lost = slices.AppendSeq(q.lost, worker.Versions())
	case worker.Liveness() == placement.Suspect:
		q.suspect = slices.AppendSeq(q.suspect, worker.Versions())
	case len(q.other)+q.deferredTotal < longSweepLength:
		q.other = slices.AppendSeq(q.other, worker.Versions())
	case q.deferredCounts[worker] == 0 && worker.VersionCount() > 0:
		if q.deferredCounts == nil {
			q.deferredCounts = map[placement.Worker]int{}
		}
		q.deferredWorkers, q.deferredCounts[worker] = append(q.deferredWorkers, worker), worker.VersionCount()
		q.deferredTotal += worker.VersionCount()
	}
}

func (q *sweepQueue) getLength() int {
	return len(q.lost) + len(q.suspect) + len(q.other) + q.deferredTotal
}

// popVersion returns zero if the queue is empty.
func (q *sweepQueue) popVersion() (version placement.Version) {
	for ; len(q.other) == 0 && len(q.deferredWorkers) > 0; q.deferredWorkers = q.deferredWorkers[1:] {
		worker := q.deferredWorkers[0]
		q.other, q.deferredTotal = slices.Collect(worker.Versions()), q.deferredTotal-q.deferredCounts[worker]
		delete(q.deferredCounts, worker)
	}
	for _, queue := range [...]*[]placement.Version{&q.lost, &q.suspect, &q.other} {
		if versions := *queue; len(versions) > 0 {
			version, versions[0], *queue = versions[0], placement.Version{}, versions[1:]
			break
		}
	}
	return version
}

// countEndangeredVersions runs ahead of the reviews, which take much longer, so that the status is soon complete.
func (t *taskTable) countEndangeredVersions() {
	const maxCountsPerStep = 16 * maxReviewsPerStep
	count := min(len(t.sweep.uncounted), maxCountsPerStep)
	for _, version := range t.sweep.uncounted[:count] {
		// The task of any other version would need a review to end.
		if version.Phase() == catalog.Visible && CountServingReplicas(version) < version.Floor() {
			t.updateAvailability(t.getTask(version))
		}
	}
	if t.sweep.uncounted = t.sweep.uncounted[count:]; len(t.sweep.uncounted) == 0 {
		t.sweep.uncounted = nil
	}
}
