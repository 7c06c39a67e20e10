package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file delays the gateways' updates from a publication on, until the archive and the committee have its record.
// Without the archive, a rewound leader whose committee is silent could withdraw a change that has been
// read. Without the committee, a leader that is rewound to the decision would get its votes. Leases
// queue behind those updates, so the delay ends in less than two heartbeat intervals in any case.

// getHoldTimeout leaves the time to renew a lease. Together with the gap since the last heartbeat, it is below a gateway's silence timeout.
func getHoldTimeout(current settings.Settings) time.Duration {
	return min(current.HeartbeatInterval*7/4, current.GraceWindow/6)
}

// heldPublication is a commit with unarchived publications.
type heldPublication struct {
	// base is the number before that commit.
	base, number, sequence uint64
	deadline               time.Duration
	// updates are those from this commit up to the next heldPublication.
	updates []heldUpdate
}

type heldUpdate struct {
	stream StreamID
	send   func()
}

// holdingOutput queues the updates of gateways while a publication is held.
type holdingOutput struct {
	Output
	held []heldPublication
	// storedSequence is the last record that the archive's store and the committee are known to have. It can precede that record's commit here.
	storedSequence uint64
	// releasedNumber is that of the last heldPublication that has left held.
	releasedNumber uint64
	// releaseTimes holds when gateways were sent each number.
	releaseTimes timeline.Timeline
}

func (o *holdingOutput) sendInOrder(stream StreamID, send func()) {
	if len(o.held) == 0 {
		send()
		return
	}
	last := &o.held[len(o.held)-1]
	last.updates = append(last.updates, heldUpdate{stream, send})
}

func (o *holdingOutput) SendToGateway(stream StreamID, update *pb.GatewayUpdate) {
	o.sendInOrder(stream, func() { o.Output.SendToGateway(stream, update) })
}

func (o *holdingOutput) SendSnapshot(stream StreamID, full *FullSnapshot, firstPage int) {
	o.sendInOrder(stream, func() { o.Output.SendSnapshot(stream, full, firstPage) })
}

func (o *holdingOutput) SendDeltas(stream StreamID, updates [][]byte) {
	// The delta history reuses its slice.
	updates = slices.Clone(updates)
	o.sendInOrder(stream, func() { o.Output.SendDeltas(stream, updates) })
}

func (o *holdingOutput) getDeadline() time.Duration {
	if len(o.held) == 0 {
		return timeline.Never
	}
	return o.held[0].deadline
}

func isPublication(record *pb.CatalogRecord) bool { return record.GetEffect().GetPublishChange() != 0 }

// holdPublications takes the records that follow the number base.
func (c *Core) holdPublications(records []*pb.CatalogRecord, base uint64, now time.Duration) {
	if !c.state.IsRestoring() && slices.ContainsFunc(records, isPublication) {
		c.output.held = append(c.output.held, heldPublication{
			base: base, number: c.state.Number(), sequence: c.state.Catalog().Sequence(),
			deadline: now + getHoldTimeout(c.state.Settings()),
		})
	}
}

// holdUnarchivedPublications follows the installation of a state.
func (c *Core) holdUnarchivedPublications(now time.Duration) {
	records := c.state.UnarchivedRecords()
	if index := slices.IndexFunc(records, isPublication); index >= 0 {
		status, _ := c.state.Catalog().GetChange(records[index].GetEffect().GetPublishChange())
		c.holdPublications(records, max(status.GetSnapshot(), 1)-1, now)
	}
}

// releasePublications sends the updates that are stored or overdue, and reports whether it has released a publication.
func (c *Core) releasePublications(storedSequence uint64, now time.Duration) (hasReleased bool) {
	o := c.output
	o.storedSequence = max(o.storedSequence, storedSequence)
	progress := generation.Progress{Archived: o.storedSequence, Witnessed: o.storedSequence}
	for len(o.held) > 0 && progress.IsReleased(o.held[0].sequence, now >= o.held[0].deadline) {
		for _, update := range o.held[0].updates {
			if c.gateways.Find(update.stream) != nil {
				update.send()
			}
		}
		o.releasedNumber, hasReleased = o.held[0].number, true
		o.held = slices.Delete(o.held, 0, 1)
	}
	if hasReleased {
		c.recordRelease(now)
	}
	return hasReleased
}

// ObserveStoredSegment says that the store has acknowledged the records up to sequence. The hold does not
// wait for the listing that confirms them, which fails only where it would end at its timeout anyway.
func (c *Core) ObserveStoredSegment(sequence uint64, now time.Duration) {
	if l := c.leader; l != nil {
		l.archive.storedSequence = max(l.archive.storedSequence, sequence)
		l.releaseWitnessedPublications(now)
		l.recordAwaitedPhases(now)
	}
}

func (l *leader) releaseWitnessedPublications(now time.Duration) {
	sequence := min(max(l.archive.storedSequence, l.core.GetArchivedSequence()), l.fence.witnessedSequence)
	if l.core.releasePublications(sequence, now) {
		// The followers hold the same publications.
		l.announceStoredSequence()
	}
}

func (l *leader) announceStoredSequence() {
	l.core.output.SendStoredSequence(&pb.StoredSequence{Epoch: l.state.Catalog().Epoch(), Sequence: l.core.output.storedSequence})
}

// ReceiveStoredSequence ignores another epoch, whose sequences can name other records.
func (c *Core) ReceiveStoredSequence(stored *pb.StoredSequence, now time.Duration) {
	if stored.GetEpoch() == c.state.Catalog().Epoch() {
		c.releasePublications(stored.GetSequence(), now)
	}
}

func (c *Core) recordRelease(now time.Duration) {
	o, number := c.output, c.state.Number()
	if len(o.held) > 0 {
		number = o.held[0].base
	}
	o.releaseTimes.Record(number, now)
	o.releaseTimes.Trim(now - c.state.Retention())
}

// IsSnapshotHeld reports whether gateways are not yet sent the snapshot number. That ends within two heartbeat intervals.
func (c *Core) IsSnapshotHeld(number uint64) bool {
	return len(c.output.held) > 0 && c.output.held[0].base < number
}

// getReleasedChange returns the number of the last publication that gateways have been sent, or a lower one.
func (c *Core) getReleasedChange() uint64 {
	if len(c.output.held) > 0 {
		return c.output.releasedNumber
	}
	return c.machine.routing.LastChange()
}
