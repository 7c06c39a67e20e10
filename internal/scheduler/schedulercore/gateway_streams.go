package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/streams"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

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
	streams.ReportQueue
	offer *pb.SnapshotOffer
	// reportedNumber is the applied number of the last report.
	reportedNumber uint64
}

// OpenGatewayStream accepts the stream of an authenticated gateway, or returns a *catalog.Error.
func (c *Core) OpenGatewayStream(id StreamID, name string, hello *pb.Hello, now time.Duration) error {
	header := streamHeader{id: id, name: name, applied: hello.GetApplied()}
	welcome, err := c.acceptHello(&header, true, hello, now)
	if err != nil {
		return err
	}
	if err := c.CheckNotAwaitingRestore(now); err != nil && hello.GetClusterId() == "" {
		return err
	}
	if count := len(c.gateways.ListByName(name)); count >= maxGatewayStreams || count >= maxGatewayStreamsAtStart && hello.GetApplied() == 0 {
		return catalog.Errorf(catalog.Unavailable, "gateway %q already has %d streams to this scheduler: give each gateway its own token", name, count)
	}
	// A gateway that may be serving this cluster's chunks must get their corrections.
	welcome.AwaitsRestore = c.isUnpublishedAndAwaitingRestore(now)
	welcome.AbsentWorkers = c.listAbsentWorkers()
	welcome.LostNumbers = c.state.Catalog().ListLostNumbers()
	c.output.Output.SendToGateway(id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: welcome}})
	if c.namesOtherCluster(hello) || welcome.GetAwaitsRestore() {
		return nil
	}
	stream := &gatewayStream{streamHeader: header, offer: hello.GetOffer()}
	c.gateways.Add(id, name, stream)
	c.synchronizeGateway(stream)
	return nil
}

// ReceiveGatewayReport takes ownership of the report, and sets its name.
func (c *Core) ReceiveGatewayReport(id StreamID, report *pb.GatewayReport, now time.Duration) {
	const maxListEntries = 1 << 16
	stream := c.gateways.Find(id)
	if stream == nil {
		return
	}
	longest := max(len(report.GetHotVersions()), len(report.GetWorkerFaults()), len(report.GetUnansweredReads()),
		len(report.GetFailedTestReads()), len(report.GetOutvotedWorkers()),
		len(report.GetUnservedVersions()), len(report.GetProbeRequests()))
	if longest > maxListEntries {
		c.closeStream(id, catalog.Errorf(catalog.Invalid, "a list of the report has %d entries, expected at most %d", longest, maxListEntries))
		return
	}
	report.Name = stream.name
	stream.AddReport(c.forwarder.sequence, report.GetSequence())
	lastChange := c.getReleasedChange()
	confirmsChange := stream.reportedNumber < lastChange && lastChange <= report.GetApplied()
	epochStart := c.state.Catalog().EpochStart()
	confirmsEpoch := stream.reportedNumber < epochStart && epochStart <= report.GetApplied()
	stream.reportedNumber = report.GetApplied()
	c.queueGatewayReport(report, confirmsChange || confirmsEpoch, now)
}

// pushGatewayHeartbeats acknowledges the reports that this scheduler had received
// before it sent the batch that the barrier names. The barrier was proposed after
// that, so the current number was the newest after those reports were sent.
func (c *Core) pushGatewayHeartbeats(barrier *pb.Barrier) {
	batch := c.findAcknowledgedBatch(barrier)
	for _, stream := range c.gateways.All() {
		if !stream.isSynchronized {
			continue
		}
		if stream.AcknowledgeBatch(batch) || barrier.GetPeriodic() {
			heartbeat := &pb.Heartbeat{Number: c.state.Number(), AcknowledgedSequence: stream.Acknowledged, ReportNow: barrier.GetFirstOfTerm(), RequestsTestReads: true}
			heartbeat.Relays = c.takeUnsentRelays(&stream.streamHeader)
			c.output.SendToGateway(stream.id, &pb.GatewayUpdate{
				Update:         &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat},
				SignedPosition: c.offerPosition(&stream.streamHeader),
			})
		}
	}
}
