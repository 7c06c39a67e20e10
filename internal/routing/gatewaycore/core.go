// Package gatewaycore holds a gateway's decisions, without I/O or a clock.
//
// Core runs the control stream: it accepts snapshots, sends reports, and decides
// when the gateway may serve and when it is stale. Its driver must:
//
//  1. open a stream to a scheduler at start, after Output.Reconnect and after a
//     stream breaks, and call StreamOpened and StreamClosed;
//  2. pass each message of the current stream to Receive;
//  3. call Tick at NextDeadline, which any event can move;
//  4. take a View at the start of each query.
//
// Read is the state machine of one chunk read: replica choice, hedging and
// retries. Reads share the Core's Selector, the only type here that is safe for
// concurrent use. With one goroutine, everything is deterministic.
package gatewaycore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxContactBackoff limits how often consecutive contact timeouts double the
	// next one. The doubling lets a stream start over a slow link or behind a
	// queue of full transfers.
	maxContactBackoff = 3
	// acknowledgementTimeouts is the number of contact timeouts after which a
	// scheduler that relays barriers but acknowledges no report is abandoned.
	acknowledgementTimeouts = 3
)

// Output receives the actions of a Core. Its methods must not block or call back.
type Output interface {
	// Send writes to the current stream.
	Send(message *pb.GatewayMessage)
	// Reconnect closes the current stream and opens one to another scheduler.
	Reconnect(reason error)
	// Probe requests the health endpoint of a worker. The driver answers with
	// Core.ProbeFinished, within the silence timeout.
	Probe(worker *snapshot.Worker)
	// StartTestRead sends a test read. The driver answers once with Core.TestReadFinished, within its timeout.
	StartTestRead(test TestRead)
}

// Config configures a Core.
type Config struct {
	// Seed must differ between starts of a gateway. It selects the report
	// sequence numbers, so that no acknowledgement of an earlier process matches.
	Seed uint64
	// ClusterID is that of the last snapshot with chunks that an earlier process served, if known.
	ClusterID string
	// Position is the last result of GetPosition in an earlier process, if known.
	Position []byte
	// Site is the region of the gateway, whose workers its reads prefer. It may be empty.
	Site string
	// Apply replaces Snapshot.Apply if set. A driver of many cores memoizes it.
	Apply func(base *snapshot.Snapshot, delta *pb.SnapshotDelta) (*snapshot.Snapshot, error)
	// IgnoresRetiredReplicas spares a driver of many cores their records, if none of its reads has an AsOf.
	IgnoresRetiredReplicas bool
}

// View is what a query pins at its start.
type View struct {
	// Snapshot is nil until the start rule allows the gateway to serve.
	Snapshot  *snapshot.Snapshot
	ClusterID string
	// FreshUntil is the end of the lease: the last time at which Snapshot is known to have been the
	// newest within the grace window.
	FreshUntil time.Duration
	// lostNumbers is a pointer, so that views are comparable. It may be nil.
	lostNumbers *[]*pb.NumberRange
}

// IsLostNumber reports whether number belongs to a history that Snapshot has replaced, and does not continue.
func (v View) IsLostNumber(number uint64) bool {
	return v.lostNumbers != nil && slices.ContainsFunc(*v.lostNumbers, func(lost *pb.NumberRange) bool {
		return lost.GetFirst() <= number && number <= lost.GetLast() && lost.GetLast() < v.Snapshot.Number()
	})
}

// IsStale reports whether a query that starts at now is stale.
func (v View) IsStale(now time.Duration) bool { return now > v.FreshUntil }

