package frozen

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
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
	if dataset := s.Dataset(target.GetDataset()); dataset != nil {
		s.recordChunkBeginnings(dataset, target.GetImportedChunks(), s.getCommandPosition().LimitTo(target.GetBeginning()).toTombstone(contentKey{}))
	}
	version := &Version{Dataset: s.Dataset(target.GetDataset()), Start: target.GetKeys().GetStart(), End: target.GetKeys().GetEnd()}
	if version.Dataset == nil || version.Start >= version.End || parseDigest(&version.SHA256, "sha256", target.GetSha256()) != nil {
		return
	}
	if _, err := matchRemovals(version.Dataset, []*Version{version}, target.GetReplace()); err != nil {
		return
	}
	s.recordBeginning(version.getUploadKey(), version.Dataset, []*Version{version}, target.GetReplace(), target.GetBeginning())
}

// getEarlierImportKey has an entry if the version was in an import that failed. Unlike the upload key, it has none for a put.
func (v *Version) getEarlierImportKey() contentKey {
	return hashContents("earlier import", v.Dataset, v.appendContents(nil))
}

// getObjectBeginningKey is getEarlierImportKey for the bytes, URL and format, and so tells one move from another.
func (v *Version) getObjectBeginningKey() contentKey {
	objectKey := v.getObjectKey(v.declaredFormat, v.URL)
	return hashContents("object beginning", v.Dataset, objectKey[:])
}

// selectBeginningKey returns the key that dates version in any manifest. current is the head version with the same start, or nil.
func (s *State) selectBeginningKey(version, current *Version) (action string, key contentKey) {
	// An upload's key has neither URL nor format, so a new move or change of the format would find it too.
	if version.hasSameBytes(current) && !s.isUploadOf(version, current) {
		return "import", version.getObjectBeginningKey()
	}
	return "upload", version.getUploadKey()
}

// findChunkBeginning returns the beginning that has key, or that of a failed import of version if it may be earlier.
func (s *State) findChunkBeginning(version *Version, key contentKey) (tombstone, bool) {
	earlierKey := version.getEarlierImportKey()
	if current, _ := version.Dataset.head.Get(version.Start); version.hasSameBytes(current) {
		earlierKey = version.getObjectBeginningKey()
	}
	beginning, found := s.history.tombstones.Get(tombstone{key: key})
	earlier, hasEarlier := s.history.tombstones.Get(tombstone{key: earlierKey})
	if hasEarlier && (!found || earlier.change < beginning.change || earlier.mayPrecede(beginning)) {
		return earlier, true
	}
	return beginning, found
}

// recordChunkBeginnings dates chunks of an import that no change has added, so that another manifest cannot renew them.
func (s *State) recordChunkBeginnings(dataset *Dataset, chunks []*pb.ChunkSpec, beginning tombstone) {
	for _, chunk := range chunks {
		version := &Version{Dataset: dataset, Start: chunk.GetStart(), End: chunk.GetEnd(), URL: chunk.GetUrl(), declaredFormat: chunk.GetFormat()}
		if parseDigest(&version.SHA256, "sha256", chunk.GetSha256()) != nil {
			continue
		}
		for _, beginning.key = range []contentKey{version.getUploadKey(), version.getEarlierImportKey()} {
			s.addFirstTombstone(beginning)
		}
		if version.URL != "" {
			s.recordObjectBeginning(version, beginning)
		}
	}
}

func (s *State) recordObjectBeginning(version *Version, beginning tombstone) {
	if s.HasVersion3() {
		beginning.key = version.getObjectBeginningKey()
		s.addFirstTombstone(beginning)
	}
}

// recordEarlierBeginning precedes a request whose job began at position. It returns the new tombstones.
func (s *State) recordEarlierBeginning(request *pb.ChangeRequest, position *pb.HistoryPosition) []tombstone {
	dataset := s.Dataset(request.GetDataset())
	adds, err := parseAdditions(dataset, request.GetAdd())
	if err != nil || dataset == nil || request.GetImportHash() == 0 {
		return nil
	}
	added := s.recordBeginning(getImportKey(dataset, request.GetImportHash()), dataset, adds, request.GetReplace(), position)
	return append(added, s.recordFirstDeletionRun(dataset, request, position)...)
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
		dataset := s.Dataset(request.GetDataset())
		beginning, _ := s.history.tombstones.Get(tombstone{key: getImportKey(dataset, request.GetImportHash())}) // recordEarlierBeginning has set it.
		s.recordChunkBeginnings(dataset, request.GetAdd(), beginning)
	}
}

