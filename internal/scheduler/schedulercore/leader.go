package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/liveness"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// leader holds the observations of one term. Only its timers are replicated.
type leader struct {
	core      *Core
	state     *placement.State
	settings  settings.Settings
	term      uint64
	startedAt time.Duration

	planner   Planner
	collector *planner.Collector
	workers   workerTable
	liveness  *liveness.Table
	gateways  gatewayTable
	objects   *objectcore.Tracker
	faults    *quarantine.Tracker[*gatewayTracker]

	timelines timelineTable
	// lastSubmittedChange is the catalog's last change before the current commit.
	lastSubmittedChange uint64

	explanations map[uint64]changeExplanation
	availability observedAvailability

	archive archiveProgress
	// sources holds the schedulers that forward reports, this one included.
	sources   []*batchSource
	recovery  recoveryProgress
	fence     fence
	witnesses witnessTable
	// decidedAt is the time of the last step with a decision.
	decidedAt time.Duration
	// blockedSince holds, by ID, when each decided change was first found to be unpublishable.
	blockedSince map[uint64]time.Duration

	formerInterval formerInterval

	lastTickAt time.Duration
	// The next periodic barrier commits the time since intervalStartedAt, when intervalNumber was the newest.
	intervalStartedAt time.Duration
	intervalNumber    uint64
	// proposedElapsed is the state's elapsed time once the barriers up to intervalStartedAt are committed.
	proposedElapsed time.Duration

	nextCycleAt, nextBarrierAt time.Duration
	// extraCycleAt is when a requested cycle is due, or never.
	extraCycleAt time.Duration
	// burstRefilledAt is when a whole burst of extra cycles is available again.
	burstRefilledAt time.Duration
	// extraBarrierAt is when a requested barrier is due, or never.
	extraBarrierAt time.Duration
	barrierCount   uint64
	pipeline       cyclePipeline
	// usageCommands are the unproposed closings of the usageClosingPeriod that starts at usagePeriod.
	usageCommands []*pb.Command
	usagePeriod   time.Duration
}

type batchSource struct {
	liveness.Source
	session uint64
	// batchTimes holds when each sequence was received.
	batchTimes timeline.Timeline
	hasNodes   bool
}

func newLeader(core *Core, term uint64, now time.Duration) *leader {
	current := core.state
	l := &leader{
		core: core, state: current, settings: current.Settings(), term: term, startedAt: now,
		planner: core.config.NewPlanner(current, now), collector: planner.NewCollector(current),
		objects:           objectcore.NewTracker(current, &core.objectSlots, core.output.CheckObject),
		intervalStartedAt: now, intervalNumber: current.Number(), usagePeriod: current.Elapsed(),
		proposedElapsed: current.Elapsed(),
		lastTickAt:      now, nextBarrierAt: now, extraBarrierAt: timeline.Never, extraCycleAt: timeline.Never,
	}
	l.pipeline.dueAt = timeline.Never
	// The first barrier asks for reports, which the first cycle should see.
	l.nextCycleAt = now + min(l.settings.Cycle, 4*getBatchDelay(l.settings))
	l.recovery, l.fence = resumeRecovery(core.timers, now), newFence(now)
	l.fence.extendedLeaseNames = current.Catalog().Roster().GetExtendedLeaseNames()
	l.archive, l.blockedSince = newArchiveProgress(current, now), map[uint64]time.Duration{}
	l.timelines, l.lastSubmittedChange = newTimelineTable(), current.Catalog().LastChange()
	l.initializeWorkers(now)
	l.gateways.initialize(core, now)
	l.faults = quarantine.NewTracker(current, observedFleet{l}, core.config.Session)
	for version := range current.IrregularVersions() {
		l.objects.ObserveVersion(version)
	}
	return l
}

func (l *leader) getDeadline() time.Duration {
	if l.state.ClusterID() == "" {
		return timeline.Never
	}
	return min(l.archive.getDeadline(), l.getOverlappingPollDeadline(), l.nextBarrierAt, l.extraBarrierAt,
		l.getFullCycleDeadline(), l.getPartialCycleDeadline())
}

