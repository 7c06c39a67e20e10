package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/state"
)

const (
	// A worker is not overdue until its report is jitterFactor times its jitter late.
	// Otherwise a poor link would cause needless copies without end.
	jitterFactor = 3
	// One report raises the jitter by at most one step, so that a single short outage
	// does not delay the detection of the next.
	jitterStepsPerHeartbeat = 8
	// The jitter decays by a factor of e in jitterDecayReports reports.
	jitterDecayReports = 256
	// widespreadShare is the share of overdue workers that shows a fault on their side.
	widespreadShare = 0.1
)

// recordArrival takes a report that shows the worker to be alive.
func (l *leader) recordArrival(tracker *workerTracker, source *batchSource, now time.Duration) {
	tracker.jitter -= tracker.jitter / jitterDecayReports
	// Neither an outage nor a change of scheduler is jitter.
	if interval := now - tracker.heardAt; source == tracker.source && interval < l.settings.SilenceTimeout() {
		excess := interval - l.settings.HeartbeatInterval - tracker.jitter
		tracker.jitter += min(max(excess, 0), l.settings.HeartbeatInterval/jitterStepsPerHeartbeat)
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
	alive, overdueCount := &l.workers.byLiveness[state.Alive], 0
	var candidates []*workerTracker
	for element := alive.Front(); element != nil; element = element.Next() {
		tracker := element.Value.(*workerTracker)
		silence := now - tracker.heardAt
		if silence < l.settings.OverdueTimeout() {
			break
		}
		if tracker.isOverdue {
			overdueCount++
		} else if tracker.source != nil && now >= tracker.source.caughtUpAt && silence >= l.settings.HeartbeatInterval+jitterFactor*tracker.jitter {
			candidates = append(candidates, tracker)
		}
	}
	for _, tracker := range candidates {
		// The fault may be its scheduler's, unless that has forwarded another worker's report
		// since this one was due. Once many workers are overdue, any batch suffices.
		evidenceAt := tracker.source.workerReportAt
		if float64(overdueCount) >= widespreadShare*float64(alive.Len()) {
			evidenceAt = tracker.source.receivedAt
		}
		if evidenceAt > tracker.heardAt+l.settings.HeartbeatInterval+getBatchDelay(l.settings) {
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
