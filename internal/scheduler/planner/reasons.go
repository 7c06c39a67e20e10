package planner

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// policy holds the weights and limits of one reason. Times are in mean transfers: the
// time that a chunk of the mean size takes at the fleet's mean budget.
type policy struct {
	// delayWeight is the cost of delaying such a download by one second.
	delayWeight float64
	// fillWeight multiplies the price of a fill above the fleet's typical one.
	fillWeight float64
	// freeShare is the share of the free space, as it will be after all pending changes,
	// that a worker may give to this reason before it counts as full.
	freeShare float64
	// sitePrice is the cost of a site other than one that lacks the chunk.
	sitePrice float64
	// maxQueue limits a worker's backlog of this reason. The rest waits in the scheduler.
	maxQueue float64
	// peerTimeout is the delay that is accepted to download from a peer, not the origin.
	peerTimeout float64
}

const reasonCount = int(unavailable) + 1

// policies is explained, with the alternatives that were measured, in journal/finish-time.md
// and journal/planner-worst-cases.md.
var policies = [reasonCount]policy{
	unavailable: {delayWeight: 1, freeShare: 1},
	lastCopy:    {delayWeight: 1, freeShare: 1},
	smallChange: {delayWeight: 1, freeShare: 1, sitePrice: 1, maxQueue: 6},
	repair:      {delayWeight: 0.25, fillWeight: 1, freeShare: 0.3, sitePrice: 4, maxQueue: 6, peerTimeout: 1.25},
	largeChange: {delayWeight: 0.25, freeShare: 0.8, sitePrice: 1.5, maxQueue: 2},
	drain:       {delayWeight: 0.1, fillWeight: 8, freeShare: 1, sitePrice: 32, maxQueue: 6, peerTimeout: 30},
	hot:         {delayWeight: 0.1, freeShare: 1, sitePrice: 4, maxQueue: 2},
	bulkChange:  {delayWeight: 0.1, freeShare: 0.25, sitePrice: 4, maxQueue: 1},
	balance:     {fillWeight: 4, freeShare: 1, sitePrice: 16, peerTimeout: 30},
}

// servingOrder is the order in which the queues get the free download slots.
var servingOrder = []pb.Reason{unavailable, lastCopy, smallChange, repair, largeChange, drain, hot, bulkChange, balance}

// Short names of the reasons; see pb.Reason.
const (
	noReason    = pb.Reason_REASON_UNSPECIFIED
	unavailable = pb.Reason_REASON_UNAVAILABLE
	lastCopy    = pb.Reason_REASON_LAST_COPY
	repair      = pb.Reason_REASON_REPAIR
	smallChange = pb.Reason_REASON_CHANGE
	largeChange = pb.Reason_REASON_LARGE_CHANGE
	drain       = pb.Reason_REASON_DRAIN
	hot         = pb.Reason_REASON_HOT
	bulkChange  = pb.Reason_REASON_BULK_CHANGE
	balance     = pb.Reason_REASON_BALANCE
)

// isEmergency reports whether the reason means that at most one copy is reachable.
func isEmergency(reason pb.Reason) bool { return reason == unavailable || reason == lastCopy }

// isUrgent reports whether a download of this reason preempts repairs.
func isUrgent(reason pb.Reason) bool { return nodeprotocol.Precedes(reason, repair) }
