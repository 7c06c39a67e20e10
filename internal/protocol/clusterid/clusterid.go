// Package clusterid creates cluster IDs, and derives the copy ID from one.
//
// A cluster is its CA and its copy ID, never an address. The copy ID is empty for the
// cluster that `init` has created. A copy that has its source's CA uses its cluster ID.
package clusterid

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// timeOrderedVersion is that of the UUIDs whose text has the order of their creation.
const timeOrderedVersion = 7

// copyFlag replaces a random bit of a time-ordered ID, in the byte at copyFlagOffset.
const (
	copyFlag       = 1
	copyFlagOffset = 8
)

// New returns a random ID that records its time.
func New() string { return newUUID(false).String() }

// NewForCopy is New for a copy that no backup has filled. A later ID is a greater string.
func NewForCopy() string { return newUUID(true).String() }

// NewForBackup is New for a copy of the cluster sourceID at the snapshot number. IsForBackup recognizes it.
// A copy with its own CA needs no copy ID.
func NewForBackup(sourceID string, number uint64, hasSourceCA bool) string {
	return encodeSource(newUUID(hasSourceCA), sourceID, number).String()
}

// IsForBackup reports whether NewForBackup has returned clusterID for sourceID and number.
func IsForBackup(clusterID, sourceID string, number uint64) bool {
	parsed, err := uuid.Parse(clusterID)
	return err == nil && parsed == encodeSource(parsed, sourceID, number)
}

// GetCopyID returns clusterID if that is of a copy with its source's CA, and otherwise "".
func GetCopyID(clusterID string) string {
	if parsed, isTimeOrdered := parseID(clusterID); isTimeOrdered && parsed[copyFlagOffset]&copyFlag != 0 {
		return clusterID
	}
	return ""
}

// ValidateCopyID accepts "" and each result of GetCopyID.
func ValidateCopyID(copyID string) error {
	if GetCopyID(copyID) != copyID {
		return fmt.Errorf(
			"invalid copy ID %.100q: expected the cluster ID of a copy, which `chunksched status` shows",
			copyID,
		)
	}
	return nil
}

// GetCreationTime returns false for an ID of v0.4.0 or earlier.
func GetCreationTime(clusterID string) (time.Time, bool) {
	parsed, isTimeOrdered := parseID(clusterID)
	return time.Unix(parsed.Time().UnixTime()), isTimeOrdered
}

func parseID(clusterID string) (id uuid.UUID, isTimeOrdered bool) {
	id, err := uuid.Parse(clusterID)
	return id, err == nil && id.Version() == timeOrderedVersion && id.String() == clusterID
}

func newUUID(hasCopyFlag bool) uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	if id[copyFlagOffset] &^= copyFlag; hasCopyFlag {
		id[copyFlagOffset] |= copyFlag
	}
	return id
}

// encodeSource replaces the last five random bytes of id with a hash of the other bytes and the source.
func encodeSource(id uuid.UUID, sourceID string, number uint64) uuid.UUID {
	const hashOffset = 11
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %s %d", id[:hashOffset], sourceID, number))
	copy(id[hashOffset:], hash[:])
	return id
}
