package fleet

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
	// MaxSlowDoublings limits how long a worker that stays slow goes untried.
	MaxSlowDoublings = 6
	// MaxBlamedWorkers is the number of refusals of one object after which the cause is hardly the workers',
	// and the object must not run through the fleet giving each a penalty.
	MaxBlamedWorkers = 12
)

// throughput estimates a worker's download rate from the totals in its reports.
type throughput struct {
	// The totals at the start of the current sample.
	session       uint64
	receivedBytes int64
	busyTime      time.Duration
	// isDistorted means that the sample says nothing about the worker's link.
	isDistorted bool

	// Rate is that of the last sample, in bytes per second.
	Rate       float64
	IsMeasured bool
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

// ObserveReport takes an accepted report of the worker's current incarnation.
func (f *Fleet) ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag Lag) {
	now := f.Now
	current := f.GetNode(worker)
	if !current.IsHeard {
		f.restoreCompletionTime(current)
	}
	if !current.IsHeard || current.IsLagging != lag.IsLagging {
		current.IsHeard, current.IsLagging = true, lag.IsLagging
		f.markStale(current)
		f.reviewDownloads(current)
	}
	if current.HasDeferredAdoption && !current.IsLagging {
		current.HasDeferredAdoption = false
		f.listener.SweepWorker(worker)
	}
	// A report shows no delay while there are no commits, so the highest is kept for a while.
	delay := max(lag.Delay-f.Settings.Cycle, 0)
	if delay >= current.delay || now >= current.delayUntil {
		if delay != current.delay {
			f.markStale(current)
		}
		current.delay, current.delayUntil = delay, now+2*f.Settings.SilenceTimeout()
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
			entry.hasFailed, entry.LastError = true, truncate(failure.GetMessage())
			f.listener.ObserveFailure(entry, failure.GetKind())
		}
	}
	f.sampleThroughput(current, report)
	if len(current.Downloads) > 0 {
		f.updateFinishTimes(current)
	}
	if len(current.Downloads)+len(current.Uploads) > 0 {
		f.updateBacklog(current)
	}
}

// findReported returns nil if the report predates the download's assignment.
func (f *Fleet) findReported(current *Node, versionID uint64, report *pb.WorkerReport) *Download {
	entry := current.FindDownload(f.State.Version(versionID))
	if entry == nil {
		return nil
	}
	replica := entry.Version.FindReplica(current.Worker)
	if replica.IsZero() || report.GetApplied() < replica.Since() {
		return nil
	}
	return entry
}

func (f *Fleet) observeProgress(entry *Download, progress *pb.DownloadProgress) {
	size, written := entry.Version.Size(), progress.GetReceived()
	entry.LastError = truncate(progress.GetError())
	// A worker of an earlier release names no source.
	if source := progress.GetSource(); source != pb.TransferSource_TRANSFER_SOURCE_UNSPECIFIED {
		wasLocal := entry.IsLocal
		entry.IsLocal = source == pb.TransferSource_TRANSFER_SOURCE_PATCH || source == pb.TransferSource_TRANSFER_SOURCE_LOCAL
		entry.TransferSize = size
		if entry.IsLocal {
			entry.TransferSize, written = min(max(progress.GetTransferSize(), 0), size), progress.GetWritten()
		}
		entry.ReadsPeer = source == pb.TransferSource_TRANSFER_SOURCE_PEER
		if !entry.ReadsPeer {
			f.setSource(entry, nil)
		}
		if entry.IsLocal != wasLocal {
			slices.SortStableFunc(entry.Destination.Downloads, compareDownloads)
		}
	}
	if written = min(max(written, 0), size); written > entry.Written {
		entry.ProgressedAt = f.Now
	}
	entry.Written = written
	if !entry.IsLocal || entry.Written == 0 {
		return
	}
	if entry.buildStartedAt == 0 {
		entry.buildStartedAt, entry.firstWritten = f.Now, entry.Written
	}
	if entry.Written < size {
		// Reported progress can be a cycle old, which would make a short sample look slow.
		entry.BuildSeconds = max(f.Now-entry.buildStartedAt-f.Settings.Cycle/2, 0).Seconds() * float64(size) / float64(cmp.Or(max(entry.Written-entry.firstWritten, 0), entry.Written))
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

func (f *Fleet) sampleThroughput(current *Node, report *pb.WorkerReport) {
	estimate := &current.Throughput
	if estimate.isSlow && f.Now >= estimate.slowUntil && !current.hasOriginDownload() {
		estimate.isSlow = false
		f.markStale(current)
	}
	// The budget releases bytes once a cycle, so a sample spans several cycles.
	window := max(2*f.Settings.HeartbeatInterval, 5*f.Settings.Cycle)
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
	estimate.Rate, estimate.IsMeasured = max(float64(received)/elapsed.Seconds(), 0), true
	if isDistorted {
		return
	}
	// Small chunks are bound by latency. A low rate means nothing unless some
	// download has outlasted the sample.
	isSlow := estimate.Rate < current.Worker.Spec().GetDownloadBudget()*slowShare && len(current.Downloads) > 0 && f.Now-current.Downloads[0].AssignedAt >= window
	if isSlow {
		if !estimate.isSlow {
			estimate.slowCount++
		}
		estimate.slowUntil = f.Now + f.Settings.SilenceTimeout()<<min(estimate.slowCount, MaxSlowDoublings)
	} else {
		estimate.slowCount = 0
	}
	if isSlow || estimate.isSlow {
		estimate.isSlow = isSlow
		f.markStale(current)
	}
}

// isLimitedByOwnLink is false while a low rate can have another cause: a local build, a busy peer, or an upload.
func (n *Node) isLimitedByOwnLink() bool {
	if len(n.Uploads) > 0 {
		return false
	}
	return len(n.Downloads) == 0 || (!n.Downloads[0].IsLocal && !n.Downloads[0].isJoin && n.Downloads[0].Source == nil)
}

// isStalled reports whether the worker's last sample showed next to no progress.
func (n *Node) isStalled() bool {
	return n.Throughput.isSlow && n.Throughput.Rate < n.Worker.Spec().GetDownloadBudget()*stalledShare
}

// SetOverdue takes each change of whether the worker's report is overdue.
func (f *Fleet) SetOverdue(worker placement.Worker, isOverdue bool) {
	current := f.GetNode(worker)
	if isOverdue {
		f.Overdue[worker] = true
	} else {
		delete(f.Overdue, worker)
	}
	f.markStale(current)
	f.reviewDownloads(current)
}

// IsReporting reports whether the worker is neither overdue, suspect nor dead.
func (f *Fleet) IsReporting(worker placement.Worker) bool {
	return worker.Liveness() == placement.Alive && !f.Overdue[worker]
}
