package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxSharedSnapshotAge is the number of deltas that may follow Core.sharedSnapshot.
const maxSharedSnapshotAge = 64

// These limit the streams of one name, whose processes share its rate of reports. The lower limit
// applies to a process without a snapshot: unlike a running one, it serves nothing while it is refused.
const (
	maxGatewayStreamsAtStart = 16
	maxGatewayStreams        = 64
)

type gatewayStream struct {
	streamHeader
	// isSynchronized means that the gateway has been sent the newest snapshot.
	isSynchronized bool
	reportQueue
	// reportedNumber is the applied number of the last report.
	reportedNumber uint64
	// lacksParts is as in pb.GatewayReport.
	lacksParts bool
}

// OpenGatewayStream accepts the stream of an authenticated gateway, or returns a *catalog.Error.
func (c *Core) OpenGatewayStream(id StreamID, name string, hello *pb.Hello, now time.Duration) error {
	welcome, err := c.acceptHello(name, true, hello, now)
	if err != nil {
		return err
	}
	if err := c.CheckNotAwaitingRestore(now); err != nil && hello.GetClusterId() == "" {
		return err
	}
	lacksParts := hello.GetFeatureLevel() < nodeprotocol.PartsFeatureLevel
	if err := c.checkPartsSupport(name, lacksParts); err != nil {
		return err
	}
	if count := len(c.gateways.byName[name]); count >= maxGatewayStreams || count >= maxGatewayStreamsAtStart && hello.GetApplied() == 0 {
		return catalog.Errorf(catalog.Unavailable, "gateway %q already has %d streams to this scheduler: give each gateway its own token", name, count)
	}
	// A gateway that may be serving this cluster's chunks must get their corrections.
	welcome.AwaitsRestore = c.isUnpublishedAndAwaitingRestore(now)
	welcome.AbsentWorkers = c.listAbsentWorkers()
	c.output.SendToGateway(id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: welcome}})
	if c.namesOtherCluster(hello) || welcome.GetAwaitsRestore() {
		return nil
	}
	stream := &gatewayStream{streamHeader: streamHeader{id: id, name: name, applied: hello.GetApplied()}, lacksParts: lacksParts}
	c.gateways.add(stream)
	c.synchronizeGateway(stream)
	return nil
}

// ReceiveGatewayReport takes ownership of the report, and sets its name and lacks_parts.
func (c *Core) ReceiveGatewayReport(id StreamID, report *pb.GatewayReport, now time.Duration) {
	const maxListEntries = 1 << 16
	stream := c.gateways.byID[id]
	if stream == nil {
		return
	}
	longest := max(len(report.GetHotVersions()), len(report.GetUnreachableWorkers()), len(report.GetWorkerFaults()), len(report.GetUnansweredReads()),
		len(report.GetFailedTestReads()), len(report.GetOutvotedWorkers()),
		len(report.GetUnservedVersions()), len(report.GetProbeRequests()))
	if longest > maxListEntries {
		c.closeStream(id, catalog.Errorf(catalog.Invalid, "a list of the report has %d entries, expected at most %d", longest, maxListEntries))
		return
	}
	report.Name, report.LacksParts = stream.name, stream.lacksParts
	stream.addReport(c.forwarder.sequence, report.GetSequence())
	lastChange := c.machine.routing.LastChange()
	confirmsChange := stream.reportedNumber < lastChange && lastChange <= report.GetApplied()
	confirmsEpoch := nodeprotocol.GetEpoch(stream.reportedNumber) < nodeprotocol.GetEpoch(report.GetApplied())
	stream.reportedNumber = report.GetApplied()
	c.queueGatewayReport(report, confirmsChange || confirmsEpoch, now)
}

// synchronizeGateway sends what the gateway lacks, unless this scheduler is behind
// it or has no snapshot to publish.
func (c *Core) synchronizeGateway(stream *gatewayStream) {
	if c.state.IsRestoring() || c.state.Number() < stream.applied {
		return
	}
	stream.isSynchronized = true
	deltas, found := c.machine.findDeltas(stream.applied)
	if !found {
		c.expireSharedSnapshot()
		if c.sharedSnapshot == nil || c.sharedSnapshot.Number() < stream.applied {
			c.sharedSnapshot = c.machine.routing
		}
		c.output.SendSnapshot(stream.id, c.sharedSnapshot)
		deltas, _ = c.machine.findDeltas(c.sharedSnapshot.Number())
	}
	for _, delta := range deltas {
		c.output.SendToGateway(stream.id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: delta}})
	}
}

func (c *Core) expireSharedSnapshot() {
	if c.sharedSnapshot == nil {
		return
	}
	deltas, found := c.machine.findDeltas(c.sharedSnapshot.Number())
	if !found || len(deltas) > maxSharedSnapshotAge {
		c.sharedSnapshot = nil
	}
}

func (c *Core) pushDelta(commit *Commit) {
	c.expireSharedSnapshot()
	update := &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: commit.Delta}}
	for _, stream := range slices.Clone(c.gateways.all) {
		switch {
		case !stream.isSynchronized:
			c.synchronizeGateway(stream)
		case commit.isOversized:
			c.output.SendSnapshot(stream.id, commit.Snapshot)
		default:
			c.output.SendToGateway(stream.id, update)
		}
	}
}

// pushGatewayHeartbeats acknowledges the reports that this scheduler had received
// before it sent the batch that the barrier names. The barrier was proposed after
// that, so the current number was the newest after those reports were sent.
func (c *Core) pushGatewayHeartbeats(barrier *pb.Barrier) {
	batch := c.findAcknowledgedBatch(barrier)
	for _, stream := range c.gateways.all {
		if !stream.isSynchronized {
			continue
		}
		if stream.acknowledgeBatch(batch) || barrier.GetPeriodic() {
			heartbeat := &pb.Heartbeat{Number: c.state.Number(), AcknowledgedSequence: stream.acknowledged, ReportNow: barrier.GetFirstOfTerm(), RequestsTestReads: true}
			heartbeat.ArchivedSequence = c.state.AnnouncedSequence()
			heartbeat.DisputedWorkers = barrier.GetDisputedWorkers()
			c.output.SendToGateway(stream.id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}})
		}
	}
}
