package schedulercore

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Describing a pending change visits its additions under the driver's mutex. The result for a large one is
// therefore reused for about a hundred times as long as that takes, however many callers ask.
const (
	minCachedAdditionCount    = 128
	explanationTTLPerAddition = 5 * time.Microsecond
)

// changeExplanation is the status of a pending change, with what it waits for.
type changeExplanation struct {
	status    *pb.Change
	expiresAt time.Duration
}

func isLargeChange(change placement.Change) bool {
	return !change.IsZero() && len(change.Adds()) >= minCachedAdditionCount
}

// explainChange returns the status of id, which names the pending change.
func (l *leader) explainChange(id uint64, change placement.Change, now time.Duration) *pb.Change {
	cached, found := l.explanations[id]
	if found && now < cached.expiresAt && cached.status.GetDecided() == change.IsDecided() && cached.status.GetPriority() == change.Priority() {
		return proto.CloneOf(cached.status)
	}
	status, _ := l.state.Catalog().GetChange(id) // A pending change is always found.
	readyCount, reason := l.planner.ExplainChange(change)
	status.ClusterId, status.ReadyCount, status.WaitingReason = l.state.ClusterID(), uint32(readyCount), joinReasons(reason, l.objects.ExplainChange(change))
	if isLargeChange(change) {
		if l.explanations == nil {
			l.explanations = map[uint64]changeExplanation{}
		}
		maps.DeleteFunc(l.explanations, func(_ uint64, cached changeExplanation) bool { return cached.expiresAt <= now })
		l.explanations[id] = changeExplanation{proto.CloneOf(status), now + time.Duration(len(change.Adds()))*explanationTTLPerAddition}
	}
	return status
}

// getCommittedChange returns the status of an existing change, which may lack the leader's observations.
func (c *Core) getCommittedChange(id uint64, now time.Duration) *pb.Change {
	if change := c.state.PendingChange(id); c.leader != nil && isLargeChange(change) {
		return c.leader.explainChange(id, change, now)
	}
	status, _ := c.state.Catalog().GetChange(id)
	return status
}
