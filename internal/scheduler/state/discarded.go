package state

import (
	"encoding/binary"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps the order of the changes that an in-place restore discards. A repetition is
// dated by its first run, so it cannot undo a later change, whether that one is new or also repeated.

// cancellationMessage tells a requested cancellation from the effect of a dataset's deletion.
const cancellationMessage = "cancelled on request"

// getDiscardedKey is idempotent, so that an entry survives a further restore.
func getDiscardedKey(key contentKey) contentKey {
	copy(key[:], "disc")
	return key
}

func getRepeatedDeletionKey(dataset *Dataset, changeID uint64) contentKey {
	return hashContents("repeated deletion", dataset, binary.BigEndian.AppendUint64(nil, changeID))
}

// getDeliberateContentsKey dates contents by their last deliberate addition, until a restore discards that one.
func getDeliberateContentsKey(version *Version) contentKey {
	return hashContents("deliberate contents", version.Dataset, version.appendContents(nil))
}

// inheritDiscardedHistory takes the state of the same cluster that a restore replaces.
func (s *State) inheritDiscardedHistory(replaced *State) {
	addEntry := func(key contentKey, version uint64) {
		if earlier, found := s.findDiscardedVersion(key); !found || version < earlier {
			s.setDiscardedVersion(key, version)
		}
	}
	backupTombstones := s.history.tombstones.Copy()
	for entry := range replaced.history.tombstones.Scan {
		if _, found := backupTombstones.Get(entry); !found {
			addEntry(entry.key, entry.version)
		}
	}
	for version := range replaced.Versions() {
		if version.IsLive() && s.Version(version.ID) == nil {
			addEntry(replaced.getChunkKey(version, nil), version.ID)
		}
	}
	s.beginTransaction()
	for _, change := range slices.Collect(s.PendingChanges()) {
		if status, _ := replaced.GetChange(change.ID); change.IsPending() && replaced.isCancellationOf(status, change) {
			s.abortChange(change, status.GetState(), status.GetError())
		}
	}
	s.transaction.numbered = false // Every node gets the restored state in full.
	s.commitTransaction()
}

// isCancellationOf excludes the effect of a dataset's deletion, which the restore undoes, and
// another change that got the same ID after a loss of commits. status may be nil.
func (s *State) isCancellationOf(status *pb.Change, change *Change) bool {
	dataset, _ := s.datasets.Get(change.Dataset.Name)
	return status.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED && status.GetDataset() == change.Dataset.Name &&
		(change.ID > dataset.deletedBy || status.GetError() == cancellationMessage) &&
		(status.GetSubmittedAtUnixMilliseconds() == 0 || status.GetSubmittedAtUnixMilliseconds() == change.submittedAt)
}

// findDiscardedVersion returns the tombstone.version that key had in a discarded history.
func (s *State) findDiscardedVersion(key contentKey) (uint64, bool) {
	entry, found := s.history.tombstones.Get(tombstone{key: getDiscardedKey(key)})
	return entry.version, found
}

func (s *State) setDiscardedVersion(key contentKey, version uint64) {
	s.history.tombstones.Set(tombstone{key: getDiscardedKey(key), version: version})
}

func (s *State) mayHaveDiscardedHistory() bool { return s.HasVersion3() && len(s.epochChanges) > 0 }

// getFirstVersionID returns the ID that the contents of version had in a discarded history, or else its own.
func (s *State) getFirstVersionID(version *Version) uint64 {
	if entry, found := s.history.tombstones.Get(tombstone{key: getDeliberateContentsKey(version)}); found {
		return entry.version
	}
	if id, found := s.findDiscardedVersion(s.getChunkKey(version, nil)); found {
		return id
	}
	return version.ID
}

// recordDiscardedRepetition dates a repeated deletion or deliberate change by its first run. It follows the update of the head.
func (s *State) recordDiscardedRepetition(change *Change) {
	if !s.HasVersion3() {
		return
	}
	if isDeliberate(change.request) {
		s.recordDeliberateChange(change)
	} else if change.replacementKey != nil {
		if version, found := s.findDiscardedVersion(*change.replacementKey); found {
			s.setDiscardedVersion(getRepeatedDeletionKey(change.Dataset, change.ID), version)
		}
	}
}

// recordDeliberateChange also handles a revert. Each addition, and the deletion, counts as new
// unless it repeats a discarded deliberate one and undoes no change that followed that one.
func (s *State) recordDeliberateChange(change *Change) {
	dataset := change.Dataset
	var emptiedRanges []byte
	for _, keys := range dataset.findEmptyRanges(change.request.GetReplace()) {
		emptiedRanges = appendRange(emptiedRanges, keys.start, keys.end)
	}
	if len(emptiedRanges) > 0 {
		for _, id := range s.recordOccurrence("deliberate deletion", dataset, emptiedRanges, s.lastVersion) {
			if s.findLaterVersion(change.Removes, id) == nil {
				s.setDiscardedVersion(getRepeatedDeletionKey(dataset, change.ID), id)
				break
			}
		}
	}
	for _, version := range change.Adds {
		firstID := version.ID
		for _, id := range s.recordOccurrence("deliberate addition", dataset, version.appendContents(nil), version.ID) {
			if s.findLaterVersion(FindOverlapping(change.Removes, version.Start, version.End), id) == nil && !s.hasDeletionSince(version, id) {
				firstID = id
				break
			}
		}
		if s.getFirstVersionID(version) != firstID {
			s.history.tombstones.Set(tombstone{key: getDeliberateContentsKey(version), version: firstID})
		}
	}
}

// recordOccurrence stores versionID for the next occurrence of contents, which deliberate changes can
// write many times. It returns the IDs that discarded histories have for this occurrence and the later ones.
func (s *State) recordOccurrence(kind string, dataset *Dataset, contents []byte, versionID uint64) (discardedIDs []uint64) {
	contentsKey, isRecorded := hashContents(kind, dataset, contents), false
	for index := uint64(0); ; index++ {
		entry := tombstone{key: hashContents("occurrence", dataset, binary.BigEndian.AppendUint64(contentsKey[:], index)), version: versionID}
		if _, found := s.history.tombstones.Get(entry); found {
			continue
		}
		if !isRecorded {
			s.history.tombstones.Set(entry)
			isRecorded = true
		}
		id, found := s.findDiscardedVersion(entry.key)
		if !found {
			return discardedIDs
		}
		discardedIDs = append(discardedIDs, id)
	}
}

// findLaterVersion returns one of versions whose first run followed lastID, or nil.
func (s *State) findLaterVersion(versions []*Version, lastID uint64) *Version {
	for _, version := range versions {
		if s.getFirstVersionID(version) > lastID {
			return version
		}
	}
	return nil
}

// refuseDiscardedRepetition checks the first repetition of a discarded request. Later ones have ordinary tombstones.
func (s *State) refuseDiscardedRepetition(change *Change) error {
	if !s.mayHaveDiscardedHistory() || change.reverts != 0 {
		return nil
	}
	newRefusal := func(version *Version) error {
		return Errorf(Conflict, "the request repeats one that a restore discarded, and a later change has altered the keys %d:%d. "+
			"Nothing was changed; leave that range out, or to undo the later change, set force (--force)", version.Start, version.End)
	}
	if earlier, _ := s.findEarlierReplacement(change); change.replacementKey != nil && earlier.change == 0 {
		if lastID, found := s.findDiscardedVersion(*change.replacementKey); found {
			if version := s.findLaterVersion(change.Removes, lastID); version != nil {
				return newRefusal(version)
			}
		}
	}
	if index := slices.IndexFunc(change.Adds, s.isOutdatedRepetition); index >= 0 {
		return newRefusal(change.Adds[index])
	}
	return nil
}

func (s *State) isOutdatedRepetition(version *Version) bool {
	dataset, key := version.Dataset, s.getChunkKey(version, nil)
	firstID, found := s.findDiscardedVersion(key)
	if !found {
		firstID, found = s.findDiscardedVersion(version.getUploadKey())
	}
	current, _ := dataset.head.Get(version.Start)
	if _, wasSubmitted := s.history.tombstones.Get(tombstone{key: key}); !found || wasSubmitted || version.hasSameBytes(current) {
		return false
	}
	for other := range dataset.iterateHead(version.Start, version.End) {
		if s.getFirstVersionID(other) > firstID {
			return true
		}
	}
	return s.hasDeletionSince(version, firstID)
}

// hasDeletionSince reports whether keys of version have a deletion whose first run followed firstID.
func (s *State) hasDeletionSince(version *Version, firstID uint64) bool {
	dataset := version.Dataset
	return slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy), func(changeID uint64) bool {
		lastID, isRepeated := s.findDiscardedVersion(getRepeatedDeletionKey(dataset, changeID))
		if entry, _ := s.history.deletions.Get(changeID); !isRepeated {
			lastID = entry.submitVersion
		}
		return lastID >= firstID && s.isInEffect(dataset, changeID)
	})
}