func (l *leader) tick(now time.Duration) {
	if l.state.ClusterID() == "" {
		return
	}
	gap := now - l.lastTickAt
	if gap > l.getPauseThreshold() {
		l.discountPause(gap, now)
		l.fence.reportsCountAt = now + l.settings.HeartbeatInterval
	}
	l.lastTickAt = now
	l.expireSources(now)
	l.renewFormerIntervalNodes(now)
	l.updateEmptyRoster(now)
	l.sendDueArchiveRequest(now)
	l.updateWitnessedSequence(now)
	l.recordAwaitedPhases(now)
	l.confirmRecovery(now)
	l.runDueCycle(now)
	l.runDuePartialCycle(now)
	isPeriodic := now >= l.nextBarrierAt
	if isPeriodic || now >= l.extraBarrierAt {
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

func (l *leader) proposeBarrier(isPeriodic bool, now time.Duration) {
	barrier := &pb.Barrier{Periodic: isPeriodic, FirstOfTerm: l.barrierCount == 0, StoredSequence: l.core.output.storedSequence}
	l.barrierCount++
	l.witnesses.beginCheck(l.barrierCount)
	l.extraBarrierAt = timeline.Never
	if isPeriodic {
		l.nextBarrierAt = advanceDeadline(l.nextBarrierAt, l.getBarrierPeriod(), now)
		barrier.Watermark = l.workers.computeWatermark()
		l.expireSilentGateways(now)
		barrier.Relays = l.listRelays()
		barrier.TransferNumbers = l.gateways.listTransferNumbers()
		l.commitTimers(barrier, now)
		l.updateRoster(now)
		l.closeDueUsage()
		l.prepareNextProof(barrier, now)
		// This keeps the connections open.
		l.announceStoredSequence()
	}
	barrier.Batches = l.listProvenBatches(now)
	if l.gateways.isChanged {
		barrier.Gateways, l.gateways.isChanged = &pb.NameList{Names: l.gateways.listProcessNames()}, false
	}
	l.core.output.Propose(&pb.Command{ArchivedSequence: l.getPublishableSequence(), Command: &pb.Command_Barrier{Barrier: barrier}})
}

func (l *leader) observeCommit(commit *Commit, now time.Duration) {
	if commit.SettingsChanged {
		formerTimeout := l.settings.SilenceTimeout()
		l.settings = l.state.Settings()
		if l.settings.SilenceTimeout() < formerTimeout {
			l.observeLoweredInterval(formerTimeout, now)
		}
		l.nextCycleAt, l.nextBarrierAt = min(l.nextCycleAt, now+l.settings.Cycle), min(l.nextBarrierAt, now+l.settings.HeartbeatInterval)
		if commit.Command.GetInitialize() != nil {
			l.liveness.EndGrace()
			l.formerInterval = formerInterval{}
		}
	}
	// A deposed leader can apply its successor's barriers, which do not show that its own log is complete.
	if commit.Command.GetBarrier() != nil && l.state.Term() == l.term {
		l.finishWitnessCheck(now)
	}
	l.observeRosterCommit(commit)
	// A fenced cycle of an earlier term is not the one in flight.
	if cycle := commit.Command.GetCycle(); cycle != nil && cycle.GetTerm() == l.term {
		l.finishCycle(commit.Err != nil, now)
	}
	for _, delta := range commit.Assignments {
		if delta.StatusChanged {
			l.observeWorkerStatus(delta.Worker, commit.Delta.GetBase(), now)
		}
	}
	for _, version := range commit.Versions {
		l.objects.ObserveVersion(version)
	}
	for _, change := range commit.Changes {
		for _, version := range change.Adds() {
			l.objects.ObserveVersion(version)
		}
	}
	l.observeRecords(commit.Records, now)
	l.updateEmptyRoster(now)
	l.recordCommitPhases(commit, now)
	if l.isUrgentCommit(commit) {
		l.requestCycle(now)
	}
	l.planner.ObserveCommit(commit.Result, now)
	l.collector.ObserveCommit(commit.Result)
}

func (l *leader) receiveBatch(batch *pb.ReportBatch, now time.Duration) {
	index := slices.IndexFunc(l.sources, func(source *batchSource) bool { return source.session == batch.GetId().GetSession() })
	if index < 0 {
		index, l.sources = len(l.sources), append(l.sources, &batchSource{session: batch.GetId().GetSession()})
	}
	source := l.sources[index]
	if now-source.ReceivedAt > getFlushInterval(l.settings)+getBatchDelay(l.settings) {
		source.CaughtUpAt = now + l.settings.OverdueTimeout()
	}
	source.batchTimes.Record(batch.GetId().GetSequence(), now)
	source.batchTimes.Trim(now - l.settings.WitnessLease())
	if len(batch.GetWorkers()) > 0 {
		source.WorkerReportAt = now
	}
	source.ReceivedAt, source.hasNodes = now, source.hasNodes || len(batch.GetWorkers())+len(batch.GetGateways()) > 0

	if batch.GetOverloaded() {
		l.liveness.ObserveOverload(now)
	}

	// A worker without a delta learns a number from the next heartbeat.
	expectedNumber := min(l.core.commitTimes.GetNumberAt(now-l.settings.SilenceTimeout()), l.core.barrierTimes.GetNumberAt(now-2*l.settings.HeartbeatInterval))
	for _, report := range batch.GetWorkers() {
		l.observeStoredPosition(report)
		l.repeatRevocations(report.GetRevokedNodes())
		l.observeWorkerContact(report, now)
		l.receiveWorkerReport(report, source, expectedNumber, now)
		l.recordDownloadPhases(report, now)
	}
	for _, report := range batch.GetGateways() {
		if report.GetApplied() > l.state.Number() {
			l.witnesses.recordNumber(gatewayWitness, report.GetApplied())
		}
		l.receiveGatewayReport(report, now)
	}
	for _, name := range batch.GetOutdatedWorkers() {
		l.observeOutdatedWorker(name, now)
	}
	for _, report := range batch.GetObjects() {
		l.receiveObjectReport(report, now)
	}
	for _, position := range batch.GetUncoveredPositions() {
		l.observeUncoveredPosition(generation.ParsePosition(position), now)
	}
	l.updateWitnessedSequence(now)
	l.recordCommitteeProof(now)
	l.recordAwaitedPhases(now)
	l.objects.StartChecks()
	l.markOverdueWorkers(now)
}

func (l *leader) markOverdueWorkers(now time.Duration) {
	sources := make([]*liveness.Source, len(l.sources))
	for index, source := range l.sources {
		sources[index] = &source.Source
	}
	if l.liveness.MarkOverdueWorkers(sources, getBatchDelay(l.settings), now) {
		l.requestCycle(now)
	}
}

// expireSources forgets the schedulers that have gone silent. Their nodes are
// silent through no fault of their own.
func (l *leader) expireSources(now time.Duration) {
	l.sources = slices.DeleteFunc(l.sources, func(source *batchSource) bool {
		isSilent := now-source.ReceivedAt > l.settings.HeartbeatInterval*3/2
		if isSilent && source.hasNodes {
			l.liveness.ExtendGrace(now)
		}
		return isSilent
	})
}
