// Package schedulercore is the logic of one scheduler, without I/O or clock.
//
// Every scheduler pushes commits to its own workers and gateways and forwards
// their reports. The leader also tracks liveness, and proposes cycles and
// barriers. The driver must:
//
//  1. apply each committed command to the Machine, and pass the result to Committed;
//  2. call BecomeLeader once the Machine has every command of earlier terms and the newest
//     command version, and StepDown when leadership or a proposal is lost;
//  3. call Tick at NextDeadline, which any event can move;
//  4. serialize all calls, with a monotonic time.
package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/streams"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// StreamID is the driver's name for the stream of a worker or gateway.
type StreamID = streams.ID

// Output receives the core's actions. A method must not block or call the core.
type Output interface {
	// Propose appends a command to the log, after earlier proposals.
	Propose(command *pb.Command)
	// Forward passes a batch to the leader's ReceiveBatch. It may be lost.
	Forward(batch *pb.ReportBatch)
	// SendStoredSequence calls ReceiveStoredSequence of both other schedulers. It may be lost.
	SendStoredSequence(stored *pb.StoredSequence)
	SendToWorker(stream StreamID, update *pb.WorkerUpdate)
	SendToGateway(stream StreamID, update *pb.GatewayUpdate)
	// SendSnapshot sends the snapshot's pages from firstPage on, and at least the last, in order with the other updates.
	SendSnapshot(stream StreamID, full *FullSnapshot, firstPage int)
	// SendDeltas sends encoded pb.GatewayUpdate messages, which can exceed MaxUpdateBytes.
	SendDeltas(stream StreamID, updates [][]byte)
	// CloseStream ends a stream that the core has already forgotten.
	CloseStream(stream StreamID, reason error)
	// The driver follows Probe with ProbeFinished, unless StepDown comes first.
	Probe(probe Probe)
	// The driver follows WriteArchive with FinishArchiveRequest, and may call ObserveStoredSegment and
	// ExtendArchiveRequest in between.
	WriteArchive(request *ArchiveRequest)
	Inspector
}

// Planner is the placement policy; see planner.Planner.
type Planner interface {
	ObserveCommit(result *placement.Result, now time.Duration)
	ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag planner.Lag, now time.Duration)
	ObserveOverdue(worker placement.Worker, isOverdue bool)
	ObserveReads(report *pb.GatewayReport, now time.Duration)
	Plan(step *planner.Step)
	CanPlanPartialSteps() bool
	SaveTimers(timers *pb.LeaderTimers, now time.Duration)
	ResumeTimers(timers *pb.LeaderTimers)
	IsIdle() bool
	IsCounting() bool
	Explainer
}

// Explainer is the part of a Planner that only status queries use.
type Explainer interface {
	CountEndangered() (belowFloor, unavailable int64)
	ListEndangered(limit int) []placement.Version
	GetRemainingBytes(version placement.Version) int64
	SumRemainingBytes() int64
	ExplainWorker(worker placement.Worker) string
	ExplainOrigin() string
	ListHotChunks(limit int) []*pb.HotChunk
	GetDownloadRate(worker placement.Worker) (rate float64, isMeasured bool)
	ExplainChange(change placement.Change) (readyCount int, reason string)
	ExplainVersion(version placement.Version) string
	ExplainDownload(version placement.Version, worker placement.Worker) string
}

// Config configures a Core.
type Config struct {
	// Session is random, and new at every start.
	Session uint64
	// ClusterID and InitialSettings are used only if this scheduler is the first
	// leader of a new cluster. Zero settings select the defaults.
	ClusterID       string
	InitialSettings settings.Settings
	// FormerClusterID is the last cluster that these credentials have served, or empty.
	FormerClusterID string
	// CACreatedAt is the time of `chunksched init`. With the zero value, no first start counts as late.
	CACreatedAt time.Time
	// ProofKey authenticates positions and revocations. It is secret, and equal on all schedulers that ever
	// serve the cluster.
	ProofKey []byte
	// OnLostCommits must start a recovery, because nodes have applied commits that the log lacks. It may be nil.
	OnLostCommits func()
	// ReadWallClock gives the age of a change, for display. It may be nil if no command has a time.
	ReadWallClock func() time.Time
	// NewPlanner is called at the start of each term. Nil selects planner.New.
	NewPlanner func(current *placement.State, now time.Duration) Planner
}

