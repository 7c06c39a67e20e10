package schedulercore

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxBatchBytes keeps a batch below the message limit.
const maxBatchBytes = 1 << 20

// urgentBatchesPerDelay bounds the rate of batches: 200 a second at the default settings.
const urgentBatchesPerDelay = 20

// forwarder collects reports into batches for the leader.
type forwarder struct {
	// sequence is that of the batch being collected.
	sequence           uint64
	workers            []*pb.WorkerReport
	gateways           []*pb.GatewayReport
	objects            []*pb.ObjectReport
	byteCount          int
	flushedAt, flushAt time.Duration
	isOverloaded       bool
	// These two are as in pb.ReportBatch.
	outdatedWorkers    []string
	uncoveredPositions []generation.Position
	// hasRevocations means that a report of the batch has revoked_nodes.
	hasRevocations bool
}

// getBatchDelay is the longest that a report or a requested barrier waits for others.
func getBatchDelay(current settings.Settings) time.Duration {
	return min(current.Cycle, current.HeartbeatInterval) / 10
}

// getFlushInterval is the longest time between two batches.
func getFlushInterval(current settings.Settings) time.Duration { return current.HeartbeatInterval / 2 }

// queueWorkerReport takes the size that the report had before the scheduler set its fields.
func (c *Core) queueWorkerReport(report *pb.WorkerReport, size int, isUrgent bool, now time.Duration) {
	// This covers the tags and lengths of the name and the operator, and the applied number.
	const maxAddedBytes = 24
	size += len(report.GetName()) + len(report.GetOperator()) + maxAddedBytes
	c.forwarder.workers = append(c.forwarder.workers, report)
	c.accountReport(size, isUrgent || len(report.GetComplete())+len(report.GetFailures()) > 0, now)
}

func (c *Core) queueGatewayReport(report *pb.GatewayReport, isUrgent bool, now time.Duration) {
	c.forwarder.gateways = append(c.forwarder.gateways, report)
	c.accountReport(proto.Size(report), isUrgent, now)
}

// accountReport schedules the batch of a queued report. isUrgent means that a change may be waiting for it.
func (c *Core) accountReport(size int, isUrgent bool, now time.Duration) {
	f, delay := &c.forwarder, getBatchDelay(c.state.Settings())
	f.flushAt = min(f.flushAt, now+delay)
	if isUrgent {
		f.flushAt = min(f.flushAt, max(now, f.flushedAt+delay/urgentBatchesPerDelay))
	}
	f.byteCount += size
	if f.byteCount >= maxBatchBytes {
		c.flushReports(now)
	}
}

// flushReports also sends empty batches, by which the leader tells a silent
// scheduler from silent workers.
func (c *Core) flushReports(now time.Duration) {
	f := &c.forwarder
	batch := &pb.ReportBatch{
		Id:      &pb.BatchID{Session: c.config.Session, Sequence: f.sequence},
		Workers: f.workers, Gateways: f.gateways, Objects: f.objects, Overloaded: f.isOverloaded,
		OutdatedWorkers: f.outdatedWorkers,
	}
	for _, position := range f.uncoveredPositions {
		batch.UncoveredPositions = append(batch.UncoveredPositions, position.ToProto())
	}
	*f = forwarder{
		sequence:  f.sequence + 1,
		workers:   make([]*pb.WorkerReport, 0, len(f.workers)),
		flushedAt: now,
		flushAt:   now + getFlushInterval(c.state.Settings()),
	}
	if c.leader != nil {
		c.leader.receiveBatch(batch, now)
	} else {
		c.output.Forward(batch)
	}
}

// ObserveOverload tells the leader that this scheduler has refused a worker's connection.
func (c *Core) ObserveOverload() { c.forwarder.isOverloaded = true }

// ReceiveBatch takes another scheduler's reports. A follower ignores them.
func (c *Core) ReceiveBatch(batch *pb.ReportBatch, now time.Duration) {
	if c.leader != nil {
		c.leader.receiveBatch(batch, now)
	}
}
