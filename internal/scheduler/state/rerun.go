package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file recognizes the rerun of a job by its contents, so that it cannot undo
// a later change even without an idempotency key.

// contentKey is a truncated SHA-256. It is stored, so its inputs never change.
type contentKey [16]byte

// tombstone records contents that have left the head of a dataset, or a request
// that replaced a range.
type tombstone struct {
	key contentKey
	// change removed the contents, failed to add them, or replaced the range. It
	// counts only while it has not failed, so an abort needs no rollback.
	change uint64
	// version is that of the contents, or the last one issued at the request.
	version uint64
}

func hashContents(kind string, dataset *Dataset, data []byte) contentKey {
	if dataset.deletedBy != 0 {
		// A dataset that was created again has none of the former tombstones.
		kind += fmt.Sprintf(" after %d", dataset.deletedBy)
	}
	digest := sha256.Sum256(slices.Concat([]byte(kind+"\x00"+dataset.Name+"\x00"), data))
	return contentKey(digest[:])
}

func appendRange(data []byte, start, end int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(start)), uint64(end))
}

func (v *Version) appendContents(data []byte) []byte {
	return append(appendRange(data, v.Start, v.End), v.SHA256[:]...)
}

// getChunkKey identifies version by its range and bytes. If other, which replaces it
// or which it would replace, has the same ones, only the URL and format tell them apart.
func (s *State) getChunkKey(version, other *Version) contentKey {
	data := version.appendContents(nil)
	if other == nil || other.End != version.End || other.SHA256 != version.SHA256 {
		return hashContents("chunk", version.Dataset, data)
	}
	format := version.Format
	if !s.HasVersion2() && !s.usesSecondReleaseRules {
		// b376605 hashed the declared format. 673dc45 hashed Format, which a request's version does not have yet.
		format = version.declaredFormat
	}
	return hashContents("object", version.Dataset, append(append(data, byte(format)), version.URL...))
}

// getReplacementKey identifies a request with ranges to replace. adds are in key order.
func getReplacementKey(dataset *Dataset, adds []*Version, replace []*pb.KeyRange) contentKey {
	data := binary.BigEndian.AppendUint64(nil, uint64(len(adds)))
	for _, version := range adds {
		data = version.appendContents(data)
	}
	for _, keys := range sortRanges(replace) {
		data = appendRange(data, keys.GetStart(), keys.GetEnd())
	}
	return hashContents("replacement", dataset, data)
}

// isInEffect reports whether a change, or its last successor, is pending or visible.
func (s *State) isInEffect(id uint64) bool {
	for {
		ending, hasEnded := s.history.outcomes.Get(id)
		if ending.state != pb.ChangeState_CHANGE_STATE_SUPERSEDED {
			return !hasEnded || ending.state == pb.ChangeState_CHANGE_STATE_VISIBLE
		}
		id = ending.number
	}
}

// addTombstone keeps an earlier one that is in effect, because the later change may still fail.
func (s *State) addTombstone(entry tombstone) {
	if earlier, found := s.history.tombstones.Get(entry); !found || !s.isInEffect(earlier.change) {
		s.history.tombstones.Set(entry)
	}
}

// recordRemovals adds the tombstones of a change that has just entered the head.
func (s *State) recordRemovals(change *Change) {
	for _, version := range change.Removes {
		successor, _ := change.Dataset.head.Get(version.Start)
		s.addTombstone(tombstone{s.getChunkKey(version, successor), change.ID, version.ID})
	}
	if change.replacementKey != nil {
		s.addTombstone(tombstone{*change.replacementKey, change.ID, s.lastVersion})
		// A checkpoint does not have these, so nothing may read them after the submission.
		change.replacementKey, change.replacedRanges = nil, nil
	}
}

// explainOutdated returns why adding version would undo a later change, or "".
func (s *State) explainOutdated(version *Version) string {
	if s.history.tombstones.Len() == 0 {
		return ""
	}
	current, _ := version.Dataset.head.Get(version.Start)
	if current != nil && current.isIdentical(version) {
		return ""
	}
	entry, found := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, current)})
	if !found {
		return ""
	}
	if s.isInEffect(entry.change) {
		return fmt.Sprintf("chunk %d:%d is outdated: it was submitted before, as version %d, and change %d replaced or deleted it",
			version.Start, version.End, entry.version, entry.change)
	}
	for newer := range version.Dataset.iterateHead(version.Start, version.End) {
		if newer.ID > entry.version {
			return fmt.Sprintf("chunk %d:%d is outdated: it was submitted before, as version %d, and version %d is newer",
				version.Start, version.End, entry.version, newer.ID)
		}
	}
	if changeID := s.findLaterDeletion(version, entry.version); changeID != 0 {
		return fmt.Sprintf("chunk %d:%d is outdated: it was submitted before, as version %d, and change %d deleted keys of its range",
			version.Start, version.End, entry.version, changeID)
	}
	return ""
}

// skipOutdated returns the additions that undo no later change, and counts the others.
func (s *State) skipOutdated(change *Change, adds []*Version) []*Version {
	return slices.DeleteFunc(adds, func(version *Version) bool {
		reason := s.explainOutdated(version)
		if reason != "" {
			change.skippedCount++
			change.skipReason = cmp.Or(change.skipReason, reason)
		}
		return reason != ""
	})
}

// refuseOutdated refuses a request that repeats an earlier one and would undo a later change.
func (s *State) refuseOutdated(adds []*Version) error {
	for _, version := range adds {
		if reason := s.explainOutdated(version); reason != "" {
			return Errorf(Conflict, "%s. Nothing was changed; to revert deliberately, set force (--force)", reason)
		}
	}
	return nil
}

// findEarlierReplacement returns the tombstone of the same request, if the change replaces a range.
func (s *State) findEarlierReplacement(change *Change) (tombstone, bool) {
	if change.replacementKey == nil {
		return tombstone{}, false
	}
	return s.history.tombstones.Get(tombstone{key: *change.replacementKey})
}

// refuseRepeatedReplacement refuses a repeated request that would remove a chunk submitted after its first run.
func (s *State) refuseRepeatedReplacement(change *Change) error {
	earlier, found := s.findEarlierReplacement(change)
	newer := change.findNewerRemoval(earlier.version)
	if !found || newer == nil {
		return nil
	}
	return Errorf(Conflict, "the request repeats change %d, and would remove chunk %d:%d (version %d), which was submitted after it. "+
		"Nothing was changed; to remove it deliberately, set force (--force)", earlier.change, newer.Start, newer.End, newer.ID)
}

// findNewerRemoval returns a removed version with an ID above versionID, or nil.
func (c *Change) findNewerRemoval(versionID uint64) *Version {
	if index := slices.IndexFunc(c.Removes, func(version *Version) bool { return version.ID > versionID }); index >= 0 {
		return c.Removes[index]
	}
	return nil
}

// isDeliberate reports whether the request may undo later changes. A caller that
// names the current versions has seen them; one that expects none may be a rerun.
func isDeliberate(request *pb.ChangeRequest) bool {
	return request.GetForce() || slices.ContainsFunc(request.GetExpectedVersions(), func(id uint64) bool { return id != 0 })
}
