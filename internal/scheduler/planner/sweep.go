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

// sweepList holds versions, and behind them workers that stand for all of theirs. Listing the millions of versions
// of a third of the fleet at once would stop the leader for seconds.
type sweepList struct {
	versions []placement.Version
	// workers has each once. versionCounts has their numbers of versions, which deferredCount sums.
	workers       []placement.Worker
	versionCounts map[placement.Worker]int
	deferredCount int
}

func (l *sweepList) getLength() int { return len(l.versions) + l.deferredCount }

func (l *sweepList) addWorker(worker placement.Worker) {
	switch {
	case l.getLength() < longSweepLength:
		l.versions = slices.AppendSeq(l.versions, worker.Versions())
	case l.versionCounts[worker] == 0 && worker.VersionCount() > 0:
		if l.versionCounts == nil {
			l.versionCounts = map[placement.Worker]int{}
		}
		l.workers, l.versionCounts[worker] = append(l.workers, worker), worker.VersionCount()
		l.deferredCount += worker.VersionCount()
	}
}

func (l *sweepList) removeWorker(worker placement.Worker) {
	l.deferredCount -= l.versionCounts[worker]
	delete(l.versionCounts, worker)
}

// popVersion returns zero if the list is empty.
func (l *sweepList) popVersion() (version placement.Version) {
	for ; len(l.versions) == 0 && len(l.workers) > 0; l.workers = l.workers[1:] {
		if worker := l.workers[0]; l.versionCounts[worker] > 0 {
			l.versions = slices.AppendSeq(make([]placement.Version, 0, worker.VersionCount()), worker.Versions())
			l.removeWorker(worker)
		}
	}
	if len(l.versions) > 0 {
		version, l.versions[0], l.versions = l.versions[0], placement.Version{}, l.versions[1:]
	}
	return version
}

// sweepQueue holds versions that may need a review. Those of lost and of suspect
// workers come first, because a restart of many workers queues millions that need nothing.
type sweepQueue struct {
	lost, suspect, other sweepList
	// endangered precedes them in a long sweep. It repeats those that have at most one serving replica.
	endangered sweepList
	// uncounted holds those that may have fallen below their floor, until countEndangeredVersions.
	uncounted sweepList
}

func (q *sweepQueue) addVersions(versions ...placement.Version) {
	q.other.versions = append(q.other.versions, versions...)
}

func (q *sweepQueue) addWorker(worker placement.Worker) {
	if !worker.IsEligible() {
		q.uncounted.addWorker(worker)
	}
	switch {
	case fleet.IsLost(worker):
		q.suspect.removeWorker(worker)
		q.lost.addWorker(worker)
	case worker.Liveness() == placement.Suspect:
		q.suspect.addWorker(worker)
	default:
		q.other.addWorker(worker)
	}
}

func (q *sweepQueue) getLength() int {
	return q.endangered.getLength() + q.lost.getLength() + q.suspect.getLength() + q.other.getLength()
}

// popVersion returns zero if the queue is empty.
func (q *sweepQueue) popVersion() (version placement.Version) {
	for _, list := range [...]*sweepList{&q.endangered, &q.lost, &q.suspect, &q.other} {
		if version = list.popVersion(); !version.IsZero() {
			break
		}
	}
	return version
}

// countEndangeredVersions runs ahead of the reviews, which take much longer, so that the status is soon complete,
// and a last copy does not wait for a long sweep.
func (t *taskTable) countEndangeredVersions() {
	const maxCountsPerStep = 16 * maxReviewsPerStep
	isSweepLong := t.sweep.getLength() > maxReviewsPerStep
	for range maxCountsPerStep {
		version := t.sweep.uncounted.popVersion()
		if version.IsZero() {
			return
		}
		// The task of any other version would need a review to end.
		if count := CountServingReplicas(version); version.Phase() == catalog.Visible && count < version.Floor() {
			task := t.getTask(version)
			t.updateAvailability(task)
			if count < 2 && isSweepLong {
				t.sweep.endangered.versions = append(t.sweep.endangered.versions, version)
			}
		}
	}
}