// Core is one scheduler. It is not safe for concurrent use.
type Core struct {
	config  Config
	machine *Machine
	state   *placement.State
	output  *holdingOutput

	// commitTimes holds when this process applied each number, and barrierTimes
	// when a heartbeat first announced it.
	commitTimes, barrierTimes timeline.Timeline
	// timers are those of the last periodic barrier, or nil.
	timers *pb.LeaderTimers
	// relays is nil before the first periodic barrier. It is replaced only if it differs.
	relays *pb.RelayList

	objectSlots       objectcore.Slots
	runningAuditCount int

	workers   streams.Set[*workerStream]
	gateways  streams.Set[*gatewayStream]
	forwarder forwarder
	committee committeeState
	// foreignGateway is the last refused gateway. foreignWorkers has one entry for each name, the newest last.
	foreignGateway foreignNode
	foreignWorkers []foreignNode
	// Until foreignGatewayServesUntil, a refused gateway may still have a lease of its cluster.
	foreignGatewayServesUntil time.Duration
	// provenForeignNode is the last refused node that had a position of its cluster.
	provenForeignNode foreignNode
	// uncoveredPositions has those that this history has lacked, by cluster ID.
	uncoveredPositions map[string][]generation.Position
	signed             signedPosition
	// sharedSnapshots are those that gateways get in full, by number.
	sharedSnapshots []sharedSnapshot
	retiredReplicas retiredReplicaCache
	// partSize caches getPartSize until the committed time exceeds partSizeElapsed.
	partSize        int64
	partSizeElapsed time.Duration
	// leader is nil on a follower.
	leader *leader
}

// New returns a follower.
func New(config Config, machine *Machine, output Output, now time.Duration) *Core {
	if config.NewPlanner == nil {
		config.NewPlanner = func(current *placement.State, now time.Duration) Planner { return planner.New(current, now) }
	}
	if config.InitialSettings == (settings.Settings{}) {
		config.InitialSettings = settings.Default()
	}
	c := &Core{config: config, output: &holdingOutput{Output: output}, forwarder: forwarder{sequence: 1, flushAt: now}}
	c.ReplaceMachine(machine, now)
	return c
}

// ReplaceMachine follows the installation of a checkpoint. It closes every stream,
// and restarts the leader's term state if there is one.
func (c *Core) ReplaceMachine(machine *Machine, now time.Duration) {
	c.machine, c.state, c.sharedSnapshots, c.uncoveredPositions = machine, machine.state, nil, nil
	c.commitTimes, c.barrierTimes, c.timers = timeline.Timeline{}, timeline.Timeline{}, nil
	c.commitTimes.Record(c.state.Number(), now)
	c.committee = committeeState{digests: map[uint64]uint64{}, leasesExpireAt: c.committee.leasesExpireAt}
	c.updateCommittee(now)
	c.closeStreams(func(string) error { return catalog.Errorf(catalog.Unavailable, "the scheduler's state was replaced") })
	c.output = &holdingOutput{Output: c.output.Output}
	c.holdUnarchivedPublications(now)
	c.recordRelease(now)
	if c.leader != nil {
		c.BecomeLeader(c.leader.term, now)
	}
}

