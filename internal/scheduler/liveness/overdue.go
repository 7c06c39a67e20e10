package liveness

import (
	"container/list"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A worker that has missed a report is overdue. That is no verdict: it is not committed,
// and affects neither routing nor the watermark.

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

// Source is a scheduler that forwards reports in batches. It must not be copied.
type Source struct {
	// ReceivedAt is the time of its latest batch, and WorkerReportAt that of the latest with a worker's report.
	ReceivedAt, WorkerReportAt time.Duration
	// After a gap between batches, its workers have until CaughtUpAt to be heard again.
	CaughtUpAt time.Duration
	// reporting holds the trackers of its alive workers that are not overdue, longest silent first.
	reporting list.List
}

// RecordArrival takes a report that shows the worker to be alive.
func (t *Table) RecordArrival(tracker *Tracker, source *Source, now time.Duration) {
	tracker.jitter -= tracker.jitter / jitterDecayReports
	// Neither an outage nor a change of scheduler is jitter.
	interval := now - tracker.heardAt
	if source == tracker.source && interval < t.settings.SilenceTimeout() {
		excess := interval - t.settings.HeartbeatInterval - tracker.jitter
		tracker.jitter += min(max(excess, 0), t.settings.HeartbeatInterval/jitterStepsPerHeartbeat)
	}
	tracker.heardAt, tracker.source = now, source
	tracker.moveToQueue(&source.reporting)
	t.setOverdue(tracker, false)
	t.SetVerdict(tracker, placement.Alive)
}

// MarkOverdueWorkers reports whether it has found one among those of sources, which hold a report for up to batchDelay.
func (t *Table) MarkOverdueWorkers(sources []*Source, batchDelay, now time.Duration) (hasMarked bool) {
	if t.IsInGrace(now) {
		return false
	}
	isWidespread := float64(t.overdue.Len()) >= widespreadShare*float64(t.CountWorkers(placement.Alive))
	for _, source := range sources {
		if now < source.CaughtUpAt {
			continue
		}
		// The fault may be its scheduler's, unless that has forwarded another worker's report
		// since this one was due. Once many workers are overdue, any batch suffices.
		evidenceAt := source.WorkerReportAt
		if isWidespread {
			evidenceAt = source.ReceivedAt
		}
		for element := source.reporting.Front(); element != nil; {
			tracker := element.Value.(*Tracker)
			element = element.Next()
			dueAt := tracker.heardAt + t.settings.HeartbeatInterval
			if now-tracker.heardAt < t.settings.OverdueTimeout() || evidenceAt <= dueAt+batchDelay {
				break
			}
			if now >= dueAt+jitterFactor*tracker.jitter {
				tracker.moveToQueue(&t.overdue)
				t.setOverdue(tracker, true)
				hasMarked = true
			}
		}
	}
	return hasMarked
}

// markPostponedSuspects makes each downloading worker overdue that only the grace period
// keeps from being suspect, as when a site is lost together with its scheduler. No change
// waits for an idle one, and marking those too would start repairs after a scheduler's fault.
func (t *Table) markPostponedSuspects(now time.Duration) {
	if t.isOverloaded(now) {
		return
	}
	for tracker := range t.IterateTrackers(placement.Alive) {
		if now-tracker.heardAt < t.settings.SilenceTimeout() {
			return
		}
		if tracker.worker.Usage().Count[placement.Assigned] > 0 {
			tracker.moveToQueue(&t.overdue)
			t.setOverdue(tracker, true)
		}
	}
}

// moveToQueue makes the tracker the last element of queue.
func (t *Tracker) moveToQueue(queue *list.List) {
	if t.queue == queue {
		queue.MoveToBack(t.queueElement)
		return
	}
	t.leaveQueue()
	t.queue, t.queueElement = queue, queue.PushBack(t)
}

func (t *Tracker) leaveQueue() {
	if t.queue != nil {
		t.queue.Remove(t.queueElement)
		t.queue, t.queueElement = nil, nil
	}
}

func (t *Table) setOverdue(tracker *Tracker, isOverdue bool) {
	if tracker.isOverdue != isOverdue {
		tracker.isOverdue = isOverdue
		t.listener.ObserveOverdue(tracker.worker, isOverdue)
	}
}