// recordBeginning returns the new tombstones.
func (s *State) recordBeginning(key contentKey, dataset *Dataset, adds []*Version, replace []*pb.KeyRange, position *pb.HistoryPosition) (added []tombstone) {
	beginning := s.getCommandPosition().LimitTo(position)
	if _, found := s.history.tombstones.Get(tombstone{key: key}); !found {
		added = append(added, s.addFirstTombstone(beginning.toTombstone(key)))
	}
	if len(replace) > 0 {
		replacementKey := getReplacementKey(dataset, adds, replace)
		added = append(added, s.recordFirstRun(replacementKey, getReplacementBeginningKey(dataset, replacementKey), beginning)...)
	}
	return added
}

// recordFirstRun stores a run without a change, and its beginning, unless runKey has a tombstone. It returns the new tombstones.
func (s *State) recordFirstRun(runKey, beginningKey contentKey, beginning HistoryPosition) []tombstone {
	firstRun := tombstone{key: runKey, version: beginning.Version, sequence: beginning.Change + 1}
	if _, found := s.history.tombstones.Get(firstRun); found {
		return nil
	}
	return []tombstone{s.addFirstTombstone(firstRun), s.addFirstTombstone(beginning.toTombstone(beginningKey))}
}

func getImportKey(dataset *Dataset, importHash uint64) contentKey {
	return hashContents("import beginning", dataset, binary.BigEndian.AppendUint64(nil, importHash))
}

// getVersionBeginningKey has an entry if the upload key of the version has the beginning of another command.
func getVersionBeginningKey(dataset *Dataset, versionID uint64) contentKey {
	return hashContents("version beginning", dataset, binary.BigEndian.AppendUint64(nil, versionID))
}

// getMoveBeginningKey has an entry if an import that was not deliberate added the version, and isNewMove held.
func getMoveBeginningKey(dataset *Dataset, versionID uint64) contentKey {
	return hashContents("move beginning", dataset, binary.BigEndian.AppendUint64(nil, versionID))
}

// isMove reports whether version alters only the URL or format of the current chunk.
func (s *State) isMove(version *Version) bool {
	current, _ := version.Dataset.head.Get(version.Start)
	return version.hasSameBytes(current) && !s.storesChunkAgain(version, current)
}

// isNewMove reports whether version is a move to an imported URL and a format that were never submitted.
func (s *State) isNewMove(version *Version) bool {
	return s.HasVersion3() && s.isMove(version) && !s.isUpload(version.URL) && !slices.ContainsFunc(s.listObjectKeys(version), s.hasTombstone)
}

// isFromEarlierMove reports whether version is the first submission of a move that began before beginning.
func (s *State) isFromEarlierMove(version *Version, beginning tombstone) bool {
	move, found := s.history.tombstones.Get(tombstone{key: getMoveBeginningKey(version.Dataset, version.ID)})
	return found && move.beganBefore(beginning)
}