// Core is the state machine of a gateway's control stream.
type Core struct {
	output   Output
	apply    func(*snapshot.Snapshot, *pb.SnapshotDelta) (*snapshot.Snapshot, error)
	selector *Selector
	random   *rand.Rand
	// ignoresRetiredReplicas is that of the Config.
	ignoresRetiredReplicas bool

	// storedClusterID is Config.ClusterID, until a restored cluster replaces it.
	clusterID, storedClusterID string
	settings                   settings.Settings
	// current is the highest complete snapshot accepted.
	current *snapshot.Snapshot
	// head is the base of the next delta. It is behind current only after a
	// resynchronization from a lagging scheduler.
	head *snapshot.Snapshot
	// transfer is the full snapshot being received, or nil.
	transfer  *snapshot.Snapshot
	offer     offer
	freshness freshness

	// position is that of pb.Hello.
	position []byte
	// epochStart is the first number of the epoch of current, and announcedEpochStart that of the last Welcome.
	epochStart, announcedEpochStart uint64
	// lostNumbers is that of View. It has currentLostNumbers, which the history of current lacks, and
	// announcedLostNumbers, which replace those with the next snapshot of the announced epoch.
	lostNumbers                              *[]*pb.NumberRange
	currentLostNumbers, announcedLostNumbers []*pb.NumberRange

	connected      bool
	welcomed       bool
	contactAt      time.Duration
	acknowledgedAt time.Duration
	contactBackoff int

	// renewedAt is the arrival of the last acknowledgement of a report.
	reportedAt, renewedAt time.Duration
	// isBarrierRequested is that of the last report.
	isBarrierRequested bool
	// isHistoryReported is true if the last report named an earlier snapshot as readable.
	isHistoryReported bool
	reads             ReadCounter
	readsStartedAt    time.Duration
	// leadingVersions are the most read of the last two windows, the newer first, or zero.
	leadingVersions [2]uint64

	testedWorkers []*testedWorker
	// testFailureRate is the moving average of the failures of randomly drawn tests.
	testFailureRate float64
	// testReadsAt is the earliest time for the next test reads.
	testReadsAt time.Duration
}

// New returns the core of a gateway that has just started and has no stream.
func New(config Config, output Output, now time.Duration) *Core {
	if config.Apply == nil {
		config.Apply = (*snapshot.Snapshot).Apply
	}
	empty := snapshot.Empty()
	return &Core{
		output: output, apply: config.Apply, selector: NewSelector(empty, config.Site), ignoresRetiredReplicas: config.IgnoresRetiredReplicas,
		storedClusterID: config.ClusterID, settings: empty.Settings(), current: empty, head: empty,
		freshness: newFreshness(config.Seed), reportedAt: now, renewedAt: unknownTime, readsStartedAt: now,
		random: rand.New(rand.NewPCG(config.Seed, 0)), position: config.Position,
	}
}

// Selector returns the replica selector, which follows the core's newest snapshot.
func (c *Core) Selector() *Selector { return c.selector }

// Snapshot returns the highest snapshot accepted, even before the gateway may serve.
func (c *Core) Snapshot() *snapshot.Snapshot { return c.current }

// GetPosition returns the last position that a scheduler has sent, or nil. No rule needs it to be durable.
func (c *Core) GetPosition() []byte { return c.position }

func (c *Core) receivePosition(position []byte) {
	if len(position) > 0 {
		c.position = position
	}
}

// View returns the state that a query starting now would pin.
func (c *Core) View() View {
	if !c.freshness.started {
		return View{FreshUntil: unknownTime}
	}
	return View{Snapshot: c.current, ClusterID: c.clusterID, FreshUntil: c.freshness.newestAt + c.current.Settings().GraceWindow, lostNumbers: c.lostNumbers}
}

// StreamOpened starts the handshake on a new stream.
func (c *Core) StreamOpened(now time.Duration) {
	c.StreamClosed()
	if !c.freshness.started && len(slices.Collect(c.current.Datasets())) == 0 {
		// The last scheduler may not yet have applied a restore into empty schedulers, which changes the cluster's ID.
		empty := snapshot.Empty()
		c.clusterID, c.current, c.head, c.freshness.pending = c.storedClusterID, empty, empty, false
		c.epochStart = 0
	}
	c.connected, c.contactAt, c.acknowledgedAt = true, now, now
	c.output.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Hello{Hello: &pb.Hello{
		ProtocolVersion: nodeprotocol.ProtocolVersion, ClusterId: c.clusterID, Applied: c.head.Number(), FeatureLevel: nodeprotocol.FeatureLevel,
		HasNoChunks: c.current.VersionCount() == 0, Offer: c.offer.toProto(), IsStale: c.View().IsStale(now),
		SignedPosition: c.position,
	}}})
	c.sendReport(now)
}

// StreamClosed records that the stream has ended. The gateway keeps serving.
func (c *Core) StreamClosed() {
	c.connected, c.welcomed, c.transfer = false, false, nil
}

// IsConnected reports whether the core has a stream that it has not abandoned.
func (c *Core) IsConnected() bool { return c.connected }

