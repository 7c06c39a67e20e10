package schedulercore

import (
	"container/list"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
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
	interval := now - tracker.heardAt
	if source == tracker.source && interval < l.settings.SilenceTimeout() {
		excess := interval - l.settings.HeartbeatInterval - tracker.jitter
		tracker.jitter += min(max(excess, 0), l.settings.HeartbeatInterval/jitterStepsPerHeartbeat)
	}
	tracker.heardAt, tracker.source = now, source
	tracker.moveToQueue(&source.reporting)
	l.setOverdue(tracker, false)
}

// markOverdueWorkers tells the planner of each worker that has missed a report. This
// is no verdict: it is not committed, and affects neither routing nor the watermark.
func (l *leader) markOverdueWorkers(now time.Duration) {
	if l.isInGrace(now) {
		return
	}
	t := &l.workers
	isWidespread := float64(t.overdue.Len()) >= widespreadShare*float64(t.byLiveness[placement.Alive].Len())
	for _, source := range l.sources {
		if now < source.caughtUpAt {
			continue
		}
		// The fault may be its scheduler's, unless that has forwarded another worker's report
		// since this one was due. Once many workers are overdue, any batch suffices.
		evidenceAt := source.workerReportAt
		if isWidespread {
			evidenceAt = source.receivedAt
		}
		for element := source.reporting.Front(); element != nil; {
			tracker := element.Value.(*workerTracker)
			element = element.Next()
			dueAt := tracker.heardAt + l.settings.HeartbeatInterval
			if now-tracker.heardAt < l.settings.OverdueTimeout() || evidenceAt <= dueAt+getBatchDelay(l.settings) {
				break
			}
			if now >= dueAt+jitterFactor*tracker.jitter {
				tracker.moveToQueue(&t.overdue)
				l.setOverdue(tracker, true)
				l.requestCycle(now)
			}
		}
	}
}

// markPostponedSuspects makes each downloading worker overdue that only the grace period
// keeps from being suspect, as when a site is lost together with its scheduler. No change
// waits for an idle one, and marking those too would start repairs after a scheduler's fault.
func (l *leader) markPostponedSuspects(now time.Duration) {
	if now < l.grace.overloadEndsAt {
		return
	}
	for tracker := range l.workers.iterateTrackers(placement.Alive) {
		if now-tracker.heardAt < l.settings.SilenceTimeout() {
			return
		}
		if tracker.worker.Usage().Count[placement.Assigned] > 0 {
			tracker.moveToQueue(&l.workers.overdue)
			l.setOverdue(tracker, true)
		}
	}
}

// moveToQueue makes the tracker the last element of queue.
func (t *workerTracker) moveToQueue(queue *list.List) {
	if t.queue == queue {
		queue.MoveToBack(t.queueElement)
		return
	}
	t.leaveQueue()
	t.queue, t.queueElement = queue, queue.PushBack(t)
}

func (t *workerTracker) leaveQueue() {
	if t.queue != nil {
		t.queue.Remove(t.queueElement)
		t.queue, t.queueElement = nil, nil
	}
}

func (l *leader) setOverdue(tracker *workerTracker, isOverdue bool) {
	if tracker.isOverdue != isOverdue {
		tracker.isOverdue = isOverdue
		l.planner.ObserveOverdue(tracker.worker, isOverdue)
	}
}