// recordImportBeginning precedes the assignment of the change's IDs. An import without an import hash begins at its commit.
func (s *State) recordImportBeginning(change *Change) {
	importHash, beginning := change.request.GetImportHash(), s.getCommandPosition().toTombstone(contentKey{})
	if importHash != 0 {
		beginning.key = getImportKey(change.Dataset, importHash)
		beginning = s.addFirstTombstone(beginning)
		for _, version := range change.skipped {
			entry := beginning
			entry.key = version.getUploadKey()
			s.addFirstTombstone(entry)
			if current, _ := change.Dataset.head.Get(version.Start); version.hasSameBytes(current) {
				s.recordObjectBeginning(version, beginning)
			}
		}
	}
	firstRun, wasDiscarded := s.findDiscardedEntry(beginning.key)
	if !wasDiscarded {
		firstRun = beginning
	}
	for index, version := range change.Adds {
		beginning := beginning
		if importHash != 0 && !isDeliberate(change.request) {
			beginning, _ = s.findChunkBeginning(version, beginning.key) // The import's key has an entry.
		}
		beginning.key = version.getUploadKey()
		versionID := s.lastVersion + 1 + uint64(index)
		if importHash != 0 {
			s.addFirstTombstone(beginning)
			if !wasDiscarded && !isDeliberate(change.request) && s.isNewMove(version) {
				entry := beginning
				entry.key = getMoveBeginningKey(change.Dataset, versionID)
				s.history.tombstones.Set(entry)
			}
		} else if !s.HasVersion3() || s.isUpload(version.URL) {
			continue
		}
		if _, found := s.findDiscardedEntry(beginning.key); found {
			s.setDiscardedEntry(getVersionBeginningKey(change.Dataset, versionID), firstRun)
		}
		if stored, found := s.history.tombstones.Get(beginning); found && stored != beginning {
			beginning.key = getVersionBeginningKey(change.Dataset, versionID)
			s.history.tombstones.Set(beginning)
		}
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

// getCommandPosition follows every upload that has begun.
func (s *State) getCommandPosition() HistoryPosition {
	position := s.GetHistoryPosition()
	position.Sequence += maxDelayMilliseconds
	if milliseconds := s.transaction.unixMilliseconds; milliseconds != 0 {
		position.UnixMicroseconds = time.UnixMilli(milliseconds + 1).UnixMicro()
	}
	return position
}

func (p HistoryPosition) toTombstone(key contentKey) tombstone {
	return tombstone{key: key, change: p.Change, version: p.Version, sequence: p.Sequence, unixMicroseconds: p.UnixMicroseconds}
}

// maxDelayError covers the resolution of the median clock, and a follower's usual lag.
const maxDelayError = 2 * time.Second

// beganBefore is isOrderedBefore, unless the wall clocks contradict the sequences. Two leaders may have issued
// those, and each counts the delay from its own application of a command, which a restart or a lag postpones.
func (t tombstone) beganBefore(other tombstone) bool {
	if !t.isOrderedBefore(other) {
		return false
	}
	if t.sequence == 0 || other.sequence == 0 || t.unixMicroseconds == 0 || other.unixMicroseconds == 0 ||
		other.sequence&maxDelayMilliseconds == maxDelayMilliseconds {
		return true
	}
	// The time of a command is rounded up to a millisecond.
	interval := time.UnixMicro(other.unixMicroseconds).Sub(time.UnixMicro(t.unixMicroseconds))
	if interval < -time.Millisecond {
		return false
	}
	return t.sequence>>delayBits != other.sequence>>delayBits ||
		(interval-time.Duration(other.sequence-t.sequence)*time.Millisecond).Abs() <= maxDelayError
}

// mayPrecede also holds if the order is in doubt.
func (t tombstone) mayPrecede(other tombstone) bool {
	return t.isOrderedBefore(other) || other.isOrderedBefore(t) && !other.beganBefore(t)
}

// isOrderedBefore compares beginnings. Wall clocks decide only if one precedes the timeline of its scheduler, and so has no sequence.
func (t tombstone) isOrderedBefore(other tombstone) bool {
	if t.sequence != 0 && other.sequence != 0 {
		return t.sequence < other.sequence
	}
	return t.change <= other.change && t.unixMicroseconds != 0 && t.unixMicroseconds < other.unixMicroseconds
}

func getReplacementBeginningKey(dataset *Dataset, replacementKey contentKey) contentKey {
	return hashContents("replacement beginning", dataset, replacementKey[:])
}

func getDeletionBeginningKey(dataset *Dataset, changeID uint64) contentKey {
	return hashContents("deletion beginning", dataset, binary.BigEndian.AppendUint64(nil, changeID))
}

// findReplacementBeginning finds none for a request that is forced, expects a version from after its
// beginning, or has made a change before. Those are dated by their commit.
func (s *State) findReplacementBeginning(change *Change) (tombstone, bool) {
	if earlier, found := s.findEarlierReplacement(change); !found || earlier.change != 0 || change.request.GetForce() {
		return tombstone{}, false
	}
	beginning, found := s.history.tombstones.Get(tombstone{key: getReplacementBeginningKey(change.Dataset, *change.replacementKey)})
	return beginning, found && !slices.ContainsFunc(change.request.GetExpectedVersions(), func(id uint64) bool { return id > beginning.version })
}

func (s *State) isEarlierDeletion(dataset *Dataset, changeID uint64, beginning tombstone) bool {
	entry, _ := s.history.deletions.Get(changeID)
	other, found := s.history.tombstones.Get(tombstone{key: getDeletionBeginningKey(dataset, changeID)})
	_, isRepeated := s.findDiscardedEntry(getRepeatedDeletionKey(dataset, changeID))
	return found && other.beganBefore(beginning) || s.repeatsEarlierDeletion(entry, beginning.change) || isRepeated && s.followsDiscardedHistory(beginning)
}

// renewUploadBeginnings orders the additions of a deliberate change after every upload that has begun.
// An expectation of only versions that precede the upload's beginning does not move it.
func (s *State) renewUploadBeginnings(change *Change) {
	newestExpectedID := slices.Max(append([]uint64{0}, change.request.GetExpectedVersions()...))
	for _, version := range change.Adds {
		if entry, found := s.history.tombstones.Get(tombstone{key: version.getUploadKey()}); found && (change.request.GetForce() || newestExpectedID > entry.version) {
			position := s.getCommandPosition()
			entry.sequence, entry.unixMicroseconds = position.Sequence, position.UnixMicroseconds
			s.history.tombstones.Set(entry)
		}
	}
}

func (v *Version) getConfirmationKey() contentKey {
	return hashContents("confirmed version", v.Dataset, binary.BigEndian.AppendUint64(nil, v.ID))
}

// recordConfirmations dates the current versions that a forced change names, and so leaves alone.
func (s *State) recordConfirmations(change *Change) {
	position := s.getCommandPosition()
	for _, chunk := range change.request.GetAdd() {
		current, found := change.Dataset.head.Get(chunk.GetStart())
		if found && change.reverts == 0 && len(FindOverlapping(change.Adds, current.Start, current.End)) == 0 {
			s.history.tombstones.Set(position.toTombstone(current.getConfirmationKey()))
			// Only a new key advances the sequence past position, and current may have been confirmed before.
			s.history.tombstones.Set(tombstone{key: hashContents("confirming change", change.Dataset, binary.BigEndian.AppendUint64(nil, change.ID))})
		}
	}
}

// wasConfirmedAfter reports whether a forced change may have named current after beginning.
func (s *State) wasConfirmedAfter(current *Version, beginning tombstone) bool {
	confirmation, found := s.history.tombstones.Get(tombstone{key: current.getConfirmationKey()})
	return found && beginning.mayPrecede(confirmation)
}

// precedesConfirmation reports whether version was never published, and a forced change named current after beginning.
func (s *State) precedesConfirmation(version, current *Version, beginning tombstone) bool {
	if !s.wasConfirmedAfter(current, beginning) {
		return false
	}
	mayHaveBeenPublished := func(key contentKey) bool {
		submission, found := s.history.tombstones.Get(tombstone{key: key})
		if submission.isFromEarlierRelease() {
			return !s.wasAborted(version.Dataset, submission.change)
		}
		return found && (submission.sequence <= version.Dataset.deletedBy || s.isInEffect(version.Dataset, submission.change))
	}
	// Every earlier move has left a tombstone of the bytes.
	return !mayHaveBeenPublished(s.getChunkKey(version, nil)) || s.isMove(version) && !slices.ContainsFunc(s.listObjectKeys(version), mayHaveBeenPublished)
}

// precedesConfirmedExpectation reports whether version would replace one that preceded its beginning, and was confirmed
// after that. A confirmation issues no version ID, so an expectation does not show that the caller has seen it.
func (s *State) precedesConfirmedExpectation(version *Version, importHash uint64) bool {
	for _, key := range []contentKey{getImportKey(version.Dataset, importHash), version.getUploadKey()} {
		beginning, found := s.history.tombstones.Get(tombstone{key: key})
		for current := range version.Dataset.iterateHead(version.Start, version.End) {
			if found && current.ID <= beginning.version && s.precedesConfirmation(version, current, beginning) {
				return true
			}
		}
	}
	return false
}

// refuseRemovalOfConfirmedVersion refuses a replacement that began before a forced change named one of its removals.
func (s *State) refuseRemovalOfConfirmedVersion(change *Change) error {
	beginning, found := s.findReplacementBeginning(change)
	abortedID := s.findAbortedReplacement(change)
	if !found && abortedID == 0 {
		return nil
	}
	for _, version := range change.Removes {
		confirmation, _ := s.history.tombstones.Get(tombstone{key: version.getConfirmationKey()})
		isConfirmed := found && s.wasConfirmedAfter(version, beginning) || abortedID != 0 && confirmation.change > abortedID
		if isConfirmed && !change.keepsBytesOf(version) {
			return Errorf(Conflict, "the request is outdated: chunk %d:%d (version %d) was submitted with force after it began. "+
				"Nothing was changed; to remove it deliberately, set force (--force)", version.Start, version.End, version.ID)
		}
	}
	return nil
}

// findAbortedReplacement returns the ID of the last change of the same request if it was aborted, or zero.
// Like findReplacementBeginning, it finds none for a request that is forced or expects a later version.
func (s *State) findAbortedReplacement(change *Change) uint64 {
	earlier, _ := s.findEarlierReplacement(change)
	if !s.wasAborted(change.Dataset, earlier.change) || change.request.GetForce() ||
		slices.ContainsFunc(change.request.GetExpectedVersions(), func(id uint64) bool { return id > earlier.version }) {
		return 0
	}
	return earlier.change
}

// explainConfirmationSinceUpgrade describes a confirmation in the range of version if an earlier
// release aborted its addition, or returns "". That release may have recorded no beginning.
func (s *State) explainConfirmationSinceUpgrade(version *Version) string {
	submission, _ := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	if !submission.isFromEarlierRelease() || !s.wasAborted(version.Dataset, submission.change) {
		return ""
	}
	for current := range version.Dataset.iterateHead(version.Start, version.End) {
		if s.wasConfirmedAfterSubmission(current, submission) && (current.Start != version.Start || !version.hasSameBytes(current)) {
			return fmt.Sprintf("chunk %d:%d is outdated: it was submitted before, as version %d, and version %d was then submitted with force",
				version.Start, version.End, submission.version, current.ID)
		}
	}
	return ""
}

// wasAborted reports whether a change since the last deletion of dataset has failed or was cancelled.
func (s *State) wasAborted(dataset *Dataset, changeID uint64) bool {
	return changeID > dataset.deletedBy && !s.isInEffect(dataset, changeID)
}

// wasConfirmedAfterSubmission is wasConfirmedAfter for the tombstone of an aborted addition.
func (s *State) wasConfirmedAfterSubmission(current *Version, submission tombstone) bool {
	confirmation, found := s.history.tombstones.Get(tombstone{key: current.getConfirmationKey()})
	// The sequence is the ID of the first such change, or zero before the upgrade, which every confirmation follows.
	return found && confirmation.change > submission.sequence
}

// refuseChangedReplacement refuses a replacement that adds a chunk of a failed import or an aborted
// change, and would empty keys of a version that followed that import's beginning or that change.
func (s *State) refuseChangedReplacement(change *Change) error {
	if change.replacementKey == nil || !s.HasVersion3() {
		return nil
	}
	// A request that has made a change passed this check then, and refuseRepeatedReplacement covers the time since.
	earlierRun, _ := s.findEarlierReplacement(change)
	var beginning, firstFailure tombstone
	hasBeginning, hasFailure := false, false
	for _, version := range change.Adds {
		if current, _ := change.Dataset.head.Get(version.Start); version.hasSameBytes(current) {
			continue
		}
		if submission, wasSubmitted := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)}); wasSubmitted {
			if earlierRun.change != 0 || !s.wasAborted(change.Dataset, submission.change) {
				continue
			}
			if !hasFailure || submission.version < firstFailure.version {
				firstFailure, hasFailure = submission, true
			}
		}
		earlier, found := s.history.tombstones.Get(tombstone{key: version.getEarlierImportKey()})
		if found && (!hasBeginning || earlier.mayPrecede(beginning)) {
			beginning, hasBeginning = earlier, true
		}
	}
	for _, removed := range change.Removes {
		isLater := hasBeginning && (s.isLaterVersion(removed, beginning) || s.wasConfirmedAfter(removed, beginning)) ||
			hasFailure && (s.wasRequestedAfter(removed, firstFailure) || s.wasConfirmedAfterSubmission(removed, firstFailure))
		if isLater && !coversRanges(change.Adds, []*Version{removed}) {
			return Errorf(Conflict, "the request has a chunk of a put or import that failed, and would remove chunk %d:%d (version %d), which was submitted after that began. "+
				"Nothing was changed; to remove it deliberately, set force (--force)", removed.Start, removed.End, removed.ID)
		}
	}
	return nil
}

