package fleet

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The state shows a step's operations only after their commit. These methods count them until then.

// AssignDownload counts the space and the budget of an accepted offer. The source is nil unless a peer uploads.
func (f *Fleet) AssignDownload(version placement.Version, reason pb.Reason, accepted *Offer, source *Node) {
	overlappedBytes := f.getOverlappedOriginBytes(accepted)
	entry := f.addDownload(version, reason, accepted, source)
	entry.overlappedOriginBytes = overlappedBytes
	if source != nil {
		f.reindex(source)
	}
	destination := accepted.Node
	occupiedBytes, activeBytes := destination.Worker.GetAddedBytes(version)
	entry.proposal = proposal{f.StepCount, occupiedBytes, activeBytes}
	destination.plannedBytes += occupiedBytes
	destination.activatedBytes += activeBytes
	destination.hasProposals = true
	if version.IsPart() {
		destination.partAssignedAt = f.Now
	}
	f.reindex(destination)
	f.markStale(destination)
}

// proposal is what a download adds to its destination while the state lacks it. It is zero afterwards.
type proposal struct {
	stepNumber                 uint64
	occupiedBytes, activeBytes int64
}

// settleProposals forgets what the applied steps proposed for the node, which the state now holds or has refused.
func (f *Fleet) settleProposals(current *Node) {
	current.plannedBytes, current.activatedBytes = 0, 0
	if !current.hasProposals {
		return
	}
	current.hasProposals = false
	for _, entry := range current.Downloads {
		if !f.IsUnapplied(entry.proposal.stepNumber) {
			entry.proposal = proposal{}
			continue
		}
		current.hasProposals = true
		current.plannedBytes += entry.proposal.occupiedBytes
		current.activatedBytes += entry.proposal.activeBytes
	}
	f.pruneDownloads(current)
}

// RelistCopy counts the holder's retired copy of version toward its fill.
func (f *Fleet) RelistCopy(version placement.Version, holder *Node) {
	_, activeBytes := holder.Worker.GetAddedBytes(version)
	holder.activatedBytes += activeBytes
	f.reindex(holder)
	f.markStale(holder)
}

// AddOutgoingBytes deducts byteCount from the fill of a move's source. A negative byteCount ends the move.
func (f *Fleet) AddOutgoingBytes(source *Node, byteCount int64) {
	source.outgoingBytes += byteCount
	f.reindex(source)
}
