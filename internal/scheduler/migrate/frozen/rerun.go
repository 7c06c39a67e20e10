package frozen

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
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
	// counts only while it has not failed, so an abort needs no rollback. It is zero
	// for a skipped addition, a deletion that found its range empty, and a replacement whose upload began.
	change uint64
	// version is that of the contents, or the last one issued at the request.
	version uint64
	// sequence orders the beginnings of uploads (upload_order.go), or is the ID of the change of the
	// first run (runs.go). For a first run without a change, it is the next ID.
	sequence uint64
	// unixMicroseconds is the time of a beginning, or zero.
	unixMicroseconds int64
}

// isFromEarlierRelease reports whether a change stored t below command version 3.
func (t tombstone) isFromEarlierRelease() bool { return t.change != 0 && t.sequence == 0 }

func hashContents(kind string, dataset *Dataset, data []byte) contentKey {
	if dataset.keyGeneration != 0 {
		kind += fmt.Sprintf(" after %d", dataset.keyGeneration)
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
	if !version.hasSameBytes(other) {
		return hashContents("chunk", version.Dataset, version.appendContents(nil))
	}
	format := version.Format
	if !s.HasVersion2() && !s.usesSecondReleaseRules {
		// b376605 hashed the declared format. 673dc45 hashed Format, which a request's version does not have yet.
		s.hasUsedFirstReleaseRule = s.hasUsedFirstReleaseRule || format != version.declaredFormat
		format = version.declaredFormat
	}
	return version.getObjectKey(format, version.URL)
}

// hasSameBytes requires other to be nil or to have the same start.
func (v *Version) hasSameBytes(other *Version) bool {
	return other != nil && other.End == v.End && other.SHA256 == v.SHA256
}

func (v *Version) getObjectKey(format pb.ChunkFormat, objectURL string) contentKey {
	return hashContents("object", v.Dataset, append(append(v.appendContents(nil), byte(format)), objectURL...))
}

// anyUploadURL stands for the URL of an upload in a key, because a rerun may upload to another.
const anyUploadURL = ""

func (s *State) isUpload(objectURL string) bool {
	entry, found := s.uploads.Get(getObjectName(objectURL))
	return found && entry.url == objectURL
}

func (s *State) getStoredObjectKey(version *Version, format pb.ChunkFormat) contentKey {
	if s.isUpload(version.URL) {
		return version.getObjectKey(format, anyUploadURL)
	}
	return version.getObjectKey(format, version.URL)
}

// isUploadOf reports whether version is an upload with the range, bytes and format of current.
func (s *State) isUploadOf(version, current *Version) bool {
	return version.Start == current.Start && version.Size == current.Size && version.hasSameBytes(current) &&
		cmp.Or(version.declaredFormat, current.Format) == current.Format && s.isUpload(version.URL)
}

// storesChunkAgain reports whether version only repairs or repeats the object of current.
func (s *State) storesChunkAgain(version, current *Version) bool {
	return s.isUploadOf(version, current) && (s.isUpload(current.URL) || current.Object == ObjectWrong)
}

// isRepair reports whether storesChunkAgain holds for every chunk of change.
func (s *State) isRepair(change *Change) bool {
	return s.HasVersion3() && slices.EqualFunc(change.Adds, change.Removes, s.storesChunkAgain)
}

// listEarlierKeys returns the keys that an earlier submission of version, which would replace current, can have.
func (s *State) listEarlierKeys(version, current *Version) []contentKey {
	if !s.HasVersion3() || !version.hasSameBytes(current) {
		return []contentKey{s.getChunkKey(version, current)}
	}
	if s.storesChunkAgain(version, current) {
		return nil
	}
	return s.listObjectKeys(version)
}

var objectKeyFormats = []pb.ChunkFormat{formatUnknown, formatJSONLines, formatOpaque, formatParquet}

// listObjectKeys returns the keys that a submission with the bytes, URL and format of version can have.
func (s *State) listObjectKeys(version *Version) []contentKey {
	urls := []string{version.URL}
	if s.isUpload(version.URL) {
		// b376605 uploaded to the URL without a token.
		urls = append(urls, anyUploadURL, strings.TrimSuffix(version.URL, path.Ext(version.URL)))
	}
	var keys []contentKey
	for _, format := range objectKeyFormats {
		for _, objectURL := range urls {
			// Without a declared format, the earlier version may have been given any.
			if cmp.Or(version.declaredFormat, format) == format {
				keys = append(keys, version.getObjectKey(format, objectURL))
			}
		}
	}
	return keys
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

// isInEffect reports whether a change of dataset, or its last successor, is pending or
// visible, and the dataset has not been deleted since.
func (s *State) isInEffect(dataset *Dataset, id uint64) bool {
	if id <= dataset.deletedBy {
		return false
	}
	for {
		ending, hasEnded := s.history.outcomes.Get(id)
		if ending.state != pb.ChangeState_CHANGE_STATE_SUPERSEDED {
			return !hasEnded || ending.state == pb.ChangeState_CHANGE_STATE_VISIBLE
		}
		id = ending.number
	}
}

// addTombstone keeps an earlier one that is in effect, because the later change may still fail.
func (s *State) addTombstone(dataset *Dataset, entry tombstone) {
	earlier, found := s.history.tombstones.Get(entry)
	if found && s.isInEffect(dataset, earlier.change) {
		return
	}
	if s.HasVersion3() {
		entry.sequence = cmp.Or(entry.change, s.lastChange+1)
	}
	if found && s.HasVersion3() {
		// A change is later if it followed the first run.
		entry.version, entry.sequence = min(entry.version, earlier.version), earlier.sequence
	}
	s.history.tombstones.Set(entry)
}

// addVersionTombstones records that change removes version, or failed to add it. successor
// is the head version with the same start, or nil.
func (s *State) addVersionTombstones(version, successor *Version, change *Change) {
	if s.HasVersion3() {
		// Both keys are needed, because the same bytes can return with another URL or format.
		s.addTombstone(change.Dataset, tombstone{key: s.getStoredObjectKey(version, version.Format), change: change.ID, version: version.ID})
		successor = nil
	}
	s.addTombstone(change.Dataset, tombstone{key: s.getChunkKey(version, successor), change: change.ID, version: version.ID})
}

func (s *State) addTombstones(removed []*Version, change *Change) {
	for _, version := range removed {
		successor, _ := change.Dataset.head.Get(version.Start)
		s.addVersionTombstones(version, successor, change)
	}
}

// recordRemovals adds the tombstones of a change that has just entered the head.
func (s *State) recordRemovals(change *Change) {
	s.addTombstones(change.Removes, change)
	for _, version := range change.skipped {
		// Only its bytes may have been submitted before, and not its URL and format.
		if s.HasVersion3() {
			s.addTombstone(change.Dataset, tombstone{key: s.getStoredObjectKey(version, version.declaredFormat), change: 0, version: s.lastVersion})
		}
	}
	if change.replacementKey != nil {
		s.addTombstone(change.Dataset, tombstone{key: *change.replacementKey, change: change.ID, version: s.lastVersion})
	}
	// A checkpoint does not have these, so nothing may read them after the submission.
	change.replacementKey, change.request, change.skipped = nil, nil, nil
}

// explainOutdated returns why adding version would undo a later change, or "".
func (s *State) explainOutdated(version *Version, importHash uint64) string {
	if s.history.tombstones.Len() == 0 {
		return ""
	}
	current, _ := version.Dataset.head.Get(version.Start)
	if current != nil && current.isIdentical(version) {
		return ""
	}
	if reason := s.explainEarlierSubmission(version, current); reason != "" {
		return reason
	}
	if importHash != 0 {
		if reason := s.explainChangeSince(version, "import", getImportKey(version.Dataset, importHash)); reason != "" {
			return reason
		}
	}
	if version.hasSameBytes(current) && s.storesChunkAgain(version, current) {
		return ""
	}
	action, key := s.selectBeginningKey(version, current)
	return cmp.Or(s.explainChangeSince(version, action, key), s.explainConfirmationSinceUpgrade(version))
}

// explainEarlierSubmission is explainOutdated without the beginnings. current is the head version with the same start, or nil.
func (s *State) explainEarlierSubmission(version, current *Version) string {
	for _, key := range s.listEarlierKeys(version, current) {
		if entry, found := s.history.tombstones.Get(tombstone{key: key}); found {
			if reason := s.explainLaterChange(version, entry); reason != "" {
				return reason
			}
		}
	}
	return ""
}

// explainLaterChange describes a change of the range of version after its submission as entry, or returns "".
func (s *State) explainLaterChange(version *Version, entry tombstone) string {
	if s.isInEffect(version.Dataset, entry.change) {
		return fmt.Sprintf("chunk %d:%d is outdated: it was submitted before, as version %d, and change %d replaced or deleted it",
			version.Start, version.End, entry.version, entry.change)
	}
	for newer := range version.Dataset.iterateHead(version.Start, version.End) {
		if s.wasRequestedAfter(newer, entry) {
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

// filterOutdated refuses a request with an addition that would undo a later change. With
// skip_outdated, it counts such additions in change, and returns the others.
func (s *State) filterOutdated(change *Change, adds []*Version, request *pb.ChangeRequest) ([]*Version, error) {
	if request.GetForce() || (isDeliberate(request) && !s.HasVersion3()) {
		return adds, nil
	}
	expected := slices.Sorted(slices.Values(request.GetExpectedVersions()))
	permitted := adds[:0]
	skipVersion := func(version *Version, reason string) {
		change.skipped, change.skippedCount = append(change.skipped, version), change.skippedCount+1
		change.skipReason = cmp.Or(change.skipReason, reason)
	}
	for _, version := range adds {
		switch reason := s.explainOutdated(version, request.GetImportHash()); {
		case request.GetSkipOutdated() && s.isOutdatedRepetition(version, request):
			if s.mayFollowUnrecordedOccurrence(version) {
				return nil, Errorf(Conflict, "chunk %d:%d may be outdated: a restore discarded it, and a revert or deliberate change of its range may "+
					"repeat one from before the upgrade. Nothing was changed; leave that chunk out, or to publish it, set force (--force)", version.Start, version.End)
			}
			skipVersion(version, describeOutdatedRepetition(version))
		case reason == "" && s.precedesEmptyDeletion(version, request.GetImportHash()) && !s.replacesExpectedContents(version, expected):
			// That deletion reported a failure, so an import does not skip the chunk.
			return nil, Errorf(Conflict, "chunk %d:%d is outdated: a deletion of its keys began after its put or import. "+
				"Nothing was changed; to publish it deliberately, set force (--force)", version.Start, version.End)
		case reason == "" && s.mayRepeatUnrecordedObject(version) && !s.replacesExpectedContents(version, expected):
			// It may also be a new move, so an import does not skip the chunk.
			return nil, Errorf(Conflict, "chunk %d:%d may be outdated: a change before the upgrade removed its bytes or was aborted, and recorded no URL or format. "+
				"Nothing was changed; leave that chunk out, or to change its URL or format, set force (--force)", version.Start, version.End)
		case reason == "" || s.replacesExpectedContents(version, expected) && !s.precedesConfirmedExpectation(version, request.GetImportHash()):
			permitted = append(permitted, version)
		case request.GetSkipOutdated() && s.isOrderInDoubt(version, request.GetImportHash()):
			return nil, Errorf(Conflict, "%s, or their order is in doubt. Nothing was changed; leave that chunk out, or to publish it, set force (--force)", reason)
		case request.GetSkipOutdated() && !s.mayCorrectRebuiltChunk(version) && !s.isBetweenForcedDeletions(version, request.GetImportHash()) &&
			!s.mayRetryAfterDeletion(version, request.GetImportHash()) && !s.mayFollowRepeatedChange(version, request.GetImportHash()):
			skipVersion(version, reason)
		default:
			return nil, Errorf(Conflict, "%s. Nothing was changed; to revert deliberately, set force (--force)", reason)
		}
	}
	return permitted, nil
}

// mayRepeatUnrecordedObject reports whether version changes only the URL or format of bytes that have
// returned since an earlier release removed them or aborted their addition. It stored only the key of the bytes.
func (s *State) mayRepeatUnrecordedObject(version *Version) bool {
	current, _ := version.Dataset.head.Get(version.Start)
	if !s.HasVersion3() || !version.hasSameBytes(current) || current.isIdentical(version) || s.storesChunkAgain(version, current) {
		return false
	}
	entry, _ := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	if !entry.isFromEarlierRelease() || entry.change <= version.Dataset.deletedBy {
		return false
	}
	// An aborted removal counts too, because it overwrote the tombstone of any aborted addition.
	// isOutdatedRepetition orders a URL and format that a discarded history has recorded.
	return s.isInEffect(version.Dataset, entry.change) || s.findDiscardedObjectID(version) == 0
}

// replacesExpectedContents reports whether the sorted IDs expected show that the caller has seen
// every change of the range of version. A rerun's expectation shows nothing after its first run.
func (s *State) replacesExpectedContents(version *Version, expected []uint64) bool {
	var newestID uint64
	for current := range version.Dataset.iterateHead(version.Start, version.End) {
		if _, isExpected := slices.BinarySearch(expected, current.ID); !isExpected {
			return false
		}
		newestID = max(newestID, current.ID)
	}
	return newestID != 0 && s.findLaterDeletion(version, newestID+1) == 0
}

// limitInheritance keeps a rerun from undoing a later change that a pending dependency hides,
// and that the dependency's abort would expose. matched is the result of matchRemovals.
func (s *State) limitInheritance(change *Change, matched []*Version) {
	protectLaterVersions := func(earlier tombstone) {
		change.firstProtectedID = min(cmp.Or(change.firstProtectedID, earlier.version+1), earlier.version+1)
	}
	if earlier, found := s.findEarlierReplacement(change); found {
		protectLaterVersions(earlier)
	}
	for _, version := range matched {
		if version.Phase != Pending || len(FindOverlapping(change.Removes, version.Start, version.End)) > 0 {
			continue
		}
		if earlier, found := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)}); found {
			protectLaterVersions(earlier)
			change.isConditional = change.isConditional || s.isInEffect(change.Dataset, earlier.change) || s.findLaterDeletion(version, earlier.version) != 0
		}
	}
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
	newer := s.findNewerRemoval(change, earlier)
	if !found || newer == nil {
		return nil
	}
	firstRun := fmt.Sprint("repeats change ", earlier.change)
	if earlier.change == 0 && len(change.request.GetAdd()) > 0 {
		firstRun = "has stalled, or repeats an import, or a put whose upload began earlier"
	} else if earlier.change == 0 {
		firstRun = "has stalled, or repeats a deletion that found no chunk or no scheduler"
	}
	return Errorf(Conflict, "the request %s, and would remove chunk %d:%d (version %d), which was submitted after it. "+
		"Nothing was changed; to remove it deliberately, set force (--force)", firstRun, newer.Start, newer.End, newer.ID)
}

// findNewerRemoval returns a removed version that was requested after earlier, or nil. From command
// version 3 on, it leaves a change of only the URL or format to explainOutdated.
func (s *State) findNewerRemoval(change *Change, earlier tombstone) *Version {
	beginning, hasBeginning := s.findReplacementBeginning(change)
	for _, version := range change.Removes {
		if !s.wasRequestedAfter(version, earlier) || hasBeginning && s.isFromEarlierUpload(version, beginning) {
			continue
		}
		if !s.HasVersion3() || !change.keepsBytesOf(version) {
			return version
		}
	}
	return nil
}

// keepsBytesOf reports whether c adds the range and bytes of removed.
func (c *Change) keepsBytesOf(removed *Version) bool {
	index, found := slices.BinarySearchFunc(c.Adds, removed, compareStarts)
	return found && removed.hasSameBytes(c.Adds[index])
}

// isDeliberate reports whether the request may remove later versions. A caller that
// names the current versions has seen them; one that expects none may be a rerun.
func isDeliberate(request *pb.ChangeRequest) bool {
	return request.GetForce() || slices.ContainsFunc(request.GetExpectedVersions(), func(id uint64) bool { return id != 0 })
}
