package fleet

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// GetUploadRate returns the bytes per second that it can send to a peer.
func (n *Node) GetUploadRate() float64 {
	// A limit of zero is met only if the worker has restarted with it during an upload.
	return max(min(n.Worker.Spec().GetUploadLimit(), n.GetRate()), n.GetRate()*stalledShare/2)
}

// CanUpload reports whether the replica can be the source of a download.
func (f *Fleet) CanUpload(replica placement.Replica) bool {
	worker := replica.Worker()
	isComplete := replica.State() == placement.Listed || replica.State() == placement.Confirmed
	return isComplete && worker.Spec().GetUploadLimit() > 0 && worker.IsEligible() && !f.Overdue[worker]
}

// GetBusySeconds returns the budget, in seconds, that the node has committed to
// transfers in an interval of the planner's clock.
func (f *Fleet) GetBusySeconds(current *Node, from, to float64) (busySeconds float64) {
	for _, transfers := range [...][]*Download{current.Downloads, current.Uploads} {
		for _, entry := range transfers {
			startAt := entry.FinishAt - entry.GetRemainingSeconds(&f.Model)
			overlap := max(min(to, entry.FinishAt)-max(from, startAt), 0)
			busySeconds += overlap * entry.getRate() / current.GetRate()
		}
	}
	return busySeconds
}
