package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// isAbandoned reports whether the download is cancelled without waiting for a replacement.
func (f *fleet) isAbandoned(entry *download) bool {
	worker := entry.destination.worker
	canDelayDrain := isUrgent(entry.reason) && !f.hasStallTimedOut(entry)
	return entry.destination.isLost() || entry.hasFailed || (worker.IsDraining() && !canDelayDrain && !f.dependsOnContentHolders(entry.version))
}

func (f *fleet) isStraggling(entry *download) bool {
	current := entry.destination
	switch {
	case entry.isStraggler || current.worker.Liveness() != placement.Alive || current.health.diskError != "":
		return true
	case f.overdue[current.worker]:
		return isUrgent(entry.reason)
	}
	// A lagging worker that has begun the download needs no further assignment.
	return current.isLagging && entry.written == 0
}

// updateFinishTimes estimates the end of each of the worker's downloads after a report.
func (f *fleet) updateFinishTimes(current *node) {
	f.updateOverrun(current)
	finishAt := f.now.Seconds() + current.health.overrunSeconds
	for _, entry := range current.downloads {
		finishAt += entry.getRemainingSeconds(&f.model)
		entry.finishAt = finishAt
		f.updateStall(entry)
		if f.needsComparison(entry) {
			f.listener.markVersion(entry.version)
		}
	}
}

// updateOverrun does not depend on the progress that the worker claims. Between two
// completions it can have worked on the first download of each priority. The longer
// it exceeds that time, the longer it is expected to take still.
func (f *fleet) updateOverrun(current *node) {
	allowedSeconds := f.getTolerance() + current.delay.Seconds()
	for index, entry := range current.downloads {
		if index == 0 || comparePriorities(current.downloads[index-1], entry) != 0 {
			allowedSeconds += entry.getDuration(&f.model)
		}
	}
	h := &current.health
	if f.settings.PauseDownloads && current.downloads[0].lastError != "" {
		// A worker that has restarted during the pause does not resume its downloads.
		h.completedAt = f.now
	}
	elapsed := f.now - h.completedAt
	h.overrunSeconds = max(elapsed.Seconds()-allowedSeconds, 0)
	isStalled := current.isStalled() || h.overrunSeconds > allowedSeconds
	if isStalled && h.penalty == 0 && elapsed > f.settings.SilenceTimeout() {
		first := current.downloads[0]
		f.recordFailure(current, cmp.Or(first.lastError, fmt.Sprintf("nothing was completed in %s", elapsed.Round(time.Second))), first.isFromOrigin())
	}
}

// restoreCompletionTime dates the queue that a worker has at its first report to this
// leader by committed time, so that frequent failovers do not hide an overrun.
func (f *fleet) restoreCompletionTime(current *node) {
	if len(current.downloads) == 0 {
		return
	}
	worker, first := current.worker, current.downloads[0]
	// This spares the scan below for the workers of a mass repair, whose first download is recent.
	if replica := first.version.FindReplica(worker); !replica.IsZero() && f.state.GetCommitAge(replica.Since()) < convertSeconds(first.getDuration(&f.model))+f.settings.SilenceTimeout() {
		return
	}
	since := f.state.Number()
	for _, entry := range current.downloads {
		if replica := entry.version.FindReplica(worker); !replica.IsZero() {
			since = min(since, replica.Since())
		}
	}
	// No copy was completed after the last transition of its record.
	for version := range worker.Versions() {
		if replica := version.FindReplica(worker); replica.State() == placement.Confirmed || replica.State() == placement.Listed {
			since = max(since, replica.Since())
		}
	}
	current.health.completedAt = f.now - f.state.GetCommitAge(max(since, worker.Incarnation()))
}

// needsComparison reports whether the download is late, or was last compared long ago.
func (f *fleet) needsComparison(entry *download) bool {
	tolerance := f.getTolerance()
	if entry.buildSeconds > 0 && isUrgent(entry.reason) {
		// A measured build does not depend on the transfers of the fleet.
		tolerance = f.model.slackSeconds
	}
	isLate := entry.finishAt > entry.dueAt+tolerance
	isOutdated := (f.now - entry.comparedAt).Seconds() > comparisonTransfers*f.model.transferSeconds
	return !entry.isStraggler && (isLate || isOutdated)
}

// isUnderperforming reports whether the worker is late by itself, and not by its queue.
func (n *node) isUnderperforming() bool { return n.throughput.isSlow || n.health.getPenalty() > 0 }

// getCommonOverrun returns the median overrun of the workers that have a download, or have just
// completed one. It is positive if most are late, as on a shared disk or with a slow origin.
// An unfinished download counts up to stallLimit, so workers that hang together are replaced too.
func (f *fleet) getCommonOverrun(stallLimit time.Duration) float64 {
	if cached, found := f.commonOverruns[stallLimit]; found {
		return cached
	}
	timeout := f.settings.SilenceTimeout()
	var overruns []float64
	for _, current := range f.nodes {
		h := &current.health
		overrun := min(h.overrunSeconds, stallLimit.Seconds())
		if h.succeededAt != 0 && f.now-h.succeededAt < timeout {
			overruns = append(overruns, max(overrun, h.lastOverrunSeconds))
		} else if overrun > 0 {
			overruns = append(overruns, overrun)
		}
	}
	f.commonOverruns[stallLimit] = 0
	if slices.Sort(overruns); len(overruns) > 1 {
		f.commonOverruns[stallLimit] = overruns[(len(overruns)-1)/2]
	}
	return f.commonOverruns[stallLimit]
}

func (f *fleet) canFinishFirst(entry *download) bool {
	worker := entry.destination.worker
	return worker.Liveness() == placement.Alive && (entry.written > 0 || entry.isLocal || f.overdue[worker])
}
