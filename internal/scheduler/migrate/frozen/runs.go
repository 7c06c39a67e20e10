package frozen

import (
	"encoding/binary"
	"slices"
	"strconv"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file links the runs of one request, from command version 3 on. A request that is repeated
// after the deletion of its dataset is dated by its first run, so that the former requests, in
// their former order, rebuild the dataset.

// getRequestKey differs for requests with other chunks, imported URLs, formats or conditions.
func (s *State) getRequestKey(dataset *Dataset, request *pb.ChangeRequest) contentKey {
	data := binary.BigEndian.AppendUint64(nil, hashRequest(request, s.selectHashInputs(request)))
	for _, id := range slices.Sorted(slices.Values(request.GetExpectedVersions())) {
		data = binary.BigEndian.AppendUint64(data, id)
	}
	return hashContents("request", dataset, strconv.AppendBool(data, request.GetSkipOutdated()))
}

func (v *Version) getRebuildKey() contentKey {
	return hashContents("rebuilt version", v.Dataset, binary.BigEndian.AppendUint64(nil, v.ID))
}

// recordRun returns the tombstone of the request, whose change is its last run that emptied keys. The
// additions must have their IDs. A forced request neither is a rerun nor has one, and gets the zero value.
func (s *State) recordRun(change *Change) tombstone {
	if !s.HasVersion3() {
		return tombstone{}
	}
	if isDeliberate(change.request) {
		s.renewUploadBeginnings(change)
		s.markDeliberateChange(change)
	}
	if change.request.GetForce() {
		s.recordConfirmations(change)
		return tombstone{}
	}
	key := s.getRequestKey(change.Dataset, change.request)
	entry, found := s.history.tombstones.Get(tombstone{key: key})
	if !found {
		entry = tombstone{key: key, version: s.lastVersion - uint64(len(change.Adds)), sequence: change.ID}
	}
	if entry.sequence <= change.Dataset.deletedBy {
		for _, version := range change.Adds {
			s.history.tombstones.Set(tombstone{key: version.getRebuildKey(), version: entry.version + 1})
		}
	}
	s.history.tombstones.Set(entry)
	return entry
}

func getRequestBeginningKey(dataset *Dataset, requestKey contentKey) contentKey {
	return hashContents("request beginning", dataset, requestKey[:])
}

// recordFirstDeletionRun dates a deletion whose first run may make no change. position is its beginning, or nil
// for the current command. It ignores a deliberate request, and returns the new tombstones.
func (s *State) recordFirstDeletionRun(dataset *Dataset, request *pb.ChangeRequest, position *pb.HistoryPosition) []tombstone {
	if len(request.GetAdd()) > 0 || len(request.GetReplace()) == 0 || isDeliberate(request) {
		return nil
	}
	key := s.getRequestKey(dataset, request)
	return s.recordFirstRun(key, getRequestBeginningKey(dataset, key), s.getCommandPosition().LimitTo(position))
}

// wasRequestedAfter reports whether version is newer than the first run that earlier records. If that
// run preceded the dataset's deletion, a version of a rebuild has the age of its own request's first run.
func (s *State) wasRequestedAfter(version *Version, earlier tombstone) bool {
	if version.ID > earlier.version && version.Dataset.deletedBy != 0 && earlier.sequence <= version.Dataset.deletedBy {
		if entry, found := s.history.tombstones.Get(tombstone{key: version.getRebuildKey()}); found {
			return entry.version > earlier.version
		}
	}
	return version.ID > earlier.version && s.getRepairedVersionID(version) > earlier.version
}

// mayCorrectRebuiltChunk reports whether version followed a current chunk of its range, or a deletion of its keys,
// before the dataset's deletion. If another request has repeated that change, either may be the intended one.
func (s *State) mayCorrectRebuiltChunk(version *Version) bool {
	dataset := version.Dataset
	entry, found := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	if !s.HasVersion3() || !found || entry.change > dataset.deletedBy {
		return false
	}
	for current := range dataset.iterateHead(version.Start, version.End) {
		if former, found := s.history.tombstones.Get(tombstone{key: s.getChunkKey(current, nil)}); found && former.version < entry.version {
			return true
		}
	}
	return s.findLaterDeletion(version, entry.version) != 0 && slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), 0), func(changeID uint64) bool {
		former, _ := s.history.deletions.Get(changeID)
		return former.submitVersion < entry.version
	})
}

// mayRetryAfterDeletion reports whether the first run of version failed between two deletions of its
// keys, which are still empty. The second may be deliberate, or the retry of a job that deletes with force and then adds.
func (s *State) mayRetryAfterDeletion(version *Version, importHash uint64) bool {
	dataset := version.Dataset
	entry, found := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	if !s.HasVersion3() || found && (entry.change <= dataset.deletedBy || s.isInEffect(dataset, entry.change)) {
		return false
	}
	for range dataset.iterateHead(version.Start, version.End) {
		return false
	}
	beginning, _ := s.findChunkBeginning(version, getImportKey(dataset, importHash))
	deletionIDs := dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy)
	// A new manifest with a chunk of an aborted change has a beginning that is not that of the chunk's first run.
	isNewManifest := found && !slices.ContainsFunc(deletionIDs, func(changeID uint64) bool { return changeID > beginning.change })
	return slices.ContainsFunc(deletionIDs, func(changeID uint64) bool {
		former, _ := s.history.deletions.Get(changeID)
		return former.submitVersion < entry.version || !isNewManifest && changeID <= beginning.change
	})
}

// isBetweenForcedDeletions reports whether version first ran between two runs of a deletion of its keys, which are
// still empty, and the later run was forced. Unlike in mayRetryAfterDeletion, the first runs may have had any outcome.
func (s *State) isBetweenForcedDeletions(version *Version, importHash uint64) bool {
	dataset := version.Dataset
	for range dataset.iterateHead(version.Start, version.End) {
		return false
	}
	entry, _ := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)})
	beginning, hasBeginning := s.findChunkBeginning(version, getImportKey(dataset, importHash))
	return slices.ContainsFunc(dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy), func(changeID uint64) bool {
		firstRun, isForced := s.history.tombstones.Get(tombstone{key: getForcedDeletionKey(dataset, changeID)})
		beginsBetweenRuns := hasBeginning && firstRun.sequence < changeID && firstRun.sequence <= beginning.change+1 && beginning.change < changeID
		return isForced && (firstRun.version < entry.version || beginsBetweenRuns)
	})
}
