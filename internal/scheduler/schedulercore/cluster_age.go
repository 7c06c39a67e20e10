package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
)

// This file tells a cluster in use from empty schedulers that may stand in for another one with these credentials.

// maxFirstStartDelay is stated in nodeprotocol.LateStartProblem.
const maxFirstStartDelay = 30 * 24 * time.Hour

// isStartedLate reports whether this cluster was created long after its CA. That is more likely a restart
// with a wrong --archive, on a copy of the credentials from before their first use, than a first start.
func (c *Core) isStartedLate() bool {
	createdAt, isKnown := clusterid.GetCreationTime(c.state.ClusterID())
	return isKnown && !c.config.CACreatedAt.IsZero() && createdAt.Sub(c.config.CACreatedAt) > maxFirstStartDelay
}

// IsEstablished reports whether the credentials name this cluster, or should. Their first
// ID is due with the first submission, so that it precedes any publication. Only a cluster in use replaces it.
func (c *Core) IsEstablished() bool {
	if c.config.FormerClusterID == "" {
		return c.IsInUse() || c.state.PendingChangeCount() > 0
	}
	return c.IsInUse() || c.state.ClusterID() == c.config.FormerClusterID
}

// ListExpectedClusterIDs returns the other clusters that these credentials have served, or of which a node has recently been refused.
func (c *Core) ListExpectedClusterIDs(now time.Duration) (clusterIDs []string) {
	if former := c.config.FormerClusterID; former != "" && former != c.state.ClusterID() {
		clusterIDs = append(clusterIDs, former)
	}
	for _, node := range []foreignNode{c.foreignGateway, c.provenForeignNode} {
		if now < node.expiresAt {
			clusterIDs = append(clusterIDs, node.clusterID)
		}
	}
	return clusterIDs
}
