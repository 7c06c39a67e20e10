// Package liveness turns the times of the workers' reports into the leader's verdicts: alive, suspect
// or dead. It has no I/O or clock, and commits nothing.
//
// Silence counts while a leader runs, and adds up across leaders, because each periodic barrier commits it.
// A disturbance of the schedulers lengthens a timeout by one grace period, however often it recurs.
package liveness

import (
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Durations in multiples of repair_delay.
const (
	// massFailureDelays is how long the mass-failure guard holds at most.
	massFailureDelays = 10
	// removalDelays is how long a dead worker stays in the node list.
	removalDelays = 30
)

// Listener takes the events of a Table, which it must not modify.
type Listener interface {
	// ObserveVerdict follows a change of the worker's verdict, or of Tracker.IsRemovable.
	ObserveVerdict(worker placement.Worker)
	// ObserveOverdue follows each change of whether the worker has missed a report.
	ObserveOverdue(worker placement.Worker, isOverdue bool)
	// IsSilenceExpected excludes a suspect worker from a mass failure.
	IsSilenceExpected(worker placement.Worker) bool
}

// Table holds the verdicts of one term. It must not be copied.
type Table struct {
	Grace
	listener Listener
	// byVerdict holds the trackers of each verdict, longest silent first.
	byVerdict [placement.Dead + 1]list.List
	// overdue holds the trackers that are alive and overdue.
	overdue list.List
	// massFailureAt is when over a third of the fleet became silent, or never.
	massFailureAt time.Duration
}

// Tracker describes one worker.
type Tracker struct {
	worker  placement.Worker
	verdict pb.Liveness
	element *list.Element
	heardAt time.Duration
	// source forwarded the report of heardAt. It is nil before the first of this term.
	source *Source
	// jitter is a decaying maximum of how late its reports have been.
	jitter    time.Duration
	isOverdue bool
	// queue is source.reporting or Table.overdue. It is nil unless the worker is alive, and overdue or heard in this term.
	queue        *list.List
	queueElement *list.Element
	// IsRemovable means that it has been dead for removalDelays.
	IsRemovable bool
}

// Worker returns the committed record.
func (t *Tracker) Worker() placement.Worker { return t.worker }

// Verdict returns the liveness that a cycle commits.
func (t *Tracker) Verdict() pb.Liveness { return t.verdict }

// HeardAt returns the start of the worker's silence.
func (t *Tracker) HeardAt() time.Duration { return t.heardAt }

// NewTable continues the grace period of timers, and reads the settings through current at each call.
func NewTable(current *settings.Settings, listener Listener, timers *pb.LeaderTimers, now time.Duration) *Table {
	return &Table{Grace: resumeGrace(current, timers, now), listener: listener, massFailureAt: timeline.Never}
}

// AddWorker tracks a worker with its committed liveness. heardAt must not precede that of an earlier call.
func (t *Table) AddWorker(worker placement.Worker, heardAt time.Duration) *Tracker {
	tracker := &Tracker{worker: worker, verdict: worker.Liveness(), heardAt: heardAt}
	tracker.element = t.byVerdict[tracker.verdict].PushBack(tracker)
	return tracker
}

// RemoveWorker forgets the tracker.
func (t *Table) RemoveWorker(tracker *Tracker) {
	t.byVerdict[tracker.verdict].Remove(tracker.element)
	tracker.leaveQueue()
}

// SetVerdict makes the tracker the last of that verdict to expire.
func (t *Table) SetVerdict(tracker *Tracker, verdict pb.Liveness) {
	if verdict != placement.Alive {
		tracker.leaveQueue()
	}
	if tracker.verdict == verdict {
		t.byVerdict[verdict].MoveToBack(tracker.element)
		return
	}
	t.byVerdict[tracker.verdict].Remove(tracker.element)
	tracker.verdict, tracker.element, tracker.IsRemovable = verdict, t.byVerdict[verdict].PushBack(tracker), false
	t.listener.ObserveVerdict(tracker.worker)
}

// RestartSilence keeps the verdict without a report. heardAt must not precede that of another tracker of that verdict.
func (t *Table) RestartSilence(tracker *Tracker, heardAt time.Duration) {
	tracker.heardAt = heardAt
	tracker.leaveQueue()
	t.SetVerdict(tracker, tracker.verdict)
}

// CountWorkers returns the number of trackers with the verdict.
func (t *Table) CountWorkers(verdict pb.Liveness) int { return t.byVerdict[verdict].Len() }

// IterateTrackers yields the trackers of a verdict, longest silent first.
func (t *Table) IterateTrackers(verdict pb.Liveness) iter.Seq[*Tracker] {
	return func(yield func(*Tracker) bool) {
		for element := t.byVerdict[verdict].Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*Tracker)) {
				return
			}
		}
	}
}

