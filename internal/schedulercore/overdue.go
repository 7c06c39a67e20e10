package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/state"
)

const (
	// A worker is not overdue until its report is jitterFactor times its jitter late.
	// Otherwise a poor link would cause needless copies without end.
	jitterFactor = 3
	// The jitter decays by a factor of e in jitterDecayReports reports.
	jitterDecayReports = 256
)

// recordArrival takes a report that shows the worker to be alive.
func (l *leader) recordArrival(tracker *workerTracker, source *batchSource, now time.Duration) {
	tracker.jitter -= tracker.jitter / jitterDecayReports
	// Neither an outage nor a change of scheduler is jitter.
	if interval := now - tracker.heardAt; source == tracker.source && interval < l.settings.SilenceTimeout() {
		tracker.jitter = max(tracker.jitter, interval-l.settings.HeartbeatInterval)
	}
	tracker.heardAt, tracker.source = now, source
	l.setOverdue(tracker, false)
}

// markOverdueWorkers tells the planner of each worker that has missed a report. This
// is no verdict: it is not committed, and affects neither routing nor the watermark.
func (l *leader) markOverdueWorkers(now time.Duration) {
	if now < l.graceUntil {
		return
	}
	for element := l.workers.byLiveness[state.Alive].Front(); element != nil; element = element.Next() {
		tracker := element.Value.(*workerTracker)
		if now-tracker.heardAt < l.settings.OverdueTimeout() {
			return
		}
		dueAt := tracker.heardAt + l.settings.HeartbeatInterval
		if tracker.isOverdue || now-dueAt < jitterFactor*tracker.jitter {
			continue
		}
		// Unless its scheduler has forwarded another worker's report since this one
		// was due, the fault may be the scheduler's.
		if source := tracker.source; source != nil && source.workerReportAt > dueAt+getBatchDelay(l.settings) && now >= source.caughtUpAt {
			l.setOverdue(tracker, true)
			l.requestCycle(now)
		}
	}
}

func (l *leader) setOverdue(tracker *workerTracker, isOverdue bool) {
	if tracker.isOverdue != isOverdue {
		tracker.isOverdue = isOverdue
		l.planner.ObserveOverdue(tracker.worker, isOverdue)
	}
}
