package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// getUploadRate returns the bytes per second that it can send to a peer.
func (n *node) getUploadRate() float64 {
	// A limit of zero is met only if the worker has restarted with it during an upload.
	return max(min(n.worker.Spec().GetUploadLimit(), n.getRate()), n.getRate()*stalledShare/2)
}

func (f *fleet) canUpload(replica placement.Replica) bool {
	worker := replica.Worker()
	isComplete := replica.State() == placement.Listed || replica.State() == placement.Confirmed
	return isComplete && worker.Spec().GetUploadLimit() > 0 && worker.IsEligible() && !f.overdue[worker]
}

// getBusySeconds returns the budget, in seconds, that the node has committed to
// transfers in an interval of the planner's clock.
func (f *fleet) getBusySeconds(current *node, from, to float64) (busySeconds float64) {
	for _, transfers := range [...][]*download{current.downloads, current.uploads} {
		for _, entry := range transfers {
			startAt := entry.finishAt - entry.getRemainingSeconds(&f.model)
			overlap := max(min(to, entry.finishAt)-max(from, startAt), 0)
			busySeconds += overlap * entry.getRate() / current.getRate()
		}
	}
	return busySeconds
}
