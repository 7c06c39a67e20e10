package schedulercore

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file connects package objectcore with the driver and the cycle.

// ObjectChecked answers Inspector.CheckObject, and takes ownership of the report.
func (c *Core) ObjectChecked(report *pb.ObjectReport, now time.Duration) {
	c.objectSlots.Release(report.GetVersion())
	report.Error = nodeprotocol.TruncateMessage(report.GetError())
	if l := c.leader; l != nil {
		// Behind a batch's delay, a cycle could start the check again.
		l.receiveObjectReport(report, now)
		return
	}
	c.forwarder.objects = append(c.forwarder.objects, report)
	c.accountReport(proto.Size(report), true, now)
}

func (l *leader) receiveObjectReport(report *pb.ObjectReport, now time.Duration) {
	version := l.state.Version(report.GetVersion())
	if version.IsZero() || !version.IsLive() {
		return
	}
	l.recordCheckPhase(version, now)
	if l.objects.ReceiveReport(version, report, now) || l.isAwaitingPublication(version) {
		l.requestCycle(now)
	}
}

// PrioritizeObjectCheck is objectcore.Tracker.PrioritizeCheck. It does nothing on a follower.
func (c *Core) PrioritizeObjectCheck(version placement.Version) {
	if c.leader != nil {
		c.leader.objects.PrioritizeCheck(version)
	}
}

// DemoteObjectCheck is objectcore.Slots.Demote.
func (c *Core) DemoteObjectCheck(version uint64) bool { return c.objectSlots.Demote(version) }
