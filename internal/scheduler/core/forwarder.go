package core

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxBatchEntries keeps a batch below the message limit. A report counts as
// several entries, for its fixed fields.
const (
	maxBatchEntries  = 50_000
	entriesPerReport = 16
	entriesPerError  = 32
)

// forwarder collects reports into batches for the leader.
type forwarder struct {
	// sequence is that of the batch being collected.
	sequence     uint64
	workers      []*pb.WorkerReport
	gateways     []*pb.GatewayReport
	entryCount   int
	flushAt      time.Duration
	isOverloaded bool
}

// getBatchDelay is the longest that a report or a requested barrier waits for others.
func getBatchDelay(current settings.Settings) time.Duration {
	return min(current.Cycle, current.HeartbeatInterval) / 10
}

// getFlushInterval is the longest time between two batches.
func getFlushInterval(current settings.Settings) time.Duration { return current.HeartbeatInterval / 2 }

func (c *Core) queueWorkerReport(report *pb.WorkerReport, now time.Duration) {
	c.forwarder.workers = append(c.forwarder.workers, report)
	entryCount := len(report.GetComplete()) + len(report.GetAbsent()) + len(report.GetUnknown())
	c.accountReport(entryCount+entriesPerError*(len(report.GetFailures())+len(report.GetProgress())), now)
}

func (c *Core) queueGatewayReport(report *pb.GatewayReport, now time.Duration) {
	c.forwarder.gateways = append(c.forwarder.gateways, report)
	c.accountReport(len(report.GetHotVersions())+len(report.GetUnreachableWorkers()), now)
}

func (c *Core) accountReport(entryCount int, now time.Duration) {
	f := &c.forwarder
	if f.entryCount == 0 {
		f.flushAt = min(f.flushAt, now+getBatchDelay(c.state.Settings()))
	}
	if f.entryCount += entriesPerReport + entryCount; f.entryCount >= maxBatchEntries {
		c.flushReports(now)
	}
}

// flushReports also sends empty batches, by which the leader tells a silent
// scheduler from silent workers.
func (c *Core) flushReports(now time.Duration) {
	f := &c.forwarder
	batch := &pb.ReportBatch{Id: &pb.BatchID{Session: c.config.Session, Sequence: f.sequence}, Workers: f.workers, Gateways: f.gateways, Overloaded: f.isOverloaded}
	*f = forwarder{
		sequence: f.sequence + 1,
		workers:  make([]*pb.WorkerReport, 0, len(f.workers)),
		flushAt:  now + getFlushInterval(c.state.Settings()),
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
