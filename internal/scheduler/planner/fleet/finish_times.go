package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// comparisonTransfers is the interval, in mean transfers, at which a download that is on
// time is compared too, because other workers join or become idle.
const comparisonTransfers = 2

// IsAbandoned reports whether the download is cancelled without waiting for a replacement.
func (f *Fleet) IsAbandoned(entry *Download) bool {
	worker := entry.Destination.Worker
	canDelayDrain := priority.IsUrgent(entry.Reason) && !f.HasStallTimedOut(entry)
	return entry.Destination.IsLost() || entry.hasFailed || (worker.IsDraining() && !canDelayDrain && !f.dependsOnContentHolders(entry.Version))
}

// IsStraggling reports whether the download needs a replacement, because it is late or its worker is unresponsive.
func (f *Fleet) IsStraggling(entry *Download) bool {
	current := entry.Destination
	switch {
	case entry.IsStraggler || current.Worker.Liveness() != placement.Alive || current.Health.DiskError != "":
		return true
	case f.Overdue[current.Worker]:
		return priority.IsUrgent(entry.Reason)
	}
	// A lagging worker that has begun the download needs no further assignment.
	return current.IsLagging && entry.Written == 0
}

// updateFinishTimes estimates the end of each of the worker's downloads after a report.
func (f *Fleet) updateFinishTimes(current *Node) {
	f.updateOverrun(current)
	finishAt := f.Now.Seconds() + current.Health.OverrunSeconds
	for _, entry := range current.Downloads {
		finishAt += entry.GetRemainingSeconds(&f.Model)
		entry.FinishAt = finishAt
		f.updateStall(entry)
		if f.NeedsComparison(entry) {
			f.listener.MarkVersion(entry.Version)
		}
	}
}

// updateOverrun does not depend on the progress that the worker claims. Between two
// completions it can have worked on the first download of each priority. The longer
// it exceeds that time, the longer it is expected to take still.
func (f *Fleet) updateOverrun(current *Node) {
	allowedSeconds := f.GetTolerance() + current.delay.Seconds()
	for index, entry := range current.Downloads {
		if index == 0 || comparePriorities(current.Downloads[index-1], entry) != 0 {
			allowedSeconds += entry.getAllowedDuration(&f.Model)
		}
	}
	h := &current.Health
	if f.Settings.PauseDownloads && current.Downloads[0].LastError != "" {
		// A worker that has restarted during the pause does not resume its downloads.
		h.completedAt = f.Now
	}
	elapsed := f.Now - h.completedAt
	h.OverrunSeconds = max(elapsed.Seconds()-allowedSeconds, 0)
	isStalled := current.isStalled() || h.OverrunSeconds > allowedSeconds
	if isStalled && h.Penalty == 0 && elapsed > f.Settings.SilenceTimeout() {
		first := current.Downloads[0]
		f.RecordFailure(current, cmp.Or(first.LastError, fmt.Sprintf("nothing was completed in %s", elapsed.Round(time.Second))), first.IsFromOrigin())
	}
}

// restoreCompletionTime dates the queue that a worker has at its first report to this
// leader by committed time, so that frequent failovers do not hide an overrun.
func (f *Fleet) restoreCompletionTime(current *Node) {
	if len(current.Downloads) == 0 {
		return
	}
	worker, first := current.Worker, current.Downloads[0]
	// This spares the scan below for the workers of a mass repair, whose first download is recent.
	if replica := first.Version.FindReplica(worker); !replica.IsZero() && f.State.GetCommitAge(replica.Since()) < ConvertSeconds(first.getDuration(&f.Model))+f.Settings.SilenceTimeout() {
		return
	}
	since := f.State.Number()
	for _, entry := range current.Downloads {
		if replica := entry.Version.FindReplica(worker); !replica.IsZero() {
			since = min(since, replica.Since())
		}
	}
	// No copy was completed after the last transition of its record.
	for version := range worker.Versions() {
		if replica := version.FindReplica(worker); replica.State() == placement.Confirmed || replica.State() == placement.Listed {
			since = max(since, replica.Since())
		}
	}
	current.Health.completedAt = f.Now - f.State.GetCommitAge(max(since, worker.Incarnation()))
}

// NeedsComparison reports whether the download is late, or was last compared long ago.
func (f *Fleet) NeedsComparison(entry *Download) bool {
	isLate := entry.FinishAt > entry.DueAt+f.GetTolerance()
	isOutdated := (f.Now - entry.ComparedAt).Seconds() > comparisonTransfers*f.Model.TransferSeconds
	return !entry.IsStraggler && (isLate || isOutdated)
}

// IsUnderperforming reports whether the worker is late by itself, and not by its queue.
func (n *Node) IsUnderperforming() bool { return n.Throughput.isSlow || n.Health.getPenalty() > 0 }

// GetCommonOverrun returns the median overrun of the workers that have a download, or have just
// completed one. It is positive if most are late, as on a shared disk or with a slow origin.
// An unfinished download counts up to stallLimit, so workers that hang together are replaced too.
func (f *Fleet) GetCommonOverrun(stallLimit time.Duration) float64 {
	if cached, found := f.commonOverruns[stallLimit]; found {
		return cached
	}
	timeout := f.Settings.SilenceTimeout()
	var overruns []float64
	for _, current := range f.Nodes {
		h := &current.Health
		overrun := min(h.OverrunSeconds, stallLimit.Seconds())
		if h.succeededAt != 0 && f.Now-h.succeededAt < timeout {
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

// CanFinishFirst reports whether a straggler may still complete before its replacement.
func (f *Fleet) CanFinishFirst(entry *Download) bool {
	worker := entry.Destination.Worker
	return worker.Liveness() == placement.Alive && (entry.Written > 0 || entry.IsLocal || f.Overdue[worker])
}