// Committed handles a command that the machine has just applied.
func (c *Core) Committed(commit *Commit, now time.Duration) {
	c.holdPublications(commit.Records, commit.Delta.GetBase(), now)
	c.releasePublications(max(c.state.ArchivedSequence(), commit.Command.GetBarrier().GetStoredSequence()), now)
	c.updateSharedSnapshots(commit, now)
	if commit.Delta != nil {
		c.commitTimes.Record(c.state.Number(), now)
		c.commitTimes.Trim(now - c.state.Retention())
		c.recordRelease(now)
		if commit.SettingsChanged {
			c.closeStreams(c.checkRevocation)
		}
		c.pushAssignments(commit)
		c.pushDelta(commit)
	}
	if c.updateCommittee(now) || slices.ContainsFunc(commit.Records, mayAwaitCommittee) && (len(c.state.Reservations()) > 0 || len(c.output.held) > 0 || c.state.HasUnroutedRecords(c.state.Catalog().Sequence())) {
		c.pushPosition()
	}
	if barrier := commit.Command.GetBarrier(); barrier != nil && commit.Err == nil {
		if barrier.GetPeriodic() {
			c.timers = barrier.GetTimers()
			c.observeRelays(barrier.GetRelays())
			c.barrierTimes.Record(c.state.Number(), now)
			c.barrierTimes.Trim(now - c.state.Settings().SilenceTimeout())
			c.pushWorkerHeartbeats(barrier)
		}
		c.pushGatewayHeartbeats(barrier)
	}
	if c.leader != nil {
		c.leader.observeCommit(commit, now)
	}
}

// mayAwaitCommittee is false for the records of a submission, each of which would cost a report of every member.
func mayAwaitCommittee(record *pb.CatalogRecord) bool {
	effect := record.GetEffect()
	return record.GetGeneration() != 0 || effect.GetSubmitChange() == nil && effect.GetAddUpload() == nil
}

// BecomeLeader starts a term of leadership.
func (c *Core) BecomeLeader(term uint64, now time.Duration) {
	c.leader = newLeader(c, term, now)
	c.leader.planner.ResumeTimers(c.timers)
	if c.state.ClusterID() == "" {
		initialize := &pb.Initialize{ClusterId: c.config.ClusterID, Settings: c.config.InitialSettings.ToProto()}
		c.output.Propose(&pb.Command{CommandVersion: catalog.MaxCommandVersion, Command: &pb.Command_Initialize{Initialize: initialize}})
	}
}

// StepDown ends leadership, if any.
func (c *Core) StepDown(time.Duration) { c.leader = nil }

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {
	c.releasePublications(c.state.ArchivedSequence(), now)
	if now >= c.forwarder.flushAt || (c.leader != nil && now >= c.leader.getDeadline()) {
		c.flushReports(now)
	}
	if c.leader != nil {
		c.leader.tick(now)
	}
}

// NextDeadline is the time of the next Tick. It can be in the past.
func (c *Core) NextDeadline() time.Duration {
	if c.leader == nil {
		return min(c.forwarder.flushAt, c.output.getDeadline())
	}
	return min(c.forwarder.flushAt, c.output.getDeadline(), c.leader.getDeadline())
}

// StreamClosed forgets a stream. An unknown ID is ignored.
func (c *Core) StreamClosed(id StreamID) {
	c.workers.Remove(id)
	c.gateways.Remove(id)
}

// ReleaseGateways closes the gateways' streams, so that they try another scheduler.
func (c *Core) ReleaseGateways() {
	for _, header := range listHeaders(&c.gateways) {
		c.closeStream(header.id, catalog.Errorf(catalog.Unavailable, "this scheduler has lost contact with the leader"))
	}
}

// ReleaseNodes sends every worker and gateway to another scheduler.
func (c *Core) ReleaseNodes(reason string) {
	c.closeStreams(func(string) error { return catalog.Errorf(catalog.Unavailable, "%s", reason) })
}

func (c *Core) closeStream(id StreamID, reason error) {
	c.StreamClosed(id)
	c.output.CloseStream(id, reason)
}

// closeStreams closes the stream of each node for which getReason gives an error.
func (c *Core) closeStreams(getReason func(name string) error) {
	for _, header := range append(listHeaders(&c.workers), listHeaders(&c.gateways)...) {
		if reason := getReason(header.name); reason != nil {
			c.closeStream(header.id, reason)
		}
	}
}

func (c *Core) checkRevocation(name string) error {
	if c.state.IsRevoked(name) {
		return catalog.Errorf(catalog.Conflict, "node %q is revoked", name)
	}
	return nil
}
