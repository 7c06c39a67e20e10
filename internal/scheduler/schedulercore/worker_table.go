package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/liveness"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// workerTable holds the leader's observations of the workers.
type workerTable struct {
	byName map[string]*workerTracker
	// registrations holds each name's latest report of an unregistered session, at the index in registrationIndexes.
	registrations       []*pb.WorkerReport
	registrationIndexes map[string]int
	// changed holds the trackers that may need operations.
	changed []*workerTracker
	// proposed holds those that have operations in the step that is being planned.
	proposed []proposedReport
	// confirmable holds those whose report has a copy that a partial step may confirm.
	confirmable []*workerTracker
	// urgent holds those of changed that have completed a download of a small change. They go first.
	urgent []*workerTracker
}

type workerTracker struct {
	*liveness.Tracker
	worker placement.Worker
	// isRefused means that a scheduler has refused it in this term; see outdated_nodes.go.
	isRefused bool

	// session and sequence order the reports. formerSession was registered before.
	session, formerSession, sequence uint64
	applied                          uint64
	isLagging                        bool
	laggingUntil                     time.Duration
	load                             *pb.WorkerLoad
	// sessionSeenAt is the registration or the latest report of session, even one that awaits a probe.
	sessionSeenAt time.Duration
	// offeredBelow is that of the latest report, or zero while it has unrecorded copies.
	offeredBelow uint64
	// report is the latest one if it needs operations, until a full step has them.
	report                   *pb.WorkerReport
	isChanged, isConfirmable bool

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

func (l *leader) initializeWorkers(now time.Duration) {
	core := l.core
	l.workers.byName, l.liveness = map[string]*workerTracker{}, liveness.NewTable(&l.settings, livenessListener{l},
		core.timers, now)
	getHeardAt := func(worker placement.Worker) time.Duration {
		if worker.Liveness() == placement.Suspect && mayBeRefused(worker) {
			// Its suspect duration may include refusals, which no barrier records.
			return now - core.state.Settings().SilenceTimeout()
		} else if worker.Liveness() == placement.Suspect {
			return now - worker.SuspectDuration() - core.state.Settings().SilenceTimeout()
		}
		return resumeTimer(core.timers.GetWorkerSilenceMilliseconds()[worker.ID()], now)
	}
	for _, worker := range slices.SortedStableFunc(core.state.Workers(), func(a,
		b placement.Worker) int {
		return cmp.Compare(getHeardAt(a), getHeardAt(b))
	}) {
		l.addTracker(worker, getHeardAt(worker)).reportedAt = now
	}
}

func (l *leader) addTracker(worker placement.Worker, heardAt time.Duration) *workerTracker {
	tracker := &workerTracker{Tracker: l.liveness.AddWorker(worker, heardAt), worker: worker, session: worker.Session()}
	l.workers.byName[worker.Name()] = tracker
	return tracker
}

// livenessListener implements liveness.Listener.
type livenessListener struct{ *leader }

func (l livenessListener) ObserveVerdict(worker placement.Worker) {
	l.workers.markChanged(l.workers.byName[worker.Name()])
}

func (l livenessListener) ObserveOverdue(worker placement.Worker, isOverdue bool) {
	l.planner.ObserveOverdue(worker, isOverdue)
}

// IsSilenceExpected holds for a refused worker, and for one that is drained.
func (l livenessListener) IsSilenceExpected(worker placement.Worker) bool {
	return l.workers.byName[worker.Name()].isOutdated() ||
		worker.IsDraining() && countRemainingReplicas(worker, l.state.Catalog().Epoch()) == 0
}

func (t *workerTable) markChanged(tracker *workerTracker) {
	if !tracker.isChanged {
		tracker.isChanged = true
		t.changed = append(t.changed, tracker)
	}
}

// observeWorkerStatus follows a registration, a removal or an operator's verdict, in the commit after base.
func (l *leader) observeWorkerStatus(worker placement.Worker, base uint64, now time.Duration) {
	t := &l.workers
	tracker := t.byName[worker.Name()]
	switch {
	case l.state.Worker(worker.ID()).IsZero():
		l.liveness.RemoveWorker(tracker.Tracker)
		delete(t.byName, worker.Name())
		return
	case tracker == nil:
		tracker = l.addTracker(worker, now)
	case tracker.session != worker.Session():
		tracker.formerSession, tracker.session, tracker.sessionSeenAt = tracker.session, worker.Session(), now
		tracker.sequence, tracker.report, tracker.reachability = 0, nil, reachability{}
	case worker.Liveness() != placement.Dead || tracker.Verdict() == placement.Dead:
	case tracker.Verdict() == placement.Suspect || l.state.IsRevoked(worker.Name()):
		l.liveness.SetVerdict(tracker.Tracker, placement.Dead)
	}
	t.markChanged(tracker)
	l.faults.ObserveWorker(worker)
	if worker.Liveness() != placement.Dead {
		tracker.minEvidenceNumber = min(tracker.minEvidenceNumber, l.state.Number())
	}
	if worker.Incarnation() > base {
		l.probeWorker(tracker, now)
	}
}

// computeWatermark returns the highest number applied by two thirds of the workers
// that are neither silent nor lagging, and by a majority of those not dead.
func (t *workerTable) computeWatermark() uint64 {
	notDead, current := make([]uint64, 0, len(t.byName)), make([]uint64, 0, len(t.byName))
	for _, tracker := range t.byName {
		if tracker.Verdict() != placement.Dead {
			notDead = append(notDead, tracker.applied)
		}
		if tracker.Verdict() == placement.Alive && !tracker.isLagging {
			current = append(current, tracker.applied)
		}
	}
	if len(notDead) == 0 {
		return 0
	}
	watermark := findQuorumNumber(notDead, len(notDead)/2+1)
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
