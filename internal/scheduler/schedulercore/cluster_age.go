package schedulercore

import (
	"time"

	"github.com/google/uuid"
)

// This file orders two clusters with the same credentials. The newer one has started beside a wrong --archive,
// so a node of the older one stops it, and never the reverse.

// timeOrderedVersion is that of the UUIDs whose text has the order of their creation.
const timeOrderedVersion = 7

// NewClusterID returns a random ID that records its time.
func NewClusterID() string { return uuid.Must(uuid.NewV7()).String() }

func isTimeOrdered(clusterID string) bool {
	parsed, err := uuid.Parse(clusterID)
	return err == nil && parsed.Version() == timeOrderedVersion
}

// isOlderClusterID counts an ID of v0.4.0 or earlier as older than each of NewClusterID. Two such IDs have no order.
func isOlderClusterID(clusterID, otherID string) bool {
	return isTimeOrdered(otherID) && (!isTimeOrdered(clusterID) || clusterID < otherID)
}

// findOlderNode returns the zero value if no such node is waiting, or if an administrator has chosen this
// history: by a restore, as a copy, or by accepting the loss.
func (c *Core) findOlderNode(now time.Duration) foreignNode {
	if now >= c.olderNode.expiresAt || len(c.state.Catalog().LostHistories()) > 0 {
		return foreignNode{}
	}
	return c.olderNode
}
