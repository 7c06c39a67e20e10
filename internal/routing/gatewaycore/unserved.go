package gatewaycore

import (
	"maps"
	"slices"
	"time"
)

// maxUnservedVersions bounds Selector.unservedAt, and so GatewayReport.unserved_versions.
const maxUnservedVersions = 1024

// RecordUnservedVersion follows a read that has tried every replica. The leader copies a
// replaced version only if it is read, and the hot versions omit rare reads.
func (s *Selector) RecordUnservedVersion(version uint64, now time.Duration) {
	chunk, limit := s.Snapshot().Version(version), maxUnservedVersions
	if chunk == nil {
		return
	}
	if chunk.ReplacedAt == 0 {
		// A visible version needs this report only if the leader has replaced it since.
		limit /= 2
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.unservedAt[version]; found || len(s.unservedAt) < limit {
		s.unservedAt[version] = now
	}
}

// listUnservedVersions keeps a version for as long as its read's attempts can be pending.
func (s *Selector) listUnservedVersions(now time.Duration) []uint64 {
	timeout := s.Snapshot().Settings().AttemptTimeout()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.unservedAt, func(_ uint64, recordedAt time.Duration) bool { return now-recordedAt > timeout })
	return slices.Sorted(maps.Keys(s.unservedAt))
}
