package schedulercore

import (
	"cmp"
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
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

// workerTable holds the leader's observations of the workers.
type workerTable struct {
	byName map[string]*workerTracker
	// byLiveness holds the trackers of each verdict, longest silent first.
	byLiveness [placement.Dead + 1]list.List
	// overdue holds the trackers that are alive and overdue.
	overdue list.List
	// registrations holds each name's latest report of an unregistered session, at the index in registrationIndexes.
	registrations       []*pb.WorkerReport
	registrationIndexes map[string]int
	// changed holds the trackers that may need operations, and proposed those
	// that have operations in the cycle in flight.
	changed, proposed []*workerTracker
	// massFailureAt is when over a third of the fleet became silent, or never.
	massFailureAt time.Duration
}

type workerTracker struct {
	worker placement.Worker
	// liveness is the leader's verdict, which a cycle then commits.
	liveness pb.Liveness
	element  *list.Element
	heardAt  time.Duration
	// source forwarded the report of heardAt. It is nil before the first of this term.
	source *batchSource
	// jitter is a decaying maximum of how late its reports have been.
	jitter    time.Duration
	isOverdue bool
	// queue is source.reporting or workerTable.overdue. It is nil unless the worker is alive, and overdue or heard in this term.
	queue        *list.List
	queueElement *list.Element
	// isRemovable means that it has been dead for removalDelays.
	isRemovable bool
	// isRefused means that a scheduler has refused it in this term; see outdated_nodes.go.
	isRefused bool

	// session and sequence order the reports. formerSession was registered before.
	session, formerSession, sequence uint64
	applied                          uint64
	isLagging                        bool
	laggingUntil                     time.Duration
	// sessionSeenAt is the registration or the latest report of session, even one that awaits a probe.
	sessionSeenAt time.Duration
	// offeredBelow is that of the latest report, or zero while it has unrecorded copies.
	offeredBelow uint64
	// report is the latest one if it needs operations, until they are applied.
	report         *pb.WorkerReport
	proposedReport *pb.WorkerReport
	isChanged      bool

	reachability reachability
	// reportedAt is the time of the last report, even if the worker was then unreachable.
	reportedAt time.Duration
	// unregisteredReportAt is the time of the last report of a session that awaits its registration, or zero
	// if that report had a disk error. Only status queries use it.
	unregisteredReportAt time.Duration
	// minEvidenceNumber is the commit of the worker's last return from the dead or from
	// quarantine. A node that has not applied it has only outdated evidence.
	minEvidenceNumber uint64
}

func (t *workerTable) initialize(core *Core, now time.Duration) {
	t.byName, t.massFailureAt = map[string]*workerTracker{}, timeline.Never
	getHeardAt := func(worker placement.Worker) time.Duration {
		if worker.Liveness() == placement.Suspect && mayBeRefused(worker) {
			// Its suspect duration may include refusals, which no barrier records.
			return now - core.state.Settings().SilenceTimeout()
		} else if worker.Liveness() == placement.Suspect {
			return now - worker.SuspectDuration() - core.state.Settings().SilenceTimeout()
		}
		return resumeTimer(core.timers.GetWorkerSilenceMilliseconds()[worker.ID()], now)
	}
	for _, worker := range slices.SortedStableFunc(core.state.Workers(), func(a, b placement.Worker) int { return cmp.Compare(getHeardAt(a), getHeardAt(b)) }) {
		t.addTracker(worker, getHeardAt(worker)).reportedAt = now
	}
}

func (t *workerTable) addTracker(worker placement.Worker, heardAt time.Duration) *workerTracker {
	tracker := &workerTracker{worker: worker, session: worker.Session(), liveness: worker.Liveness(), heardAt: heardAt}
	tracker.element = t.byLiveness[tracker.liveness].PushBack(tracker)
	t.byName[worker.Name()] = tracker
	return tracker
}

func (t *workerTable) setVerdict(tracker *workerTracker, liveness pb.Liveness) {
	if liveness != placement.Alive {
		tracker.leaveQueue()
	}
	if tracker.liveness == liveness {
		t.byLiveness[liveness].MoveToBack(tracker.element)
		return
	}
	t.byLiveness[tracker.liveness].Remove(tracker.element)
	tracker.liveness, tracker.element, tracker.isRemovable = liveness, t.byLiveness[liveness].PushBack(tracker), false
	t.markChanged(tracker)
}

func (t *workerTable) markChanged(tracker *workerTracker) {
	if !tracker.isChanged {
		tracker.isChanged = true
		t.changed = append(t.changed, tracker)
	}
}

// iterateTrackers yields the trackers of a verdict, longest silent first.
func (t *workerTable) iterateTrackers(liveness pb.Liveness) iter.Seq[*workerTracker] {
	return func(yield func(*workerTracker) bool) {
		for element := t.byLiveness[liveness].Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*workerTracker)) {
				return
			}
		}
	}
}

// findExpired returns the longest silent tracker of a verdict, if it was last heard before limit.
func (t *workerTable) findExpired(liveness pb.Liveness, limit time.Duration) *workerTracker {
	if front := t.byLiveness[liveness].Front(); front != nil {
		if tracker := front.Value.(*workerTracker); tracker.heardAt <= limit {
			return tracker
		}
	}
	return nil
}

