package gatewaycore

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// hotVersionCount is the number of versions in a report.
	hotVersionCount = 64
	// hotWindowHeartbeats is the usual counting window, in heartbeat intervals. A
	// shorter one turns bursts into surplus replicas (journal/data-path.md).
	hotWindowHeartbeats = 2
	// The lower of these rates applies while a renewal takes most of the grace window.
	urgentReportsPerGraceWindow, urgentReportsPerHeartbeat = 24, 4
)

// isHotWindowComplete ends a window after one heartbeat interval if reads are refused, or if popularity has
// moved: the most read version did not lead both previous windows. The first
// window that it leads usually began before the move, and understates its rate.
func (c *Core) isHotWindowComplete(window time.Duration) bool {
	if window >= hotWindowHeartbeats*c.settings.HeartbeatInterval {
		return true
	}
	if window >= c.settings.HeartbeatInterval && c.reads.hasRefusals() {
		return true
	}
	if window < c.settings.HeartbeatInterval || c.leadingVersions[0] == 0 {
		return false
	}
	hottest := c.reads.findHottest()
	return c.leadingVersions != [2]uint64{hottest, hottest}
}

// CountReads adds reads of a version to the current window of hot versions.
func (c *Core) CountReads(version uint64, readCount uint32) {
	c.CountDemand(version, Demand{ReadCount: uint64(readCount)})
}

// CountDemand is CountReads with all counts.
func (c *Core) CountDemand(version uint64, demand Demand) { c.reads.Add(version, demand) }

// ProbeFinished answers Output.Probe.
func (c *Core) ProbeFinished(id uint32, isReachable bool) { c.selector.ProbeFinished(id, isReachable) }

func (c *Core) getReportDeadline() time.Duration {
	// If even a renewed lease is about to end, the wait for the next report counts. In an outage it does not.
	interval := c.settings.HeartbeatInterval
	if c.isBarrierRequested && c.reportedAt < c.renewedAt+interval {
		interval = min(interval, max(c.settings.GraceWindow/urgentReportsPerGraceWindow, interval/urgentReportsPerHeartbeat))
	}
	return c.reportedAt + interval
}

// needsBarrier reports whether the lease may end before a periodic barrier renews it.
func (c *Core) needsBarrier(now time.Duration) bool {
	return c.View().IsStale(now + min(c.settings.SilenceTimeout(), c.settings.GraceWindow/2))
}

// hasUnreportedRenewal calls for a report at once, because one that requests a barrier confirms no change as served.
func (c *Core) hasUnreportedRenewal(now time.Duration) bool {
	return c.isBarrierRequested && !c.needsBarrier(now)
}

// sendReport also starts the probes that are due, which continue without a stream.
func (c *Core) sendReport(now time.Duration) {
	c.reportedAt = now
	unreachable, faults := c.selector.startProbes(c.output.Probe, now)
	oldestReadable := c.selector.historyReads.findOldestReadable(c.current, now)
	if !c.connected {
		return
	}
	c.isBarrierRequested = c.needsBarrier(now)
	c.isHistoryReported = oldestReadable < c.current.Number()
	report := &pb.GatewayReport{
		Sequence:         c.freshness.recordReport(now, c.settings.GraceWindow),
		Applied:          c.current.Number(),
		BarrierRequested: c.isBarrierRequested || c.selector.historyReads.isReleased,
		TransferNumber:   c.offer.getTransferNumber(),
		OldestReadable:   oldestReadable,
		ProbeRequests:    unreachable,
		WorkerFaults:     faults,
		Site:             c.selector.site,
		UnservedVersions: c.selector.listUnservedVersions(now),
		FailedTestReads:  c.listFailedTestReads(),
	}
	report.UnansweredReads, report.OutvotedWorkers = c.selector.takeReportedReads()
	for _, read := range report.UnansweredReads {
		c.requestTest(read.Worker, read.Version, now)
	}
	if window := now - c.readsStartedAt; c.isHotWindowComplete(window) {
		c.leadingVersions = [2]uint64{c.reads.findHottest(), c.leadingVersions[0]}
		report.HotVersions, report.HotWindow = c.reads.takeHottest(hotVersionCount, report.Sequence), durationpb.New(window)
		c.readsStartedAt = now
	}
	c.output.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Report{Report: report}})
}
