package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// slowShare is the share of its budget below which a worker counts as slow.
	slowShare = 0.7
	// stalledShare is the share below which it counts as making no progress.
	stalledShare = 0.02
	// maxSlowDoublings limits how long a worker that stays slow goes untried.
	maxSlowDoublings = 6
	// Once the origin has refused maxBlamedWorkers one object, the cause is hardly theirs,
	// and the object must not run through the fleet giving each a penalty.
	maxBlamedWorkers = 12
)

// throughput estimates a worker's download rate from the totals in its reports.
type throughput struct {
	// The totals at the start of the current sample.
	session       uint64
	receivedBytes int64
	busyTime      time.Duration
	// isDistorted means that the sample says nothing about the worker's link.
	isDistorted bool

	// rate is that of the last sample, in bytes per second.
	rate       float64
	isMeasured bool
	// isSlow holds until a fast sample or until slowUntil, whichever is first.
	isSlow    bool
	slowUntil time.Duration
	slowCount int
}

// Lag is how far a worker is behind the commits, at one report.
type Lag struct {
	// IsLagging is the protocol's verdict, which excludes the worker from downloads.
	IsLagging bool
	// Delay is a lower bound of the time that an assignment takes to reach the
	// worker. It adds to the expected finish time.
	Delay time.Duration
}

// observeReport takes an accepted report of the worker's current incarnation.
func (f *fleet) observeReport(worker placement.Worker, report *pb.WorkerReport, lag Lag) {
	now := f.now
	current := f.getNode(worker)
	if !current.isHeard {
		f.restoreCompletionTime(current)
	}
	if !current.isHeard || current.isLagging != lag.IsLagging {
		current.isHeard, current.isLagging = true, lag.IsLagging
		f.markStale(current)
		f.reviewDownloads(current)
	}
	if current.hasDeferredAdoption && !current.isLagging {
		current.hasDeferredAdoption = false
		f.listener.sweepWorker(worker)
	}
	// A report shows no delay while there are no commits, so the highest is kept for a while.
	delay := max(lag.Delay-f.settings.Cycle, 0)
	if delay >= current.delay || now >= current.delayUntil {
		if delay != current.delay {
			f.markStale(current)
		}
		current.delay, current.delayUntil = delay, now+2*f.settings.SilenceTimeout()
	}
	current.observeBuildRate(report.GetBuildRate())
	f.updateHealth(current, truncate(report.GetDiskError()))
	for _, progress := range report.GetProgress() {
		if entry := f.findReported(current, progress.GetVersion(), report); entry != nil {
			f.observeProgress(entry, progress)
		}
	}
	for _, failure := range report.GetFailures() {
		if entry := f.findReported(current, failure.GetVersion(), report); entry != nil && !entry.hasFailed {
			entry.hasFailed, entry.lastError = true, truncate(failure.GetMessage())
			f.listener.observeFailure(entry, failure.GetKind())
		}
	}
	f.sampleThroughput(current, report)
	if len(current.downloads) > 0 {
		f.updateFinishTimes(current)
	}
	if len(current.downloads)+len(current.uploads) > 0 {
		f.updateBacklog(current)
	}
}

// findReported returns nil if the report predates the download's assignment.
func (f *fleet) findReported(current *node, versionID uint64, report *pb.WorkerReport) *download {
	entry := current.findDownload(f.state.Version(versionID))
	if entry == nil {
		return nil
	}
	replica := entry.version.FindReplica(current.worker)
	if replica.IsZero() || report.GetApplied() < replica.Since() {
		return nil
	}
	return entry
}

