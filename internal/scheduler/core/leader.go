package core

import (
	"container/list"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// leader holds the observations of one term. None of it is replicated.
type leader struct {
	core      *Core
	state     *state.State
	settings  settings.Settings
	term      uint64
	startedAt time.Duration

	planner   Planner
	collector *planner.Collector
	workers   workerTable
	gateways  gatewayTable
	// sources holds the schedulers that forward reports, this one included.
	sources []*batchSource
	// submittedAt holds the pending changes that were submitted in this term.
	submittedAt map[uint64]time.Duration
	// foreignNumber is the highest reported number that this history never reached.
	foreignNumber uint64

	// graceUntil postpones every verdict of silence, while the silence may be a
	// scheduler's own.
	graceUntil time.Duration
	lastTickAt time.Duration
	// overloadedAt is the start of the latest overload, which counts as over at overloadEndsAt.
	overloadedAt, overloadEndsAt time.Duration

	nextCycleAt, nextBarrierAt time.Duration
	// extraCycleAt is when a requested cycle is due, or never.
	extraCycleAt, lastCycleAt time.Duration
	// extraBarrierAt is when a requested barrier is due, or never.
	extraBarrierAt time.Duration
	barrierCount   uint64
	// isCycleInFlight means that a proposed cycle has not been applied.
	isCycleInFlight bool
}

type batchSource struct {
	id         *pb.BatchID
	receivedAt time.Duration
	hasNodes   bool
	// workerReportAt is the time of its latest batch with a worker's report.
	workerReportAt time.Duration
	// After a gap between batches, its workers have until caughtUpAt to be heard again.
	caughtUpAt time.Duration
	// responsive holds the trackers of its alive workers that are not overdue, longest silent first.
	responsive list.List
}

func newLeader(core *Core, term uint64, now time.Duration) *leader {
	current := core.state
	l := &leader{
		core: core, state: current, settings: current.Settings(), term: term, startedAt: now,
		planner: core.config.NewPlanner(current, now), collector: planner.NewCollector(current),
		submittedAt: map[uint64]time.Duration{},
		lastTickAt:  now, nextBarrierAt: now, extraBarrierAt: timeline.Never, extraCycleAt: timeline.Never,
	}
	// The first barrier asks for reports, which the first cycle should see.
	l.nextCycleAt = now + min(l.settings.Cycle, 4*getBatchDelay(l.settings))
	l.workers.initialize(core, now)
	l.gateways.initialize(current, now)
	l.extendGrace(now)
	return l
}

// extendGrace gives every node the time to notice a lost scheduler and to report
// through another.
func (l *leader) extendGrace(now time.Duration) {
	l.graceUntil = max(l.graceUntil, now+l.settings.SilenceTimeout()+2*l.settings.HeartbeatInterval)
}

// observeOverload blames no worker that a scheduler may have refused: the repairs
// would add to the load. An overload that lasts delays real ones by repair_delay.
func (l *leader) observeOverload(now time.Duration) {
	if now >= l.overloadEndsAt {
		l.overloadedAt = now
	}
	if now-l.overloadedAt < l.settings.RepairDelay {
		l.extendGrace(now)
	}
	// Verdicts are given between two overloads.
	l.overloadEndsAt = max(l.graceUntil, now) + l.settings.SilenceTimeout()
}

func (l *leader) getDeadline() time.Duration {
	switch {
	case l.state.ClusterID() == "":
		return timeline.Never
	case l.isCycleInFlight:
		return min(l.nextBarrierAt, l.extraBarrierAt)
	default:
		return min(l.nextBarrierAt, l.extraBarrierAt, l.nextCycleAt, l.extraCycleAt)
	}
}

func (l *leader) tick(now time.Duration) {
	if l.state.ClusterID() == "" {
		return
	}
	if now-l.lastTickAt > 2*l.settings.HeartbeatInterval {
		// This process was paused, and has yet to read what the nodes sent.
		l.extendGrace(now)
	}
	l.lastTickAt = now
	l.expireSources(now)
	if now >= min(l.nextCycleAt, l.extraCycleAt) && !l.isCycleInFlight {
		if now >= l.nextCycleAt {
			l.nextCycleAt = advanceDeadline(l.nextCycleAt, l.settings.Cycle, now)
		}
		l.extraCycleAt, l.lastCycleAt = timeline.Never, now
		l.runCycle(now)
	}
	if isPeriodic := now >= l.nextBarrierAt; isPeriodic || now >= l.extraBarrierAt {
		l.proposeBarrier(isPeriodic, now)
	}
}

// advanceDeadline keeps a fixed rate, but does not make up for missed periods.
func advanceDeadline(deadline, period, now time.Duration) time.Duration {
	if deadline+period > now {
		return deadline + period
	}
	return now + period
}

// requestCycle adds a cycle before the periodic one, for work on which queries may be waiting.
func (l *leader) requestCycle(now time.Duration) {
	const maxCyclesPerPeriod = 4
	l.extraCycleAt = min(l.extraCycleAt, max(now, l.lastCycleAt+l.settings.Cycle/maxCyclesPerPeriod))
}

func (l *leader) runCycle(now time.Duration) {
	step := &planner.Step{Now: now, ExpiredNumber: l.core.commitTimes.GetNumberAt(now - l.state.Retention())}
	if l.state.IsRestoring() && l.foreignNumber > l.state.Number() {
		// An earlier restore of the same backup has used this epoch.
		step.Add(&pb.Operation{Kind: state.OpRaiseEpoch, Applied: l.foreignNumber})
		l.foreignNumber = 0
	}
	l.expireSilentWorkers(now)
	step.MassFailure = l.isMassFailure(now)
	l.addWorkerOperations(step)
	l.planner.Plan(step)
	// Until then, a worker that counts as connected may have died unnoticed.
	if now >= l.graceUntil {
		l.collector.Plan(step)
		if len(step.Operations) == 0 && l.canEndRestore() {
			step.Add(&pb.Operation{Kind: state.OpEndRestore})
		}
	}
	if len(step.Operations) > 0 {
		l.isCycleInFlight = true
		cycle := &pb.Cycle{Term: l.term, Base: l.state.Number(), ExpiredNumber: step.ExpiredNumber, Operations: step.Operations}
		l.core.output.Propose(&pb.Command{Command: &pb.Command_Cycle{Cycle: cycle}})
	}
}

func (l *leader) canEndRestore() bool {
	if !l.state.IsRestoring() || !l.planner.IsIdle() {
		return false
	}
	for worker := range l.state.Workers() {
		if worker.Liveness != state.Dead && !worker.IsEligible() {
			return false
		}
	}
	return true
}

func (l *leader) proposeBarrier(isPeriodic bool, now time.Duration) {
	barrier := &pb.Barrier{Periodic: isPeriodic, FirstOfTerm: l.barrierCount == 0}
	l.barrierCount++
	l.extraBarrierAt = timeline.Never
	if isPeriodic {
		l.nextBarrierAt = advanceDeadline(l.nextBarrierAt, l.settings.HeartbeatInterval, now)
		barrier.Watermark = l.workers.computeWatermark()
		l.expireSilentGateways(now)
	}
	for _, source := range l.sources {
		barrier.Batches = append(barrier.Batches, source.id)
	}
	if l.gateways.isChanged {
		barrier.Gateways, l.gateways.isChanged = &pb.NameList{Names: l.gateways.byName.Keys()}, false
	}
	l.core.output.Propose(&pb.Command{CommandVersion: l.core.getRaisedCommandVersion(), Command: &pb.Command_Barrier{Barrier: barrier}})
}

func (l *leader) observeCommit(commit *Commit, now time.Duration) {
	if commit.SettingsChanged {
		// Nodes keep the old intervals until they have the new ones.
		if updated := l.state.Settings(); updated.HeartbeatInterval < l.settings.HeartbeatInterval && commit.Command.GetInitialize() == nil {
			l.extendGrace(now)
		}
		l.settings = l.state.Settings()
		l.nextCycleAt, l.nextBarrierAt = min(l.nextCycleAt, now+l.settings.Cycle), min(l.nextBarrierAt, now+l.settings.HeartbeatInterval)
		if commit.Command.GetInitialize() != nil {
			l.graceUntil = 0
		}
	}
	if commit.Command.GetCycle() != nil {
		l.isCycleInFlight = false
		l.workers.finishCycle(commit.Err != nil)
	}
	for _, delta := range commit.Assignments {
		if delta.StatusChanged {
			l.observeWorkerStatus(delta.Worker, now)
		}
	}
	for _, change := range commit.Changes {
		if _, isKnown := l.submittedAt[change.ID]; !change.IsPending() {
			delete(l.submittedAt, change.ID)
		} else if !isKnown && commit.Command.GetSubmitChanges() != nil {
			l.submittedAt[change.ID] = now
		}
	}
	l.planner.ObserveCommit(commit.Result, now)
	l.collector.ObserveCommit(commit.Result)
}

func (l *leader) receiveBatch(batch *pb.ReportBatch, now time.Duration) {
	index := slices.IndexFunc(l.sources, func(source *batchSource) bool { return source.id.GetSession() == batch.GetId().GetSession() })
	if index < 0 {
		index, l.sources = len(l.sources), append(l.sources, &batchSource{})
	}
	source := l.sources[index]
	if now-source.receivedAt > getFlushInterval(l.settings)+getBatchDelay(l.settings) {
		source.caughtUpAt = now + l.settings.OverdueTimeout()
	}
	if batch.GetId().GetSequence() >= source.id.GetSequence() {
		source.id = batch.GetId()
	}
	if len(batch.GetWorkers()) > 0 {
		source.workerReportAt = now
	}
	source.receivedAt, source.hasNodes = now, source.hasNodes || len(batch.GetWorkers())+len(batch.GetGateways()) > 0

	if batch.GetOverloaded() {
		l.observeOverload(now)
	}

	// A worker without a delta learns a number from the next heartbeat.
	expectedNumber := min(l.core.commitTimes.GetNumberAt(now-l.settings.SilenceTimeout()), l.core.barrierTimes.GetNumberAt(now-2*l.settings.HeartbeatInterval))
	for _, report := range batch.GetWorkers() {
		l.observeNumber(report.GetApplied())
		l.receiveWorkerReport(report, source, expectedNumber, now)
	}
	for _, report := range batch.GetGateways() {
		l.observeNumber(report.GetApplied())
		l.receiveGatewayReport(report, now)
	}
	l.markOverdueWorkers(now)
}

func (l *leader) observeNumber(number uint64) {
	if l.state.IsRestoring() && number > l.state.Number() {
		l.foreignNumber = max(l.foreignNumber, number)
	}
}

// observeStoredEpoch covers a worker that remembers an epoch but no number in it.
// Until the worker has registered, this restore cannot be where it saw that epoch.
func (l *leader) observeStoredEpoch(registration *pb.WorkerReport) {
	worker := l.state.WorkerByName(registration.GetName())
	if (worker == nil || worker.Session == 0) && nodeprotocol.GetEpoch(registration.GetApplied()) == nodeprotocol.GetEpoch(l.state.Number()) {
		l.observeNumber(state.GetLastNumber(nodeprotocol.GetEpoch(l.state.Number())))
	}
}

// expireSources forgets the schedulers that have gone silent. Their nodes are
// silent through no fault of their own.
func (l *leader) expireSources(now time.Duration) {
	l.sources = slices.DeleteFunc(l.sources, func(source *batchSource) bool {
		isSilent := now-source.receivedAt > l.settings.HeartbeatInterval*3/2
		if isSilent && source.hasNodes {
			l.extendGrace(now)
		}
		return isSilent
	})
}
