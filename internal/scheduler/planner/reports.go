package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// slowShare is the share of its budget below which a worker counts as slow.
	slowShare = 0.7
	// stalledShare is the share below which it counts as making no progress.
	stalledShare = 0.02
	// maxSlowDoublings limits how long a worker that stays slow goes untried.
	maxSlowDoublings = 6
)

// throughput estimates a worker's download rate from the totals in its reports.
type throughput struct {
	// The totals at the start of the current sample.
	session       uint64
	receivedBytes int64
	busyTime      time.Duration

	// rate is that of the last sample, in bytes per second.
	rate float64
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
func (p *Planner) ObserveReport(worker *state.Worker, report *pb.WorkerReport, lag Lag, now time.Duration) {
	p.now = now
	current := p.fleet.getNode(worker)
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
	if lag.Delay >= current.delay || now >= current.delayUntil {
		current.delay, current.delayUntil = lag.Delay, now+2*p.settings.SilenceTimeout()
	}
	if current.excludedUntil != 0 && now >= current.excludedUntil {
		current.excludedUntil = 0
		p.fleet.markStale(current)
	}
	if len(report.GetProgress())+len(report.GetFailures()) > 0 {
		p.observeDownloads(current, report)
	}
	p.sampleThroughput(current, report)
}

func (p *Planner) observeDownloads(current *node, report *pb.WorkerReport) {
	p.fleet.markStale(current)
	findReported := func(id uint64) *download {
		for i := range current.downloads {
			if entry := &current.downloads[i]; entry.version.ID == id {
				if replica := entry.version.FindReplica(current.worker); replica != nil && report.GetApplied() >= replica.Since {
					return entry
				}
			}
		}
		return nil
	}
	for _, progress := range report.GetProgress() {
		if entry := findReported(progress.GetVersion()); entry != nil {
			entry.received, entry.lastError = min(max(progress.GetReceived(), 0), entry.version.Size), truncate(progress.GetError())
		}
	}
	for _, failure := range report.GetFailures() {
		entry := findReported(failure.GetVersion())
		if entry == nil || entry.hasFailed {
			continue
		}
		entry.hasFailed, entry.lastError = true, truncate(failure.GetMessage())
		task := p.getTask(entry.version)
		if failure.GetKind() == pb.FailureKind_FAILURE_KIND_OBJECT {
			task.failedOn, task.failureMessage = append(task.failedOn, current.worker), entry.lastError
		} else {
			current.excludedUntil = p.now + p.settings.RepairDelay
		}
		p.markDirty(task)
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

func (p *Planner) sampleThroughput(current *node, report *pb.WorkerReport) {
	estimate := &current.throughput
	if estimate.isSlow && p.now >= estimate.slowUntil && len(current.downloads) == 0 {
		estimate.isSlow = false
		p.fleet.markStale(current)
	}
	// The budget releases bytes once a cycle, so a sample spans several cycles.
	window := max(2*p.settings.HeartbeatInterval, 5*p.settings.Cycle)
	busyTime := time.Duration(report.GetBusyNanoseconds())
	elapsed, received := busyTime-estimate.busyTime, report.GetReceivedBytes()-estimate.receivedBytes
	isSameSession := estimate.session == report.GetSession()
	if isSameSession && elapsed < window {
		return
	}
	estimate.session, estimate.busyTime, estimate.receivedBytes = report.GetSession(), busyTime, report.GetReceivedBytes()
	if !isSameSession {
		return
	}
	budget := current.worker.Spec.GetDownloadBudget()
	estimate.rate = max(float64(received)/elapsed.Seconds(), budget*stalledShare/2)
	// Small chunks are bound by latency. A low rate means nothing unless some
	// download has outlasted the sample.
	isSlow := estimate.rate < budget*slowShare && len(current.downloads) > 0 && p.now-current.downloads[0].assignedAt >= window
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
		p.reviewDownloads(current)
	}
}

// isTooSlow reports whether a new download elsewhere would finish much sooner.
func (p *Planner) isTooSlow(current *node, entry *download) bool {
	if !current.throughput.isSlow {
		return false
	}
	isStalled := current.throughput.rate < current.worker.Spec.GetDownloadBudget()*stalledShare
	if nodeprotocol.Precedes(repair, entry.reason) || isStalled {
		return isStalled
	}
	return current.getBacklog(entry.reason) > 2*p.fleet.getTransferTime(entry.version.Size)+p.settings.SilenceTimeout().Seconds()
}
