package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// CheckCanBecomeCopy tells a leader on copied data directories from that of their source. Only
// the directories of v0.3.0 and earlier give one without a recovery, because they name no archive.
func (c *Core) CheckCanBecomeCopy(now time.Duration) error {
	const refusal = "--as-copy needs schedulers that are waiting for a recovery, and these have a leader"
	l := c.leader
	if l == nil {
		return ErrNotLeader
	}
	if c.state.Catalog().WasCreatedWithParts() || isTimeOrdered(c.state.ClusterID()) {
		return catalog.Errorf(catalog.Conflict, refusal+", with the cluster ID %q", c.state.ClusterID())
	}
	hasNode := false
	for _, tracker := range l.workers.byName {
		hasNode = hasNode || tracker.source != nil
	}
	for _, processes := range l.gateways.byName.Scan {
		for _, tracker := range processes {
			hasNode = hasNode || tracker.hasReported
		}
	}
	if hasNode {
		return catalog.Errorf(catalog.Conflict, refusal+" to which nodes have reported: if these are a copy, stop its nodes, empty their data directories, and restart the schedulers")
	}
	if remaining := l.startedAt + l.getFenceTimeout() - now; remaining > 0 {
		return catalog.Errorf(catalog.Unavailable, "the leader waits another %s for reports of nodes, which would show that it is no copy", remaining.Round(time.Second))
	}
	return nil
}
