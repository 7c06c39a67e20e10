package nodeprotocol

import (
	"cmp"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// GetPriority returns the rank of a download; a lower rank preempts a higher one.
// A change preempts a repair; the planner limits how often, so neither starves.
func GetPriority(reason pb.Reason) int {
	if reason < 0 || int(reason) >= len(priorities) {
		return len(priorities)
	}
	return priorities[reason]
}

var priorities = [...]int{
	pb.Reason_REASON_UNAVAILABLE:  0,
	pb.Reason_REASON_LAST_COPY:    1,
	pb.Reason_REASON_CHANGE:       2,
	pb.Reason_REASON_APPENDS:      3,
	pb.Reason_REASON_REPAIR:       4,
	pb.Reason_REASON_LARGE_CHANGE: 5,
	pb.Reason_REASON_DRAIN:        6,
	pb.Reason_REASON_HOT:          7,
	pb.Reason_REASON_BULK_CHANGE:  8,
	pb.Reason_REASON_BALANCE:      9,
}

// ComparePriority orders reasons as a worker orders its downloads.
func ComparePriority(a, b pb.Reason) int { return cmp.Compare(GetPriority(a), GetPriority(b)) }

// Precedes reports whether a worker runs a download of reason a before one of reason b.
func Precedes(a, b pb.Reason) bool { return GetPriority(a) < GetPriority(b) }

// Categories are the results of GetCategory.
var Categories = []string{"repair", "change", "drain", "hot", "balance"}

// GetCategory returns the name under which reports and forecasts count a download's bytes.
func GetCategory(reason pb.Reason) string {
	switch reason {
	case pb.Reason_REASON_CHANGE, pb.Reason_REASON_APPENDS, pb.Reason_REASON_LARGE_CHANGE, pb.Reason_REASON_BULK_CHANGE:
		return "change"
	case pb.Reason_REASON_DRAIN:
		return "drain"
	case pb.Reason_REASON_HOT:
		return "hot"
	case pb.Reason_REASON_BALANCE:
		return "balance"
	}
	return "repair"
}
