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

// ObserveReport takes an accepted report of the worker's current incarnation.
func (p *Planner) ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag Lag, now time.Duration) {
	p.now = now
	current := p.fleet.getNode(worker)
	if !current.isHeard {
		p.restoreCompletionTime(current)
	}
	if !current.isHeard || current.isLagging != lag.IsLagging {
		current.isHeard, current.isLagging = true, lag.IsLagging
		p.fleet.markStale(current)
		p.reviewDownloads(current)
	}
	if current.hasDeferredAdoption && !current.isLagging {
		current.hasDeferredAdoption = false
		p.sweep.addWorker(worker)
	}
	// A report shows no delay while there are no commits, so the highest is kept for a while.
	delay := max(lag.Delay-p.settings.Cycle, 0)
	if delay >= current.delay || now >= current.delayUntil {
		if delay != current.delay {
			p.fleet.markStale(current)
		}
		current.delay, current.delayUntil = delay, now+2*p.settings.SilenceTimeout()
	}
	current.observeBuildRate(report.GetBuildRate())
	p.updateHealth(current, truncate(report.GetDiskError()))
	for _, progress := range report.GetProgress() {
		if entry := p.findReported(current, progress.GetVersion(), report); entry != nil {
			p.observeProgress(entry, progress)
		}
	}
	for _, failure := range report.GetFailures() {
		if entry := p.findReported(current, failure.GetVersion(), report); entry != nil && !entry.hasFailed {
			p.observeFailure(entry, failure)
		}
	}
	p.sampleThroughput(current, report)
	if len(current.downloads) > 0 {
		p.updateFinishTimes(current)
	}
	if len(current.downloads)+len(current.uploads) > 0 {
		p.fleet.updateBacklog(current)
	}
}

// findReported returns nil if the report predates the download's assignment.
func (p *Planner) findReported(current *node, versionID uint64, report *pb.WorkerReport) *download {
	entry := current.findDownload(p.state.Version(versionID))
	if entry == nil {
		return nil
	}
	replica := entry.version.FindReplica(current.worker)
	if replica.IsZero() || report.GetApplied() < replica.Since() {
		return nil
	}
	return entry
}

func (p *Planner) observeProgress(entry *download, progress *pb.DownloadProgress) {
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
			p.setSource(entry, nil)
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
		entry.buildStartedAt, entry.firstWritten = p.now, entry.written
	}
	if entry.written < size {
		// Reported progress can be a cycle old, which would make a short sample look slow.
		entry.buildSeconds = max(p.now-entry.buildStartedAt-p.settings.Cycle/2, 0).Seconds() * float64(size) / float64(cmp.Or(max(entry.written-entry.firstWritten, 0), entry.written))
	}
}

func (p *Planner) observeFailure(entry *download, failure *pb.DownloadFailure) {
	current, task := entry.destination, p.getTask(entry.version)
	entry.hasFailed, entry.lastError = true, truncate(failure.GetMessage())
	task.failedOn = append(task.failedOn, current.worker)
	p.markDirty(task)
	failureCount := len(task.failedOn)
	if parent := p.findParentTask(entry.version); parent != nil {
		failureCount = p.recordPartFailure(parent)
	}
	if failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT {
		task.recordObjectFailure(current.worker, entry.lastError)
		return
	}
	if len(task.objectFailures) == 0 {
		task.failureMessage = entry.lastError
	}
	isAtOrigin := failure.GetKind() == pb.FailureKind_FAILURE_KIND_ACCESS
	if isAtOrigin && failureCount > maxBlamedWorkers {
		p.postponeTask(task, task.describeFailure(), p.settings.SilenceTimeout())
		return
	}
	p.recordFailure(current, entry.lastError, isAtOrigin)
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

func (p *Planner) sampleThroughput(current *node, report *pb.WorkerReport) {
	estimate := &current.throughput
	if estimate.isSlow && p.now >= estimate.slowUntil && !current.hasOriginDownload() {
		estimate.isSlow = false
		p.fleet.markStale(current)
	}
	// The budget releases bytes once a cycle, so a sample spans several cycles.
	window := max(2*p.settings.HeartbeatInterval, 5*p.settings.Cycle)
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
	isSlow := estimate.rate < current.worker.Spec().GetDownloadBudget()*slowShare && len(current.downloads) > 0 && p.now-current.downloads[0].assignedAt >= window
	if isSlow {
		if !estimate.isSlow {
			estimate.slowCount++
		}
		estimate.slowUntil = p.now + p.settings.SilenceTimeout()<<min(estimate.slowCount, maxSlowDoublings)
	} else {
		estimate.slowCount = 0
	}
	if isSlow || estimate.isSlow {
		estimate.isSlow = isSlow
		p.fleet.markStale(current)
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
