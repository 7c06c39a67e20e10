package workercore

import (
	"errors"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Reasons for Output.Reconnect.
var (
	ErrOtherCluster    = errors.New("the scheduler belongs to another cluster")
	ErrLowerEpoch      = errors.New("the scheduler has a lower epoch")
	ErrProtocolVersion = errors.New("incompatible protocol version")
	ErrInvalidUpdate   = errors.New("invalid update")
	ErrContactTimeout  = errors.New("no heartbeat from the scheduler")
	ErrNewSession      = errors.New("the worker registers a new session")
)

type streamState struct {
	open, welcomed bool
	// synchronized means that this stream has delivered a full assignment and every
	// delta since, so that a heartbeat's number may be adopted.
	synchronized bool
	inContact    bool
	// pages collects the entries of a paged assignment, whose first page is firstPage.
	pages     []*pb.AssignmentEntry
	firstPage *pb.Assignment

	contactDeadline time.Duration
	// timeoutCount is the number of streams that timed out since the last heartbeat.
	timeoutCount int
}

// StreamOpened starts a new stream, which replaces any earlier one.
func (c *Core) StreamOpened(now time.Duration) {
	c.StreamClosed()
	c.stream.open = true
	c.extendContact(now)
	hello := &pb.Hello{
		ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel,
		ClusterId: c.clusterID, Applied: c.highestNumber, HasNoChunks: len(c.replicas) == 0, ArchiveProof: c.archiveProof,
		SignedPosition: c.position.received,
	}
	if c.archiveProof != nil && len(c.revokedNodes) <= nodeprotocol.MaxReportEntries {
		hello.RevokedNodes = c.revokedNodes
	}
	c.output.SendHello(hello)
	c.sendReport(now)
}

// StreamClosed ends the stream. Downloads and deletions continue.
func (c *Core) StreamClosed() {
	c.stream = streamState{timeoutCount: c.stream.timeoutCount}
}

// Receive handles the next update of the stream.
func (c *Core) Receive(update *pb.WorkerUpdate, now time.Duration) {
	if !c.stream.open {
		return
	}
	var err error
	switch {
	case update.GetWelcome() != nil:
		err = c.receiveWelcome(update.GetWelcome(), now)
	case !c.stream.welcomed:
		err = fmt.Errorf("%w: the stream did not start with a Welcome", ErrInvalidUpdate)
	case update.GetHeartbeat() != nil:
		err = c.receiveHeartbeat(update.GetHeartbeat(), now)
	case update.GetAssignment() != nil:
		err = c.receiveAssignment(update.GetAssignment(), now)
	case update.GetUnregistered() != nil:
		c.receiveUnregistered(update.GetUnregistered(), now)
	}
	if err != nil {
		c.reconnect(err)
	}
}

func (c *Core) receiveWelcome(welcome *pb.Welcome, now time.Duration) error {
	switch {
	case welcome.ProtocolVersion < nodeprotocol.MinProtocolVersion:
		return fmt.Errorf("%w: the scheduler has version %d, expected at least %d", ErrProtocolVersion, welcome.ProtocolVersion, nodeprotocol.MinProtocolVersion)
	case welcome.ClusterId == "":
		return fmt.Errorf("%w: the Welcome has no cluster_id", ErrInvalidUpdate)
	case c.clusterID == "":
		c.clusterID = welcome.ClusterId
		c.output.SaveCluster(c.clusterID, c.highestNumber)
	case c.clusterID != welcome.ClusterId && len(c.replicas) == 0:
		c.changeCluster(welcome.ClusterId, now)
		return nil
	case c.clusterID != welcome.ClusterId:
		return fmt.Errorf("%w: its cluster ID is %s, and the data directory has %s", ErrOtherCluster, welcome.ClusterId, c.clusterID)
	}
	if !c.hasCommittedSettings {
		parsed, err := parseSettings(welcome.Settings)
		if err != nil {
			return err
		}
		c.settings = parsed
		c.schedulePeriodicReport(now)
	}
	c.stream.welcomed = true
	c.receiveEpoch(welcome)
	c.extendContact(now)
	return nil
}

// changeCluster follows a restore into the empty schedulers that this worker had joined.
func (c *Core) changeCluster(clusterID string, now time.Duration) {
	c.clusterID, c.highestNumber = clusterID, 0
	c.hasCommittedSettings, c.revokedNodes, c.witness, c.archiveProof = false, nil, witnessState{}, nil
	c.position = positionState{}
	c.output.SaveCluster(clusterID, 0)
	c.renewSession(now)
}

func parseSettings(message *pb.Settings) (settings.Settings, error) {
	parsed, err := settings.FromProto(message)
	if err != nil {
		return parsed, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	return parsed, nil
}

func (c *Core) receiveHeartbeat(heartbeat *pb.Heartbeat, now time.Duration) error {
	if err := c.checkEpoch(heartbeat.Number); err != nil {
		return err
	}
	c.stream.inContact, c.stream.timeoutCount = true, 0
	c.receivePosition(heartbeat)
	c.witness.receiveHeartbeat(heartbeat, c.settings.WitnessLease())
	c.extendContact(now)
	if c.stream.synchronized && c.stream.firstPage == nil && heartbeat.Number > c.session.applied {
		c.setApplied(heartbeat.Number)
	}
	if heartbeat.ReportNow {
		c.sendReport(now)
	}
	return nil
}

func (c *Core) setApplied(number uint64) {
	if nodeprotocol.GetEpoch(number) > nodeprotocol.GetEpoch(c.highestNumber) {
		c.output.SaveCluster(c.clusterID, number)
		// A recovery ended the last session, and not another process with this name.
		c.evictionCount = 0
	}
	c.session.applied, c.highestNumber = number, number
}

// getContactTimeout doubles after each stream that timed out, so that a link
// whose delay exceeds the silence timeout still completes a handshake.
func (c *Core) getContactTimeout() time.Duration {
	return c.settings.SilenceTimeout() << min(c.stream.timeoutCount, 2)
}

func (c *Core) extendContact(now time.Duration) {
	c.stream.contactDeadline = now + c.getContactTimeout()
}

func (c *Core) checkContact(now time.Duration) {
	if c.stream.open && now >= c.stream.contactDeadline {
		err := fmt.Errorf("%w for %s", ErrContactTimeout, c.getContactTimeout())
		c.stream.timeoutCount++
		c.reconnect(err)
	}
}

func (c *Core) reconnect(reason error) {
	c.StreamClosed()
	c.output.Reconnect(reason)
}

// receiveUnregistered pauses before the next session. The pause grows while
// sessions are short, so that two processes with one name do not flood the log.
func (c *Core) receiveUnregistered(message *pb.Unregistered, now time.Duration) {
	if c.session.id == 0 {
		return
	}
	if message.GetByRecovery() {
		// This stream has had no assignment of the old session, so it can carry the new one.
		c.discardAssignment()
		c.startSession(now)
		c.finishEvent(now)
		c.sendReport(now)
		return
	}
	const maxDoublings = 5
	basePause := 2 * c.settings.HeartbeatInterval
	if now-c.session.startedAt > 2*basePause<<maxDoublings {
		c.evictionCount = 0
	}
	c.discardAssignment()
	c.registerAt = now + c.addJitter(basePause<<min(c.evictionCount, maxDoublings))
	c.evictionCount++
	c.finishEvent(now)
}

// renewSession uses a new stream, on which no update can refer to the old session.
func (c *Core) renewSession(now time.Duration) {
	c.discardAssignment()
	c.startSession(now)
	if c.stream.open {
		c.reconnect(ErrNewSession)
	}
	c.finishEvent(now)
}

func (c *Core) startSession(now time.Duration) {
	c.session = sessionState{id: max(c.random.Uint64(), 1), startedAt: now}
	c.registerAt = timeline.Never
}