func (c *Core) reconnect(reason error) {
	c.StreamClosed()
	c.output.Reconnect(reason)
}

// Receive handles a message of the current stream.
func (c *Core) Receive(update *pb.GatewayUpdate, now time.Duration) {
	if !c.connected {
		return
	}
	c.receivePosition(update.GetSignedPosition())
	var err error
	switch message := update.GetUpdate().(type) {
	case *pb.GatewayUpdate_Welcome:
		err = c.receiveWelcome(message.Welcome)
	case *pb.GatewayUpdate_Delta:
		err = c.receiveDelta(message.Delta, now)
	case *pb.GatewayUpdate_AcceptedOffer:
		err = c.receiveAcceptedOffer(message.AcceptedOffer, now)
	case *pb.GatewayUpdate_Fragment:
		c.contactAt, c.acknowledgedAt = now, now
	case *pb.GatewayUpdate_Joins:
		c.selector.joins.replaceList(c.head, message.Joins)
	case *pb.GatewayUpdate_RetiredReplicas:
		c.selector.retiredReplicas.recordList(c.current, message.RetiredReplicas, now)
	case *pb.GatewayUpdate_Heartbeat:
		err = c.receiveHeartbeat(message.Heartbeat, now)
	}
	if err != nil {
		c.reconnect(err)
	}
}

// AdoptSnapshot is equivalent to receiving all pages of full on the current stream.
func (c *Core) AdoptSnapshot(full *snapshot.Snapshot, now time.Duration) {
	if !c.connected {
		return
	}
	if err := c.checkSource(full.Number()); err != nil {
		c.reconnect(err)
		return
	}
	c.contactAt, c.acknowledgedAt = now, now
	c.acceptSnapshot(full, now)
}

func (c *Core) receiveWelcome(welcome *pb.Welcome) error {
	if version := welcome.GetProtocolVersion(); version < nodeprotocol.MinProtocolVersion {
		return fmt.Errorf("scheduler has protocol version %d, expected at least %d", version, nodeprotocol.MinProtocolVersion)
	}
	if welcome.GetAwaitsRestore() && c.current.VersionCount() == 0 {
		c.changeCluster(c.storedClusterID)
		return fmt.Errorf("cluster %q has no chunks, and its schedulers await a restore", welcome.ClusterId)
	}
	if c.clusterID != "" && welcome.ClusterId != c.clusterID {
		if c.current.VersionCount() > 0 {
			return fmt.Errorf("scheduler belongs to cluster %q, expected %q", welcome.ClusterId, c.clusterID)
		}
		c.changeCluster(welcome.ClusterId)
		return fmt.Errorf("a restore has replaced the cluster by cluster %q", welcome.ClusterId)
	}
	if c.current.Number() == 0 {
		announced, err := settings.FromProto(welcome.Settings)
		if err != nil {
			return fmt.Errorf("scheduler sent invalid settings: %w", err)
		}
		c.settings = announced
	}
	c.clusterID, c.welcomed, c.announcedEpochStart = welcome.ClusterId, true, welcome.GetEpochStart()
	c.receivePosition(welcome.GetSignedPosition())
	c.selector.absentWorkers.setContacts(welcome.GetAbsentWorkers())
	// A scheduler that has missed the recovery has none.
	if lost := welcome.GetLostNumbers(); len(lost) > 0 {
		c.setLostNumbers(c.currentLostNumbers, lost)
	}
	return nil
}

func (c *Core) setLostNumbers(current, announced []*pb.NumberRange) {
	lost := slices.Concat(current, announced)
	c.currentLostNumbers, c.announcedLostNumbers, c.lostNumbers = current, announced, &lost
}

// changeCluster discards the snapshot of an empty cluster. The start rule then applies again.
func (c *Core) changeCluster(clusterID string) {
	empty := snapshot.Empty()
	c.clusterID, c.storedClusterID, c.current, c.head = clusterID, clusterID, empty, empty
	c.freshness.started, c.freshness.pending, c.freshness.newestAt = false, false, unknownTime
	c.epochStart = 0
	c.setLostNumbers(nil, nil)
	c.selector.SetSnapshot(empty)
}

// checkSource refuses state from an unidentified cluster or an earlier epoch.
func (c *Core) checkSource(number uint64) error {
	if !c.welcomed {
		return errors.New("scheduler sent an update before Welcome")
	}
	if number < c.epochStart {
		return fmt.Errorf("scheduler has snapshot %d of an earlier epoch, expected at least %d", number, c.epochStart)
	}
	return nil
}

