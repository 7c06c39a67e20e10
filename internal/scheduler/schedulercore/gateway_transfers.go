package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file brings a gateway's new stream up to date. Every scheduler sends the same few snapshots
// in full, so that its driver encodes each once, and a transfer can continue on any of them.

const (
	// sharedSnapshotPeriod divides the commit counts of those snapshots.
	sharedSnapshotPeriod = 64
	// The newest recentSnapshotCount stay, until a barrier can have named those in transfer.
	recentSnapshotCount = 2
	// maxTransferSnapshots limits the older ones, each of which retains the entries that have changed since.
	maxTransferSnapshots = 4
	// resumeTimeouts is the number of silence timeouts for which a transfer can be continued.
	resumeTimeouts = 5
)

type sharedSnapshot struct {
	*FullSnapshot
	expiresAt time.Duration
}

// synchronizeGateway sends what the gateway lacks, unless this scheduler is behind
// it, or has no snapshot to publish.
func (c *Core) synchronizeGateway(stream *gatewayStream) {
	if c.state.IsRestoring() || c.state.Number() < stream.applied {
		return
	}
	stream.isSynchronized = true
	deltas, _, found := c.machine.findDeltas(stream.applied)
	hasEveryDelta := found
	if !found {
		deltas, found = c.acceptOffer(stream)
	}
	if !found {
		full := c.selectSharedSnapshot(stream.applied)
		c.output.SendSnapshot(stream.id, full, 0)
		deltas, _, _ = c.machine.findDeltas(full.Number())
	}
	if len(deltas) > 0 {
		c.output.SendDeltas(stream.id, deltas)
	}
	c.pushJoins(stream)
	if !hasEveryDelta {
		c.pushRetiredReplicas(stream)
	}
}

// acceptOffer confirms the gateway's stored snapshot, or completes its partial one. It returns the deltas that must follow.
func (c *Core) acceptOffer(stream *gatewayStream) (deltas [][]byte, isAccepted bool) {
	offer := stream.offer
	deltas, checksum, found := c.machine.findDeltas(offer.GetNumber())
	if !found || offer.GetNumber() < stream.applied {
		return nil, false
	}
	index := slices.IndexFunc(c.sharedSnapshots, func(shared sharedSnapshot) bool { return shared.Number() == offer.GetNumber() })
	switch {
	case offer.GetPageCount() > 0 && index >= 0:
		c.output.SendSnapshot(stream.id, c.sharedSnapshots[index].FullSnapshot, int(offer.GetPageCount()))
	case offer.GetPageCount() == 0 && offer.GetChecksum() == checksum:
		c.output.SendToGateway(stream.id, &pb.GatewayUpdate{Update: &pb.GatewayUpdate_AcceptedOffer{AcceptedOffer: offer}})
	default:
		return nil, false
	}
	return deltas, true
}

// selectSharedSnapshot returns one of at least minNumber whose deltas are kept.
func (c *Core) selectSharedSnapshot(minNumber uint64) *FullSnapshot {
	if count := len(c.sharedSnapshots); count > 0 {
		newest := c.sharedSnapshots[count-1].FullSnapshot
		if _, _, found := c.machine.findDeltas(newest.Number()); found && newest.Number() >= minNumber {
			return newest
		}
	}
	return c.shareNewestSnapshot()
}

func (c *Core) shareNewestSnapshot() *FullSnapshot {
	newest := c.machine.NewFullSnapshot()
	c.sharedSnapshots = append(c.sharedSnapshots, sharedSnapshot{FullSnapshot: newest})
	return newest
}

// updateSharedSnapshots follows each commit.
func (c *Core) updateSharedSnapshots(commit *Commit, now time.Duration) {
	if commit.Delta != nil && c.state.CommitCount()%sharedSnapshotPeriod == 0 && !c.state.IsRestoring() {
		c.shareNewestSnapshot()
	}
	for index := len(c.sharedSnapshots) - 1; index >= 0; index-- {
		shared, newerCount := &c.sharedSnapshots[index], len(c.sharedSnapshots)-1-index
		if slices.Contains(commit.Command.GetBarrier().GetTransferNumbers(), shared.Number()) {
			shared.expiresAt = now + resumeTimeouts*c.state.Settings().SilenceTimeout()
		}
		_, _, hasDeltas := c.machine.findDeltas(shared.Number())
		if !hasDeltas || newerCount >= recentSnapshotCount && now >= shared.expiresAt || newerCount >= recentSnapshotCount+maxTransferSnapshots {
			c.sharedSnapshots = slices.Delete(c.sharedSnapshots, index, index+1)
		}
	}
}

// listTransferNumbers returns pb.Barrier.TransferNumbers.
func (t *gatewayTable) listTransferNumbers() (numbers []uint64) {
	for _, tracker := range t.listProcesses() {
		if tracker.transferNumber != 0 && len(numbers) < maxTransferSnapshots && !slices.Contains(numbers, tracker.transferNumber) {
			numbers = append(numbers, tracker.transferNumber)
		}
	}
	return numbers
}

func (c *Core) pushDelta(commit *Commit) {
	update := &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: commit.Delta}}
	isNewGeneration := generation.GetGeneration(commit.Delta.GetBase()) < generation.GetGeneration(c.state.Number())
	for _, stream := range slices.Clone(c.gateways.All()) {
		position := c.offerPosition(&stream.streamHeader)
		if (isNewGeneration || commit.ReplacesRouting) && position != nil {
			// A gateway that has served a change must be able to reveal its loss.
			c.output.SendToGateway(stream.id, &pb.GatewayUpdate{SignedPosition: position})
		}
		switch {
		case !stream.isSynchronized:
			c.synchronizeGateway(stream)
		case commit.encodedDelta != nil && len(commit.encodedDelta) <= MaxUpdateBytes:
			c.output.SendToGateway(stream.id, update)
		case commit.encodedDelta == nil:
			c.output.SendSnapshot(stream.id, c.selectSharedSnapshot(c.state.Number()), 0)
		default:
			c.output.SendDeltas(stream.id, [][]byte{commit.encodedDelta})
		}
	}
	c.pushJoins(c.gateways.All()...)
}
