package frozen

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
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

// earlierReleaseKey has a discarded entry if a restore has discarded changes from below command version 3.
var earlierReleaseKey = contentKey([]byte("disc old release"))

// inheritDiscardedHistory takes the state of the same cluster that a restore replaces.
func (s *State) inheritDiscardedHistory(replaced *State) {
	addEntry := func(entry tombstone) {
		if earlier, found := s.findDiscardedEntry(entry.key); !found || entry.version < earlier.version {
			s.setDiscardedEntry(entry.key, entry)
		}
	}
	s.recordDiscardedHistoryEnd(replaced)
	if !s.isChangeOfBackup(replaced.lastUndatedChange) {
		s.setDiscardedEntry(earlierReleaseKey, tombstone{})
	}
	backupTombstones := s.history.tombstones.Copy()
	for entry := range replaced.history.tombstones.Scan {
		// A beginning without a sequence may have been moved before the repeated changes.
		_, isRepeated := replaced.findDiscardedEntry(entry.key)
		isRewound := isRepeated && entry.key != getDiscardedKey(entry.key) && entry.sequence == 0 && entry.unixMicroseconds != 0
		// Another change means that the contents were submitted again after the backup.
		if stored, found := backupTombstones.Get(entry); (!found || stored.change != entry.change) && !isRewound {
			addEntry(entry)
		}
	}
	for version := range replaced.Versions() {
		if s.Version(version.ID) != nil {
			continue
		}
		for _, entry := range s.listEarlierReleaseUploads(version, replaced) {
			addEntry(entry)
		}
		if version.IsLive() {
			addEntry(tombstone{key: replaced.getChunkKey(version, nil), version: version.ID})
			addEntry(tombstone{key: replaced.getStoredObjectKey(version, version.Format), version: version.ID})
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

// listEarlierReleaseUploads returns the discarded entries that an earlier release stored under the URL of an upload
// of the bytes of version. Their keys have anyUploadURL instead, because the repetition uploads to another URL.
func (s *State) listEarlierReleaseUploads(version *Version, replaced *State) (entries []tombstone) {
	prefix := hex.EncodeToString(version.SHA256[:])
	replaced.uploads.Ascend(prefix, func(name string, uploaded upload) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		for _, format := range objectKeyFormats {
			if entry, found := s.findDiscardedEntry(version.getObjectKey(format, uploaded.url)); found {
				entry.key = version.getObjectKey(format, anyUploadURL)
				entries = append(entries, entry)
			}
		}
		return true
	})
	return entries
}

// isCancellationOf excludes the effect of a dataset's deletion, which the restore undoes, and
// another change that got the same ID after a loss of commits. status may be nil.
func (s *State) isCancellationOf(status *pb.Change, change *Change) bool {
	dataset, _ := s.datasets.Get(change.Dataset.Name)
	return status.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED && status.GetDataset() == change.Dataset.Name &&
		(change.ID > dataset.deletedBy || status.GetError() == cancellationMessage) &&
		(status.GetSubmittedAtUnixMilliseconds() == 0 || status.GetSubmittedAtUnixMilliseconds() == change.submittedAt)
}

// findDiscardedEntry returns the tombstone that key had in a discarded history.
func (s *State) findDiscardedEntry(key contentKey) (tombstone, bool) {
	return s.history.tombstones.Get(tombstone{key: getDiscardedKey(key)})
}

func (s *State) setDiscardedEntry(key contentKey, entry tombstone) {
	entry.key = getDiscardedKey(key)
	s.history.tombstones.Set(entry)
}

func (s *State) mayHaveDiscardedHistory() bool { return s.HasVersion3() && len(s.epochChanges) > 0 }

// getFirstVersionID returns the ID that the contents of version had in a discarded history, or else its own.
func (s *State) getFirstVersionID(version *Version) uint64 {
	if entry, found := s.history.tombstones.Get(tombstone{key: getDeliberateContentsKey(version)}); found {
		return entry.version
	}
	if !s.mayHaveDiscardedHistory() {
		return version.ID
	}
	// If the backup has a tombstone of the bytes, their discarded entry is missing, or is that of a later return.
	entry, _ := s.findDiscardedEntry(s.getChunkKey(version, nil))
	firstID := cmp.Or(s.findDiscardedObjectID(version), entry.version, version.ID)
	if entry.isFromEarlierRelease() {
		// That removal stored no URL or format, so their entry may be that of a later return.
		firstID = min(firstID, entry.version)
	}
	return min(version.ID, firstID)
}

// findDiscardedObjectID returns the first ID that the bytes, URL and format of version had in a discarded history, or zero.
func (s *State) findDiscardedObjectID(version *Version) (firstID uint64) {
	for _, key := range s.listObjectKeys(version) {
		if entry, found := s.findDiscardedEntry(key); found && (firstID == 0 || entry.version < firstID) {
			firstID = entry.version
		}
	}
	return firstID
}

func getFirstCommitKey(change *Change) contentKey {
	return hashContents("first commit", change.Dataset, change.replacementKey[:])
}

// recordFirstCommit stores the last version ID at the first change of a replacement, if versions were issued since
// its beginning. It precedes recordRemovals. A rebuild and a repetition keep the date of their first run.
func (s *State) recordFirstCommit(change *Change) {
	earlier, found := s.findEarlierReplacement(change)
	if !found || earlier.change != 0 || earlier.sequence <= change.Dataset.deletedBy || earlier.version+uint64(len(change.Adds)) >= s.lastVersion {
		return
	}
	if firstRun, _ := s.findDiscardedEntry(*change.replacementKey); firstRun.change == 0 {
		s.history.tombstones.Set(tombstone{key: getFirstCommitKey(change), version: s.lastVersion})
	}
}

// findDiscardedReplacement returns the discarded first run of change, which must have a replacementKey. Its version
// is that of its first commit, if it had one, because it followed the commands that began before it.
func (s *State) findDiscardedReplacement(change *Change) (tombstone, bool) {
	firstRun, found := s.findDiscardedEntry(*change.replacementKey)
	commit, _ := s.findDiscardedEntry(getFirstCommitKey(change))
	firstRun.version = max(firstRun.version, commit.version)
	return firstRun, found
}

func (s *State) repeatsDiscardedVersion(version *Version) bool {
	return s.HasRestoreSince(s.getFirstVersionID(version))
}

// recordDiscardedRepetition dates a repeated deletion or deliberate change by its first run. It follows the update of the head.
func (s *State) recordDiscardedRepetition(change *Change) {
	if !s.HasVersion3() {
		return
	}
	s.recordFirstCommit(change)
	if isDeliberate(change.request) {
		s.recordDeliberateChange(change)
	} else if change.replacementKey != nil {
		if firstRun, found := s.findDiscardedReplacement(change); found {
			s.setDiscardedEntry(getRepeatedDeletionKey(change.Dataset, change.ID), firstRun)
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
		for _, firstRun := range s.recordOccurrence("deliberate deletion", dataset, emptiedRanges, s.lastVersion) {
			if s.findLaterVersion(change.Removes, firstRun.version) == nil {
				s.setDiscardedEntry(getRepeatedDeletionKey(dataset, change.ID), firstRun)
				break
			}
		}
	}
	for _, version := range change.Adds {
		firstID := version.ID
		for _, firstRun := range s.recordOccurrence("deliberate addition", dataset, version.appendContents(nil), version.ID) {
			if !s.wouldUndoLaterChange(version, FindOverlapping(change.Removes, version.Start, version.End), firstRun.version) {
				firstID = firstRun.version
				break
			}
		}
		// A later version with a new URL would otherwise get the date of bytesEntry.
		bytesEntry, found := s.findDiscardedEntry(s.getChunkKey(version, nil))
		if s.getFirstVersionID(version) != firstID || found && bytesEntry.version < firstID {
			s.history.tombstones.Set(tombstone{key: getDeliberateContentsKey(version), version: firstID})
		}
	}
}

// recordOccurrence stores versionID for the next occurrence of contents, which deliberate changes can
// write many times. It returns the entries that discarded histories have for this occurrence and the later ones.
func (s *State) recordOccurrence(kind string, dataset *Dataset, contents []byte, versionID uint64) (discardedRuns []tombstone) {
	contentsKey, isRecorded := hashContents(kind, dataset, contents), false
	for index := uint64(0); ; index++ {
		entry := tombstone{key: hashContents("occurrence", dataset, binary.BigEndian.AppendUint64(contentsKey[:], index)), version: versionID, sequence: s.lastChange}
		if _, found := s.history.tombstones.Get(entry); found {
			continue
		}
		if !isRecorded {
			s.history.tombstones.Set(entry)
			isRecorded = true
		}
		run, found := s.findDiscardedEntry(entry.key)
		if !found {
			return discardedRuns
		}
		discardedRuns = append(discardedRuns, run)
	}
}

// mayFollowUnrecordedOccurrence reports whether a deliberate change of the range of version may repeat one of
// an earlier release, which stored no occurrences. It counts as new, and keeps that date after a further restore.
func (s *State) mayFollowUnrecordedOccurrence(version *Version) bool {
	if _, found := s.findDiscardedEntry(earlierReleaseKey); !found {
		return false
	}
	dataset := version.Dataset
	for current := range dataset.iterateHead(version.Start, version.End) {
		if s.hasTombstone(getDeliberateVersionKey(dataset, current.ID)) || s.hasTombstone(getDeliberateContentsKey(current)) {
			return true
		}
	}
	for _, keys := range dataset.findEmptyRanges([]*pb.KeyRange{{Start: version.Start, End: version.End}}) {
		for _, changeID := range dataset.deletedRanges.findChanges(keys, dataset.deletedBy) {
			if s.hasTombstone(getDeliberateRangesKey(dataset, changeID)) {
				return true
			}
		}
	}
	return false
}

func (s *State) hasTombstone(key contentKey) bool {
	_, found := s.history.tombstones.Get(tombstone{key: key})
	return found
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

func describeOutdatedRepetition(version *Version) string {
	return fmt.Sprintf("the request repeats one that a restore discarded, and a later change has altered the keys %d:%d", version.Start, version.End)
}

// refuseDiscardedRepetition checks the first repetition of a discarded request. Later ones have ordinary tombstones.
func (s *State) refuseDiscardedRepetition(change *Change) error {
	if !s.mayHaveDiscardedHistory() || change.reverts != 0 {
		return nil
	}
	newRefusal := func(version *Version) error {
		return Errorf(Conflict, "%s. Nothing was changed; leave that range out, or to undo the later change, set force (--force)", describeOutdatedRepetition(version))
	}
	if earlier, _ := s.findEarlierReplacement(change); change.replacementKey != nil && earlier.change == 0 {
		if firstRun, found := s.findDiscardedReplacement(change); found {
			if version := s.findLaterVersion(change.Removes, firstRun.version); version != nil {
				return newRefusal(version)
			}
		}
	}
	for _, version := range change.Adds {
		if s.isOutdatedRepetition(version, change.request) {
			return newRefusal(version)
		}
	}
	return nil
}

// isOutdatedRepetition dates version by its discarded submission, or else by the discarded beginning of its upload or import.
func (s *State) isOutdatedRepetition(version *Version, request *pb.ChangeRequest) bool {
	if !s.mayHaveDiscardedHistory() || isDeliberate(request) {
		return false
	}
	dataset, key := version.Dataset, s.getChunkKey(version, nil)
	current, _ := dataset.head.Get(version.Start)
	if version.hasSameBytes(current) {
		return s.isOutdatedObjectRepetition(version, current, request)
	}
	if _, wasSubmitted := s.history.tombstones.Get(tombstone{key: key}); wasSubmitted {
		return false
	}
	if firstRun, found := s.findDiscardedEntry(key); found {
		return s.wouldUndoLaterChange(version, slices.Collect(dataset.iterateHead(version.Start, version.End)), firstRun.version)
	}
	return s.hasChangeSinceBeginning(version, version.getUploadKey()) || s.hasChangeSinceImport(version, request)
}

// isOutdatedObjectRepetition is isOutdatedRepetition for a version that can change only the URL or format of current.
func (s *State) isOutdatedObjectRepetition(version, current *Version, request *pb.ChangeRequest) bool {
	if current.isIdentical(version) || s.storesChunkAgain(version, current) {
		return false
	}
	// The discarded entry of a skipped move has the date of the skip.
	if s.hasChangeSinceBeginning(version, version.getObjectBeginningKey()) {
		return true
	}
	if firstID := s.findDiscardedObjectID(version); firstID != 0 {
		return s.getFirstVersionID(current) > firstID || !s.isDeliberateReturn(current) && cmp.Or(s.findDiscardedObjectID(current), current.ID) > firstID
	}
	return s.isUploadOf(version, current) && s.hasChangeSinceBeginning(version, version.getUploadKey()) || s.hasChangeSinceImport(version, request)
}

// isDeliberateReturn reports whether a deliberate change added version, whose bytes, URL and format had been submitted
// before. If the backup has that tombstone, a discarded history has none of its own.
func (s *State) isDeliberateReturn(version *Version) bool {
	return s.hasTombstone(getDeliberateVersionKey(version.Dataset, version.ID)) && slices.ContainsFunc(s.listObjectKeys(version), s.hasTombstone)
}

func (s *State) hasChangeSinceImport(version *Version, request *pb.ChangeRequest) bool {
	return request.GetImportHash() != 0 && s.hasChangeSinceBeginning(version, getImportKey(version.Dataset, request.GetImportHash()))
}

// wouldUndoLaterChange reports whether one of replaced, or a deletion of keys of version, first ran after version firstID.
func (s *State) wouldUndoLaterChange(version *Version, replaced []*Version, firstID uint64) bool {
	return s.findLaterVersion(replaced, firstID) != nil ||
		s.hasLaterDeletion(version, func(firstRun tombstone) bool { return firstRun.version >= firstID })
}

// hasChangeSinceBeginning is explainChangeSince for the discarded beginning that has key.
func (s *State) hasChangeSinceBeginning(version *Version, key contentKey) bool {
	beginning, found := s.findDiscardedEntry(key)
	if !found {
		return false
	}
	for other := range version.Dataset.iterateHead(version.Start, version.End) {
		upload, hasUpload := s.findDiscardedEntry(other.getUploadKey())
		if own, found := s.findDiscardedEntry(getVersionBeginningKey(other.Dataset, other.ID)); found {
			upload = own
		}
		_, hasReturned := s.history.tombstones.Get(tombstone{key: getDeliberateContentsKey(other)})
		beganEarlier := hasUpload && !hasReturned && upload.change <= beginning.change && upload.beganBefore(beginning)
		if s.getFirstVersionID(other) > beginning.version && !beganEarlier {
			return true
		}
	}
	return s.hasLaterDeletion(version, func(firstRun tombstone) bool { return max(firstRun.change, firstRun.sequence) > beginning.change })
}

// hasLaterDeletion reports whether keys of version have a deletion in effect whose first run satisfies isLater.
func (s *State) hasLaterDeletion(version *Version, isLater func(firstRun tombstone) bool) bool {
	dataset := version.Dataset
	return slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy), func(changeID uint64) bool {
		firstRun, isRepeated := s.findDiscardedEntry(getRepeatedDeletionKey(dataset, changeID))
		if entry, _ := s.history.deletions.Get(changeID); !isRepeated {
			firstRun = tombstone{version: entry.submitVersion, sequence: changeID}
		}
		return isLater(firstRun) && s.isInEffect(dataset, changeID)
	})
}