func (c *Core) receiveDelta(delta *pb.SnapshotDelta, now time.Duration) error {
	if err := c.checkSource(delta.GetNumber()); err != nil {
		return err
	}
	base := c.head
	switch {
	case c.transfer != nil:
		base = c.transfer
	case delta.GetPageIndex() > 0 && delta.GetPageIndex() == c.offer.pageCount:
		base = c.offer.snapshot
	case !delta.GetFull() && delta.GetNumber() <= base.Number():
		return nil
	}
	next, err := c.apply(base, delta)
	if err != nil {
		// Hello.applied zero requests a full snapshot. Queries keep using c.current.
		c.head, c.offer = snapshot.Empty(), offer{}
		return err
	}
	c.contactAt = now
	if delta.GetNumber() > c.current.Number() && !c.ignoresRetiredReplicas {
		c.selector.retiredReplicas.recordDelta(c.current, delta, now)
	}
	if delta.Full {
		c.acknowledgedAt = now
	}
	if next.IsPartial() {
		c.transfer, c.offer = next, offer{next, delta.GetPageIndex() + 1}
	} else {
		c.acceptSnapshot(next, now)
	}
	return nil
}

func (c *Core) acceptSnapshot(next *snapshot.Snapshot, now time.Duration) {
	previous := c.current
	c.head, c.transfer, c.offer = next, nil, offer{}
	if next.Number() < previous.Number() {
		return
	}
	c.current, c.settings = next, next.Settings()
	if c.announcedLostNumbers != nil && c.announcedEpochStart <= next.Number() {
		c.setLostNumbers(c.announcedLostNumbers, nil)
	}
	isNewEpoch := c.epochStart < c.announcedEpochStart && c.announcedEpochStart <= next.Number()
	if isNewEpoch {
		c.epochStart = c.announcedEpochStart
		c.selector.absentWorkers.beginEpoch(now + next.Settings().Retention())
	}
	if isNewEpoch && previous.VersionCount() > 0 {
		c.selector.recordFormerHolders(previous, next, now)
	}
	c.selector.expireFormerHolders(now)
	c.selector.SetSnapshot(next)
	c.freshness.recordApplied(next.Number())
	// No report is acknowledged during a recovery, so the lease may have ended.
	if isNewEpoch || next.LastChange() > previous.LastChange() || c.hasUnreportedRenewal(now) {
		c.sendReport(now)
	}
}

func (c *Core) receiveHeartbeat(heartbeat *pb.Heartbeat, now time.Duration) error {
	if err := c.checkSource(heartbeat.GetNumber()); err != nil {
		return err
	}
	c.contactAt = now
	isAcknowledged := c.freshness.recordAcknowledgement(heartbeat.GetAcknowledgedSequence(), heartbeat.GetNumber(), c.current.Number())
	if isAcknowledged {
		c.acknowledgedAt, c.renewedAt, c.contactBackoff = now, now, 0
	}
	if heartbeat.GetRequestsTestReads() && now <= c.freshness.newestAt+c.settings.SilenceTimeout() {
		c.startTestReads(now)
	}
	if heartbeat.GetReportNow() || c.hasUnreportedRenewal(now) {
		c.sendReport(now)
	}
	return nil
}

func (c *Core) getContactDeadline() time.Duration {
	if !c.connected {
		return timeline.Never
	}
	timeout := c.settings.SilenceTimeout() << c.contactBackoff
	return min(c.contactAt+timeout, c.acknowledgedAt+acknowledgementTimeouts*timeout)
}

// NextDeadline returns the time at which Tick is next due.
func (c *Core) NextDeadline() time.Duration {
	return min(c.getReportDeadline(), c.getContactDeadline())
}

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {
	if now >= c.getContactDeadline() {
		c.contactBackoff = min(c.contactBackoff+1, maxContactBackoff)
		c.reconnect(fmt.Errorf("lost contact: the scheduler's last barrier was %s ago and its last acknowledgement %s ago",
			(now - c.contactAt).Round(time.Millisecond), (now - c.acknowledgedAt).Round(time.Millisecond)))
	}
	if now >= c.getReportDeadline() {
		c.sendReport(now)
	}
}
