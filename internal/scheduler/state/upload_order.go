package state

import (
	"encoding/binary"
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file dates a put by the beginning of its first run. A put that is slow,
// or fails and is repeated, then cannot undo a change that began later. Likewise, it dates
// every chunk of an import by the import's first change.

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
	s.recordBeginning(version.getUploadKey(), version.Dataset, []*Version{version}, target.GetReplace(), target.GetBeginning())
}

// recordEarlierBeginning precedes a request whose job began at position. It returns the new tombstones.
func (s *State) recordEarlierBeginning(request *pb.ChangeRequest, position *pb.HistoryPosition) []tombstone {
	dataset := s.Dataset(request.GetDataset())
	adds, err := parseAdditions(dataset, request.GetAdd())
	if err != nil || dataset == nil || request.GetImportHash() == 0 {
		return nil
	}
	return s.recordBeginning(getImportKey(dataset, request.GetImportHash()), dataset, adds, request.GetReplace(), position)
}

// withdrawBeginnings follows the refusal of request. That is no first run, unless the beginnings are its cause.
func (s *State) withdrawBeginnings(request *pb.ChangeRequest, beginnings []tombstone) {
	for _, entry := range beginnings {
		s.history.tombstones.Delete(entry)
	}
	if _, err := s.processRequest(request, nil, func(*Change, []receipt) (*pb.Change, error) { return nil, nil }); err == nil {
		for _, entry := range beginnings {
			s.history.tombstones.Set(entry)
		}
	}
}

// recordBeginning returns the new tombstones.
func (s *State) recordBeginning(key contentKey, dataset *Dataset, adds []*Version, replace []*pb.KeyRange, position *pb.HistoryPosition) (added []tombstone) {
	beginning := HistoryPosition{s.lastChange, s.lastVersion, s.getNextUploadSequence()}.LimitTo(position)
	entries := []tombstone{{key: key, change: beginning.Change, version: beginning.Version, sequence: beginning.Sequence}}
	if len(replace) > 0 {
		entries = append(entries, tombstone{key: getReplacementKey(dataset, adds, replace), version: beginning.Version, sequence: beginning.Change + 1})
	}
	for _, entry := range entries {
		if _, found := s.history.tombstones.Get(entry); !found {
			s.history.tombstones.Set(entry)
			added = append(added, entry)
		}
	}
	return added
}

func getImportKey(dataset *Dataset, importHash uint64) contentKey {
	return hashContents("import beginning", dataset, binary.BigEndian.AppendUint64(nil, importHash))
}

// recordImportBeginning precedes the assignment of the change's IDs.
func (s *State) recordImportBeginning(change *Change) {
	if change.request.GetImportHash() == 0 {
		return
	}
	key := getImportKey(change.Dataset, change.request.GetImportHash())
	beginning := s.addFirstTombstone(tombstone{key: key, change: s.lastChange, version: s.lastVersion, sequence: s.getNextUploadSequence()})
	for _, version := range change.Adds {
		beginning.key = version.getUploadKey()
		s.addFirstTombstone(beginning)
	}
}

// addFirstTombstone keeps an earlier entry with the same key, and returns the stored one.
func (s *State) addFirstTombstone(entry tombstone) tombstone {
	if earlier, found := s.history.tombstones.Get(entry); found {
		return earlier
	}
	s.history.tombstones.Set(entry)
	return entry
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

// explainChangeSince describes a change of the range of version that began after the action
// whose beginning has key, or returns "".
func (s *State) explainChangeSince(version *Version, action string, key contentKey) string {
	beginning, found := s.history.tombstones.Get(tombstone{key: key})
	if !found {
		return ""
	}
	dataset, firstRun := version.Dataset, tombstone{version: beginning.version, sequence: beginning.change + 1}
	for newer := range dataset.iterateHead(version.Start, version.End) {
		if s.wasRequestedAfter(newer, firstRun) && !s.isFromEarlierUpload(newer, beginning) {
			return fmt.Sprintf("chunk %d:%d is outdated: version %d was submitted after its first %s began", version.Start, version.End, newer.ID, action)
		}
	}
	for _, changeID := range dataset.deletedRanges.findChanges(version.getKeys(), beginning.change) {
		if entry, _ := s.history.deletions.Get(changeID); s.isInEffect(dataset, changeID) && !s.repeatsEarlierDeletion(entry, beginning.change) {
			return fmt.Sprintf("chunk %d:%d is outdated: change %d deleted keys of its range after its first %s began", version.Start, version.End, changeID, action)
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