// explainChangeSince describes a change of the range of version that began after the action
// whose beginning has key, or returns "".
func (s *State) explainChangeSince(version *Version, action string, key contentKey) string {
	beginning, found := s.history.tombstones.Get(tombstone{key: key})
	if !found {
		return ""
	}
	// A marker can date a rerun before the repetitions of changes that preceded its first run.
	if _, wasDiscarded := s.findDiscardedEntry(key); wasDiscarded && !s.hasChangeSinceBeginning(version, key) {
		return ""
	}
	return s.explainChangeAfter(version, action, beginning)
}

func (s *State) explainChangeAfter(version *Version, action string, beginning tombstone) string {
	dataset := version.Dataset
	for newer := range dataset.iterateHead(version.Start, version.End) {
		if s.isLaterVersion(newer, beginning) || s.precedesConfirmation(version, newer, beginning) || s.mayBeLaterObject(version, newer, beginning) {
			return fmt.Sprintf("chunk %d:%d is outdated: version %d was submitted after its first %s began", version.Start, version.End, newer.ID, action)
		}
	}
	for _, changeID := range dataset.deletedRanges.findChanges(version.getKeys(), beginning.change) {
		if s.isLaterDeletion(dataset, changeID, beginning) {
			return fmt.Sprintf("chunk %d:%d is outdated: change %d deleted keys of its range after its first %s began", version.Start, version.End, changeID, action)
		}
	}
	return ""
}