// observeWorkerStatus follows a registration, a removal or an operator's verdict.
func (l *leader) observeWorkerStatus(worker placement.Worker, now time.Duration) {
	t := &l.workers
	tracker := t.byName[worker.Name()]
	switch {
	case l.state.Worker(worker.ID()).IsZero():
		t.byLiveness[tracker.liveness].Remove(tracker.element)
		tracker.leaveQueue()
		if t.byName[worker.Name()] == tracker {
			delete(t.byName, worker.Name())
		}
		return
	case tracker == nil:
		tracker = t.addTracker(worker, now)
	case tracker.session != worker.Session():
		tracker.formerSession, tracker.session, tracker.sessionSeenAt = tracker.session, worker.Session(), now
		tracker.sequence, tracker.report, tracker.reachability = 0, nil, reachability{}
	case worker.Liveness() != placement.Dead || tracker.liveness == placement.Dead:
	case tracker.liveness == placement.Suspect || l.state.IsRevoked(worker.Name()):
		t.setVerdict(tracker, placement.Dead)
	}
	t.markChanged(tracker)
	l.faults.ObserveWorker(worker)
	if worker.Liveness() != placement.Dead {
		tracker.minEvidenceNumber = min(tracker.minEvidenceNumber, l.state.Number())
	}
	if worker.Incarnation() == l.state.Number() {
		l.probeWorker(tracker, now)
	}
}

func (l *leader) expireSilentWorkers(now time.Duration) {
	t := &l.workers
	t.expireTrackers(placement.Alive, placement.Suspect, l.getSilenceLimit(l.settings.SilenceTimeout(), now))
	l.detectMassFailure()
	if !l.isMassFailure(now) {
		t.expireTrackers(placement.Suspect, placement.Dead, l.getSilenceLimit(l.settings.RepairDelay, now))
	}
	tracker := t.findExpired(placement.Dead, now-removalDelays*l.settings.RepairDelay)
	if tracker != nil {
		// If it still has listed replicas, it comes up again after the same time.
		tracker.isRemovable, tracker.heardAt = true, now
		t.byLiveness[placement.Dead].MoveToBack(tracker.element)
		t.markChanged(tracker)
	}
}

// expireTrackers gives the verdict next to each worker of the verdict current that was last heard before limit.
func (t *workerTable) expireTrackers(current, next pb.Liveness, limit time.Duration) {
	for {
		tracker := t.findExpired(current, limit)
		if tracker == nil {
			return
		}
		t.setVerdict(tracker, next)
	}
}

// detectMassFailure derives its start from the workers' silence, so a failover does not restart it.
func (l *leader) detectMassFailure() {
	t := &l.workers
	if 2*t.byLiveness[placement.Suspect].Len() <= t.byLiveness[placement.Alive].Len() {
		t.massFailureAt = timeline.Never
		return
	}
	// A worker is expected to stop once it is drained.
	failed := slices.DeleteFunc(slices.Collect(t.iterateTrackers(placement.Suspect)), func(tracker *workerTracker) bool {
		return tracker.isOutdated() || tracker.worker.IsDraining() && countRemainingReplicas(tracker.worker) == 0
	})
	toleratedCount := (len(failed) + t.byLiveness[placement.Alive].Len()) / 3
	switch {
	case len(failed) <= toleratedCount:
		t.massFailureAt = timeline.Never
	case t.massFailureAt == timeline.Never:
		t.massFailureAt = failed[toleratedCount].heardAt + l.settings.SilenceTimeout()
	}
}

// getTimeUntilDead takes the tracker of a suspect worker. The result is at least one cycle.
func (l *leader) getTimeUntilDead(tracker *workerTracker, now time.Duration) time.Duration {
	remaining := max(tracker.heardAt+l.settings.RepairDelay-now, l.settings.Cycle)
	if l.isMassFailure(now) {
		return max(remaining, l.workers.massFailureAt+massFailureDelays*l.settings.RepairDelay-now)
	}
	return remaining
}

func (l *leader) isMassFailure(now time.Duration) bool {
	return l.workers.massFailureAt != timeline.Never && now-l.workers.massFailureAt < massFailureDelays*l.settings.RepairDelay
}

// computeWatermark returns the highest number applied by two thirds of the workers
// that are neither silent nor lagging, and by a majority of those not dead.
func (t *workerTable) computeWatermark() uint64 {
	notDeadCount := t.byLiveness[placement.Alive].Len() + t.byLiveness[placement.Suspect].Len()
	if notDeadCount == 0 {
		return 0
	}
	notDead, current := make([]uint64, 0, notDeadCount), make([]uint64, 0, notDeadCount)
	for _, liveness := range []pb.Liveness{placement.Alive, placement.Suspect} {
		for tracker := range t.iterateTrackers(liveness) {
			notDead = append(notDead, tracker.applied)
			if liveness == placement.Alive && !tracker.isLagging {
				current = append(current, tracker.applied)
			}
		}
	}
	watermark := findQuorumNumber(notDead, notDeadCount/2+1)
	if len(current) > 0 {
		watermark = min(watermark, findQuorumNumber(current, (2*len(current)+2)/3))
	}
	return watermark
}

// findQuorumNumber returns the highest number that quorum of the numbers reach.
func findQuorumNumber(numbers []uint64, quorum int) uint64 {
	slices.Sort(numbers)
	return numbers[len(numbers)-quorum]
}
