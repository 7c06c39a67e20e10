// Package priority names the reasons for a download, and holds the order and the weights of each.
package priority

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// policy holds the weights and limits of one reason. Times are in mean transfers: the
// time that a chunk of the mean size takes at the fleet's mean budget.
type policy struct {
	// DelayWeight is the cost of delaying such a download by one second.
	DelayWeight float64
	// FillWeight multiplies the price of a fill above the fleet's typical one.
	FillWeight float64
	// FreeShare is the share of the free space, as it will be after all pending changes,
	// that a worker may give to this reason before it counts as full.
	FreeShare float64
	// SitePrice is the cost of a site other than one that lacks the chunk.
	SitePrice float64
	// MaxQueue limits a worker's backlog of this reason. The rest waits in the scheduler.
	MaxQueue float64
	// PeerTimeout is the delay that is accepted to download from a peer, not the origin.
	PeerTimeout float64
}

// Count is the length of an array with a reason as its index.
const Count = int(Appends) + 1

// Policies is explained, with the alternatives that were measured, in journal/finish-time.md
// and journal/planner-worst-cases.md.
var Policies = [Count]policy{
	Unavailable: {DelayWeight: 1, FreeShare: 1},
	LastCopy:    {DelayWeight: 1, FreeShare: 1},
	SmallChange: {DelayWeight: 1, FreeShare: 1, SitePrice: 1, MaxQueue: 6},
	Appends:     {DelayWeight: 0.25, FreeShare: 0.8, SitePrice: 1.5, MaxQueue: 1},
	Repair:      {DelayWeight: 0.25, FillWeight: 1, FreeShare: 0.3, SitePrice: 4, MaxQueue: 6, PeerTimeout: 1.25},
	LargeChange: {DelayWeight: 0.25, FreeShare: 0.8, SitePrice: 1.5, MaxQueue: 2},
	Drain:       {DelayWeight: 0.1, FillWeight: 8, FreeShare: 1, SitePrice: 32, MaxQueue: 6, PeerTimeout: 30},
	Hot:         {DelayWeight: 0.1, FreeShare: 1, SitePrice: 4, MaxQueue: 2},
	BulkChange:  {DelayWeight: 0.1, FreeShare: 0.25, SitePrice: 4, MaxQueue: 1},
	Balance:     {FillWeight: 4, FreeShare: 1, SitePrice: 16, PeerTimeout: 30},
}

// ServingOrder is the order in which the queues get the free download slots.
var ServingOrder = []pb.Reason{Unavailable, LastCopy, SmallChange, Appends, Repair, LargeChange, Drain, Hot, BulkChange, Balance}

// Short names of the reasons; see pb.Reason.
const (
	None        = pb.Reason_REASON_UNSPECIFIED
	Unavailable = pb.Reason_REASON_UNAVAILABLE
	LastCopy    = pb.Reason_REASON_LAST_COPY
	Repair      = pb.Reason_REASON_REPAIR
	SmallChange = pb.Reason_REASON_CHANGE
	Appends     = pb.Reason_REASON_APPENDS
	LargeChange = pb.Reason_REASON_LARGE_CHANGE
	Drain       = pb.Reason_REASON_DRAIN
	Hot         = pb.Reason_REASON_HOT
	BulkChange  = pb.Reason_REASON_BULK_CHANGE
	Balance     = pb.Reason_REASON_BALANCE
)

// IsEmergency reports whether the reason means that at most one copy is reachable.
func IsEmergency(reason pb.Reason) bool { return reason == Unavailable || reason == LastCopy }

// IsUrgent reports whether a download of this reason preempts repairs.
func IsUrgent(reason pb.Reason) bool { return nodeprotocol.Precedes(reason, Repair) }

// IsLongChange reports whether the reason is that of a change which occupies much of the fleet.
func IsLongChange(reason pb.Reason) bool {
	return reason == Appends || reason == LargeChange || reason == BulkChange
}