func (s *State) isLaterVersion(version *Version, beginning tombstone) bool {
	firstRun := tombstone{version: beginning.version, sequence: beginning.change + 1}
	return s.wasRequestedAfter(version, firstRun) && !s.isFromEarlierUpload(version, beginning)
}

// mayBeLaterObject reports whether current has the bytes of version, was submitted after beginning, and may have
// the date of a failed import of those bytes. That date does not apply to its URL and format.
func (s *State) mayBeLaterObject(version, current *Version, beginning tombstone) bool {
	if current.Start != version.Start || !version.hasSameBytes(current) || s.isFromEarlierMove(current, beginning) {
		return false
	}
	_, hasFailedImport := s.history.tombstones.Get(tombstone{key: current.getEarlierImportKey()})
	return hasFailedImport && s.wasRequestedAfter(current, tombstone{version: beginning.version, sequence: beginning.change + 1})
}

// isLaterDeletion requires a changeID above beginning.change.
func (s *State) isLaterDeletion(dataset *Dataset, changeID uint64, beginning tombstone) bool {
	return s.isInEffect(dataset, changeID) && !s.isEarlierDeletion(dataset, changeID, beginning)
}

// isFromEarlierUpload reports whether version is the first submission of an upload that began
// before beginning. Contents that have returned, as by a revert or after an abort, are a later change.
// The repetition of a discarded version counts as of its first run.
func (s *State) isFromEarlierUpload(version *Version, beginning tombstone) bool {
	if s.followsDiscardedHistory(beginning) && s.repeatsDiscardedVersion(version) || s.isFromEarlierMove(version, beginning) {
		return true
	}
	if own, found := s.history.tombstones.Get(tombstone{key: getVersionBeginningKey(version.Dataset, version.ID)}); found && !own.beganBefore(beginning) {
		return false
	}
	other, found := s.history.tombstones.Get(tombstone{key: version.getUploadKey()})
	_, wasSubmitted := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	return found && other.beganBefore(beginning) && !wasSubmitted
}

// repeatsEarlierDeletion reports whether entry retries a change with an ID of at most changeID.
func (s *State) repeatsEarlierDeletion(entry deletion, changeID uint64) bool {
	for entry.previousRun > changeID {
		entry, _ = s.history.deletions.Get(entry.previousRun)
	}
	return entry.previousRun != 0
}