func (f *fleet) observeProgress(entry *download, progress *pb.DownloadProgress) {
	size, written := entry.version.Size(), progress.GetReceived()
	entry.lastError = truncate(progress.GetError())
	// A worker of an earlier release names no source.
	if source := progress.GetSource(); source != pb.TransferSource_TRANSFER_SOURCE_UNSPECIFIED {
		wasLocal := entry.isLocal
		entry.isLocal = source == pb.TransferSource_TRANSFER_SOURCE_PATCH || source == pb.TransferSource_TRANSFER_SOURCE_LOCAL
		entry.transferSize = size
		if entry.isLocal {
			entry.transferSize, written = min(max(progress.GetTransferSize(), 0), size), progress.GetWritten()
		}
		entry.readsPeer = source == pb.TransferSource_TRANSFER_SOURCE_PEER
		if !entry.readsPeer {
			f.setSource(entry, nil)
		}
		if entry.isLocal != wasLocal {
			slices.SortStableFunc(entry.destination.downloads, compareDownloads)
		}
	}
	entry.written = min(max(written, 0), size)
	if !entry.isLocal || entry.written == 0 {
		return
	}
	if entry.buildStartedAt == 0 {
		entry.buildStartedAt, entry.firstWritten = f.now, entry.written
	}
	if entry.written < size {
		// Reported progress can be a cycle old, which would make a short sample look slow.
		entry.buildSeconds = max(f.now-entry.buildStartedAt-f.settings.Cycle/2, 0).Seconds() * float64(size) / float64(cmp.Or(max(entry.written-entry.firstWritten, 0), entry.written))
	}
}

// truncate bounds a worker's text, which can end up in the log.
func truncate(message string) string {
	const maxRunes = 400
	if len(message) <= maxRunes {
		return message
	}
	runes := []rune(message)
	return string(runes[:min(len(runes), maxRunes)])
}

func (f *fleet) sampleThroughput(current *node, report *pb.WorkerReport) {
	estimate := &current.throughput
	if estimate.isSlow && f.now >= estimate.slowUntil && !current.hasOriginDownload() {
		estimate.isSlow = false
		f.markStale(current)
	}
	// The budget releases bytes once a cycle, so a sample spans several cycles.
	window := max(2*f.settings.HeartbeatInterval, 5*f.settings.Cycle)
	busyTime := time.Duration(report.GetBusyNanoseconds())
	elapsed, received := busyTime-estimate.busyTime, report.GetReceivedBytes()-estimate.receivedBytes
	isSameSession := estimate.session == report.GetSession()
	estimate.isDistorted = estimate.isDistorted || !current.isLimitedByOwnLink()
	if isSameSession && elapsed < window {
		return
	}
	estimate.session, estimate.busyTime, estimate.receivedBytes = report.GetSession(), busyTime, report.GetReceivedBytes()
	isDistorted := estimate.isDistorted
	estimate.isDistorted = false
	if !isSameSession {
		return
	}
	estimate.rate, estimate.isMeasured = max(float64(received)/elapsed.Seconds(), 0), true
	if isDistorted {
		return
	}
	// Small chunks are bound by latency. A low rate means nothing unless some
	// download has outlasted the sample.
	isSlow := estimate.rate < current.worker.Spec().GetDownloadBudget()*slowShare && len(current.downloads) > 0 && f.now-current.downloads[0].assignedAt >= window
	if isSlow {
		if !estimate.isSlow {
			estimate.slowCount++
		}
		estimate.slowUntil = f.now + f.settings.SilenceTimeout()<<min(estimate.slowCount, maxSlowDoublings)
	} else {
		estimate.slowCount = 0
	}
	if isSlow || estimate.isSlow {
		estimate.isSlow = isSlow
		f.markStale(current)
	}
}

// isLimitedByOwnLink is false while a low rate can have another cause: a local build, a busy peer, or an upload.
func (n *node) isLimitedByOwnLink() bool {
	if len(n.uploads) > 0 {
		return false
	}
	return len(n.downloads) == 0 || (!n.downloads[0].isLocal && !n.downloads[0].isJoin && n.downloads[0].source == nil)
}

// isStalled reports whether the worker's last sample showed next to no progress.
func (n *node) isStalled() bool {
	return n.throughput.isSlow && n.throughput.rate < n.worker.Spec().GetDownloadBudget()*stalledShare
}

// setOverdue takes each change of whether the worker's report is overdue.
func (f *fleet) setOverdue(worker placement.Worker, isOverdue bool) {
	current := f.getNode(worker)
	if isOverdue {
		f.overdue[worker] = true
	} else {
		delete(f.overdue, worker)
	}
	f.markStale(current)
	f.reviewDownloads(current)
}

// isReporting reports whether the worker is neither overdue, suspect nor dead.
func (f *fleet) isReporting(worker placement.Worker) bool {
	return worker.Liveness() == placement.Alive && !f.overdue[worker]
}
