package frozen

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// This file decides whether an import may skip an outdated chunk. A skip is no
// failure, so it needs a change that certainly began later. Otherwise the import is refused.

// getDeliberateVersionKey has an entry for each version that a deliberate change or a revert added.
func getDeliberateVersionKey(dataset *Dataset, versionID uint64) contentKey {
	return hashContents("deliberate version", dataset, binary.BigEndian.AppendUint64(nil, versionID))
}

// getDeliberateRangesKey has an entry for each deliberate change or revert that replaced a range.
func getDeliberateRangesKey(dataset *Dataset, changeID uint64) contentKey {
	return hashContents("deliberate ranges", dataset, binary.BigEndian.AppendUint64(nil, changeID))
}

// markDeliberateChange records that change counts as of its commit, although its command may have begun long before.
func (s *State) markDeliberateChange(change *Change) {
	for _, version := range change.Adds {
		s.history.tombstones.Set(tombstone{key: getDeliberateVersionKey(change.Dataset, version.ID)})
	}
	if len(change.request.GetReplace()) > 0 {
		s.history.tombstones.Set(tombstone{key: getDeliberateRangesKey(change.Dataset, change.ID)})
	}
}

// isOrderInDoubt requires an outdated version. It reports whether every change that outdates it may have begun before it.
func (s *State) isOrderInDoubt(version *Version, importHash uint64) bool {
	current, _ := version.Dataset.head.Get(version.Start)
	if !s.HasVersion3() {
		return false
	}
	if s.explainEarlierSubmission(version, current) != "" {
		return !slices.ContainsFunc(s.listEarlierKeys(version, current), func(key contentKey) bool {
			submission, found := s.history.tombstones.Get(tombstone{key: key})
			isUnpublished := submission.change == 0 || s.wasAborted(version.Dataset, submission.change)
			return found && s.explainLaterChange(version, submission) != "" && (!isUnpublished || s.hasCommandAfterSubmission(version, submission, importHash))
		})
	}
	_, chunkKey := s.selectBeginningKey(version, current)
	return !slices.ContainsFunc([]contentKey{getImportKey(version.Dataset, importHash), chunkKey}, func(key contentKey) bool {
		beginning, found := s.history.tombstones.Get(tombstone{key: key})
		return found && !s.mayHaveUnknownTime(beginning) && s.hasCertainlyLaterChange(version, beginning)
	})
}

// hasCommandAfterSubmission is explainLaterChange for an aborted or skipped submission, without the changes
// whose commands may have begun before that of version, as the rerun of an earlier failure has.
func (s *State) hasCommandAfterSubmission(version *Version, submission tombstone, importHash uint64) bool {
	dataset := version.Dataset
	beginning, hasBeginning := s.findChunkBeginning(version, getImportKey(dataset, importHash))
	beganLater := func(beginningKeys ...contentKey) bool {
		for _, key := range beginningKeys {
			if other, found := s.history.tombstones.Get(tombstone{key: key}); found {
				return other.version >= submission.version || hasBeginning && !s.mayHaveUnknownTime(beginning) && beginning.beganBefore(other)
			}
		}
		return true
	}
	wasAbortedEarlier := func(key contentKey) bool {
		other, found := s.history.tombstones.Get(tombstone{key: key})
		return found && other.version < submission.version && s.wasAborted(dataset, other.change)
	}
	for newer := range dataset.iterateHead(version.Start, version.End) {
		if !s.wasRequestedAfter(newer, submission) || slices.ContainsFunc(s.listObjectKeys(newer), wasAbortedEarlier) {
			continue
		}
		// Such a put shares the upload key and chunk key of version, so neither dates it. A skip omits only the URL.
		isPutOfSameChunk := newer.Start == version.Start && version.hasSameBytes(newer) && s.isUpload(newer.URL) &&
			cmp.Or(version.declaredFormat, newer.Format) == newer.Format
		if isPutOfSameChunk || beganLater(getVersionBeginningKey(dataset, newer.ID), newer.getUploadKey()) && !wasAbortedEarlier(s.getChunkKey(newer, nil)) {
			return true
		}
	}
	return slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy), func(changeID uint64) bool {
		entry, _ := s.history.deletions.Get(changeID)
		return entry.submitVersion >= submission.version && s.isInEffect(dataset, changeID) &&
			!s.repeatsEarlierDeletion(entry, cmp.Or(submission.sequence, submission.change)) && beganLater(getDeletionBeginningKey(dataset, changeID))
	})
}

// mayHaveUnknownTime reports whether RewindPosition moved beginning before every change. It does
// that if the client does not know its start time, or if the times of the changes have been discarded.
func (s *State) mayHaveUnknownTime(beginning tombstone) bool {
	firstEndedID, _, hasEnded := s.history.outcomes.Min()
	firstPendingID, _, hasPending := s.pendingChanges.Min()
	return beginning.sequence == 0 && (!hasEnded || beginning.change < firstEndedID) && (!hasPending || beginning.change < firstPendingID)
}

// hasCertainlyLaterChange is explainChangeAfter without the changes whose commands may have begun before beginning.
func (s *State) hasCertainlyLaterChange(version *Version, beginning tombstone) bool {
	dataset := version.Dataset
	// A change without a recorded beginning began at its commit, unless it is deliberate.
	beganLater := func(deliberateKey contentKey, beginningKeys ...contentKey) bool {
		_, isDeliberate := s.history.tombstones.Get(tombstone{key: deliberateKey})
		for _, key := range beginningKeys {
			if other, found := s.history.tombstones.Get(tombstone{key: key}); found {
				return other.change > beginning.change || !isDeliberate && beginning.beganBefore(other)
			}
		}
		return !isDeliberate
	}
	for newer := range dataset.iterateHead(version.Start, version.End) {
		beginningKeys := []contentKey{getVersionBeginningKey(dataset, newer.ID)}
		// A move shares the upload key of newer, and has stored its own beginning there if newer had none.
		upload, _ := s.history.tombstones.Get(tombstone{key: newer.getUploadKey()})
		if upload.key = beginning.key; upload != beginning || !version.hasSameBytes(newer) {
			beginningKeys = append(beginningKeys, newer.getUploadKey())
		}
		if s.isLaterVersion(newer, beginning) && beganLater(getDeliberateVersionKey(dataset, newer.ID), beginningKeys...) {
			return true
		}
	}
	return slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), beginning.change), func(changeID uint64) bool {
		return s.isLaterDeletion(dataset, changeID, beginning) &&
			beganLater(getDeliberateRangesKey(dataset, changeID), getDeletionBeginningKey(dataset, changeID))
	})
}
