package schedulercore

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// This file creates cluster IDs, and lists the other clusters that have used these credentials.

// timeOrderedVersion is that of the UUIDs whose text has the order of their creation.
const timeOrderedVersion = 7

// copyFlag replaces a random bit of a time-ordered ID, in the byte at copyFlagOffset.
const (
	copyFlag       = 1
	copyFlagOffset = 8
)

// maxFirstStartDelay is stated in nodeprotocol.LateStartProblem.
const maxFirstStartDelay = 30 * 24 * time.Hour

// isStartedLate reports whether this cluster was created long after its CA. That is more likely a restart
// with a wrong --archive, on a copy of the credentials from before their first use, than a first start.
func (c *Core) isStartedLate() bool {
	if c.config.CACreatedAt.IsZero() || !isTimeOrdered(c.state.ClusterID()) {
		return false
	}
	return time.Unix(uuid.MustParse(c.state.ClusterID()).Time().UnixTime()).Sub(c.config.CACreatedAt) > maxFirstStartDelay
}

// NewClusterID returns a random ID that records its time.
func NewClusterID() string { return newClusterUUID(0).String() }

// NewDeclaredCopyClusterID is NewClusterID for a copy that no backup has filled.
func NewDeclaredCopyClusterID() string { return newClusterUUID(copyFlag).String() }

// HasCopyFlag reports whether clusterID is that of a declared copy, of any source.
func HasCopyFlag(clusterID string) bool {
	return isTimeOrdered(clusterID) && uuid.MustParse(clusterID)[copyFlagOffset]&copyFlag != 0
}

// newClusterUUID takes copyFlag or zero.
func newClusterUUID(flag byte) uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	id[copyFlagOffset] = id[copyFlagOffset]&^copyFlag | flag
	return id
}

// NewCopyClusterID is NewClusterID for a copy of the cluster sourceID at the snapshot number. IsCopyClusterID recognizes it.
func NewCopyClusterID(sourceID string, number uint64) string {
	return encodeSource(newClusterUUID(copyFlag), sourceID, number).String()
}

// IsCopyClusterID reports whether NewCopyClusterID has returned clusterID for sourceID and number.
func IsCopyClusterID(clusterID, sourceID string, number uint64) bool {
	parsed, err := uuid.Parse(clusterID)
	return err == nil && parsed == encodeSource(parsed, sourceID, number)
}

// encodeSource replaces the last five random bytes of id with a hash of the other bytes and the source.
func encodeSource(id uuid.UUID, sourceID string, number uint64) uuid.UUID {
	const hashOffset = 11
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %s %d", id[:hashOffset], sourceID, number))
	copy(id[hashOffset:], hash[:])
	return id
}

// ListExpectedClusterIDs returns the other clusters that these credentials have served, or of which a node has recently been refused.
func (c *Core) ListExpectedClusterIDs(now time.Duration) (clusterIDs []string) {
	if former := c.config.FormerClusterID; former != "" && former != c.state.ClusterID() {
		clusterIDs = append(clusterIDs, former)
	}
	for _, node := range []foreignNode{c.foreignGateway, c.provenForeignWorker} {
		if now < node.expiresAt {
			clusterIDs = append(clusterIDs, node.clusterID)
		}
	}
	return clusterIDs
}

// isTimeOrdered is false for an ID of v0.4.0 or earlier.
func isTimeOrdered(clusterID string) bool {
	parsed, err := uuid.Parse(clusterID)
	return err == nil && parsed.Version() == timeOrderedVersion
}
