package state

import (
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file dates a put by the beginning of its first run. A put that is slow,
// or fails and is repeated, then cannot undo a change that began later.

func (v *Version) getUploadKey() contentKey {
	return hashContents("upload beginning", v.Dataset, v.appendContents(nil))
}

// recordUploadBeginning stores the position of the target. It ignores a target whose
// submission would be refused, so that the publisher can remove the cause and try again.
func (s *State) recordUploadBeginning(target *pb.UploadTarget) {
	version := &Version{Dataset: s.Dataset(target.GetDataset()), Start: target.GetKeys().GetStart(), End: target.GetKeys().GetEnd()}
	if version.Dataset == nil || version.Start >= version.End || parseDigest(&version.SHA256, "sha256", target.GetSha256()) != nil {
		return
	}
	if _, err := matchRemovals(version.Dataset, []*Version{version}, target.GetReplace()); err != nil {
		return
	}
	beginning := HistoryPosition{s.lastChange, s.lastVersion, s.getNextUploadSequence()}.LimitTo(target.GetBeginning())
	if len(target.GetReplace()) > 0 {
		replacement := tombstone{key: getReplacementKey(version.Dataset, []*Version{version}, target.GetReplace()), version: beginning.Version, sequence: beginning.Change + 1}
		if _, found := s.history.tombstones.Get(replacement); !found {
			s.history.tombstones.Set(replacement)
		}
	}
	entry := tombstone{key: version.getUploadKey(), change: beginning.Change, version: beginning.Version, sequence: beginning.Sequence}
	if _, found := s.history.tombstones.Get(entry); !found {
		s.history.tombstones.Set(entry)
	}
}

// getNextUploadSequence follows every upload that has begun.
func (s *State) getNextUploadSequence() uint64 {
	return s.GetHistoryPosition().Sequence + maxDelayMilliseconds
}

// renewUploadBeginnings orders the additions of a deliberate change after every upload that has begun.
func (s *State) renewUploadBeginnings(adds []*Version) {
	for _, version := range adds {
		if entry, found := s.history.tombstones.Get(tombstone{key: version.getUploadKey()}); found {
			entry.sequence = s.getNextUploadSequence()
			s.history.tombstones.Set(entry)
		}
	}
}

// explainChangeSinceUpload describes a change of the range of version that began after its upload, or returns "".
func (s *State) explainChangeSinceUpload(version *Version) string {
	beginning, found := s.history.tombstones.Get(tombstone{key: version.getUploadKey()})
	if !found {
		return ""
	}
	dataset, firstRun := version.Dataset, tombstone{version: beginning.version, sequence: beginning.change + 1}
	for newer := range dataset.iterateHead(version.Start, version.End) {
		if s.wasRequestedAfter(newer, firstRun) && !s.isFromEarlierUpload(newer, beginning) {
			return fmt.Sprintf("chunk %d:%d is outdated: version %d was submitted after its first upload began", version.Start, version.End, newer.ID)
		}
	}
	for _, changeID := range dataset.deletedRanges.findChanges(version.getKeys(), beginning.change) {
		if entry, _ := s.history.deletions.Get(changeID); s.isInEffect(dataset, changeID) && !s.repeatsEarlierDeletion(entry, beginning.change) {
			return fmt.Sprintf("chunk %d:%d is outdated: change %d deleted keys of its range after its first upload began", version.Start, version.End, changeID)
		}
	}
	return ""
}

// isFromEarlierUpload reports whether version is the first submission of an upload that began
// before beginning. Contents that have returned, as by a revert or after an abort, are a later change.
func (s *State) isFromEarlierUpload(version *Version, beginning tombstone) bool {
	other, found := s.history.tombstones.Get(tombstone{key: version.getUploadKey()})
	_, wasSubmitted := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	return found && other.sequence < beginning.sequence && !wasSubmitted
}

// repeatsEarlierDeletion reports whether entry retries a change with an ID of at most changeID.
func (s *State) repeatsEarlierDeletion(entry deletion, changeID uint64) bool {
	for entry.previousRun > changeID {
		entry, _ = s.history.deletions.Get(entry.previousRun)
	}
	return entry.previousRun != 0
}