// findExpired returns the longest silent tracker of a verdict, if it was last heard before limit.
func (t *Table) findExpired(verdict pb.Liveness, limit time.Duration) *Tracker {
	if front := t.byVerdict[verdict].Front(); front != nil {
		if tracker := front.Value.(*Tracker); tracker.heardAt <= limit {
			return tracker
		}
	}
	return nil
}

// ExpireSilentWorkers precedes each cycle.
func (t *Table) ExpireSilentWorkers(now time.Duration) {
	t.expireTrackers(placement.Alive, placement.Suspect, t.GetSilenceLimit(t.settings.SilenceTimeout(), now))
	t.detectMassFailure()
	if !t.IsMassFailure(now) {
		t.expireTrackers(placement.Suspect, placement.Dead, t.GetSilenceLimit(t.settings.RepairDelay, now))
	}
	if tracker := t.findExpired(placement.Dead, now-removalDelays*t.settings.RepairDelay); tracker != nil {
		// If it still has listed replicas, it comes up again after the same time.
		tracker.IsRemovable = true
		t.RestartSilence(tracker, now)
		t.listener.ObserveVerdict(tracker.worker)
	}
	t.markPostponedSuspects(now)
}

// expireTrackers gives the verdict next to each worker of the verdict current that was last heard before limit.
func (t *Table) expireTrackers(current, next pb.Liveness, limit time.Duration) {
	for tracker := t.findExpired(current, limit); tracker != nil; tracker = t.findExpired(current, limit) {
		t.SetVerdict(tracker, next)
	}
}

// detectMassFailure derives its start from the workers' silence, so a failover does not restart it.
func (t *Table) detectMassFailure() {
	if 2*t.CountWorkers(placement.Suspect) <= t.CountWorkers(placement.Alive) {
		t.massFailureAt = timeline.Never
		return
	}
	failed := slices.DeleteFunc(slices.Collect(t.IterateTrackers(placement.Suspect)), func(tracker *Tracker) bool {
		return t.listener.IsSilenceExpected(tracker.worker)
	})
	toleratedCount := (len(failed) + t.CountWorkers(placement.Alive)) / 3
	switch {
	case len(failed) <= toleratedCount:
		t.massFailureAt = timeline.Never
	case t.massFailureAt == timeline.Never:
		t.massFailureAt = failed[toleratedCount].heardAt + t.settings.SilenceTimeout()
	}
}

// GetTimeUntilDead takes the tracker of a suspect worker. The result is at least one cycle.
func (t *Table) GetTimeUntilDead(tracker *Tracker, now time.Duration) time.Duration {
	remaining := max(tracker.heardAt+t.settings.RepairDelay-now, t.settings.Cycle)
	if t.IsMassFailure(now) {
		return max(remaining, t.massFailureAt+massFailureDelays*t.settings.RepairDelay-now)
	}
	return remaining
}

// IsMassFailure reports whether so many workers are suspect that none is declared dead.
func (t *Table) IsMassFailure(now time.Duration) bool {
	return t.massFailureAt != timeline.Never && now-t.massFailureAt < massFailureDelays*t.settings.RepairDelay
}

// DiscountPause follows a pause of this process, which has yet to read what the nodes sent.
func (t *Table) DiscountPause(pause, now time.Duration) {
	for verdict := range t.byVerdict {
		for tracker := range t.IterateTrackers(pb.Liveness(verdict)) {
			tracker.heardAt = min(tracker.heardAt+pause, now)
		}
	}
	if t.IsInGrace(now - pause) {
		t.startedAt, t.endsAt = min(t.startedAt+pause, now), now+t.length
	}
	t.ExtendGrace(now)
}
