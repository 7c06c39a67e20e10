package frozen

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file remembers the key ranges that changes emptied. The chunks of a failed
// change are not in the head, so a later deletion gives them no tombstone of its own.

// deletion records a request that left part of its replaced ranges empty.
type deletion struct {
	dataset *Dataset
	// ranges are disjoint, in key order and never modified.
	ranges []keyRange
	// submitVersion and abortVersion are the last version issued at the submission and at
	// the abort, if there was one. In a rebuild, submitVersion is that of the request's first run.
	submitVersion, abortVersion uint64
	// previousRun is the change that this one repeats after its abort or the dataset's deletion, or zero.
	previousRun uint64
	// beginning is set only for a deletion that found no chunk.
	beginning *pb.HistoryPosition
}

// firstEmptyDeletionID is above every change ID.
const firstEmptyDeletionID = 1 << 63

// recordEmptyDeletion takes a deletion that found no chunk.
func (s *State) recordEmptyDeletion(change *Change) {
	s.recordFirstDeletionRun(change.Dataset, change.request, nil)
	beginning, found := s.findReplacementBeginning(change)
	if change.request.GetForce() {
		// Each forced run counts as of its command.
		beginning = s.getCommandPosition().toTombstone(hashContents("forced run", change.Dataset, binary.BigEndian.AppendUint64(nil, uint64(s.history.deletions.Len()))))
	} else if !found {
		return
	}
	if _, isRecorded := s.history.tombstones.Set(tombstone{key: hashContents("empty deletion", change.Dataset, beginning.key[:])}); isRecorded {
		return
	}
	s.addDeletion(firstEmptyDeletionID+uint64(s.history.deletions.Len()), deletion{
		dataset: change.Dataset, ranges: change.Dataset.findEmptyRanges(change.request.GetReplace()),
		beginning: HistoryPosition{beginning.change, beginning.version, beginning.sequence, beginning.unixMicroseconds}.ToProto(),
	})
}

// precedesEmptyDeletion reports whether version was submitted only by aborted changes, if at all, and its put or
// import began before a deletion of its keys that found no chunk.
func (s *State) precedesEmptyDeletion(version *Version, importHash uint64) bool {
	dataset := version.Dataset
	ids := dataset.emptyDeletionRanges.findChanges(version.getKeys(), 0)
	if len(ids) == 0 {
		return false
	}
	key := getImportKey(dataset, importHash)
	if importHash == 0 && s.isUpload(version.URL) {
		key = version.getUploadKey()
	}
	current, _ := dataset.head.Get(version.Start)
	if submission, wasSubmitted := s.history.tombstones.Get(tombstone{key: s.getChunkKey(version, nil)}); wasSubmitted {
		if submission.isFromEarlierRelease() {
			// Its beginning may be unknown, but precedes its change.
			return s.wasAborted(dataset, submission.change) && !version.hasSameBytes(current) && slices.ContainsFunc(ids, func(id uint64) bool {
				entry, _ := s.history.deletions.Get(id)
				return submission.change <= entry.beginning.GetChange()
			})
		}
		// A rebuild repeats a former chunk in spite of the former deletions.
		if submission.sequence <= dataset.deletedBy || !s.wasAborted(dataset, submission.change) {
			return false
		}
		key = version.getUploadKey() // The aborted change may have had another manifest.
	}
	beginning, found := s.findChunkBeginning(version, key)
	return found && !version.hasSameBytes(current) && slices.ContainsFunc(ids, func(id uint64) bool {
		entry, _ := s.history.deletions.Get(id)
		position := entry.beginning
		return beginning.mayPrecede(tombstone{change: position.GetChange(), sequence: position.GetSequence(), unixMicroseconds: position.GetUnixMicroseconds()})
	})
}

// getForcedDeletionKey has the tombstone of the first run of a forced deletion.
func getForcedDeletionKey(dataset *Dataset, changeID uint64) contentKey {
	return hashContents("forced deletion", dataset, binary.BigEndian.AppendUint64(nil, changeID))
}

// recordDeletion follows the update of the head by change, and precedes recordRemovals.
// run is the result of recordRun.
func (s *State) recordDeletion(change *Change, run tombstone) {
	if s.HasVersion3() && change.reverts != 0 && len(change.Removes) == 0 {
		return
	}
	entry := deletion{dataset: change.Dataset, submitVersion: s.lastVersion}
	isDeletion := s.HasVersion3() && len(change.request.GetAdd()) == 0
	isForcedDeletion, isUnforcedDeletion := isDeletion && change.request.GetForce(), isDeletion && !change.request.GetForce()
	if earlier, isRepeated := s.findEarlierReplacement(change); isRepeated && s.findNewerRemoval(change, earlier) == nil {
		_, hasEmptiedKeys := s.history.deletions.Get(earlier.change)
		// earlier.change may be a forced run that followed the first one.
		isFirstRunEmpty := !hasEmptiedKeys || run.change == 0 && earlier.sequence != earlier.change
		removesChunks := isDeletion && len(change.Removes) > 0
		if isUnforcedDeletion && isFirstRunEmpty && !removesChunks && earlier.sequence != 0 && earlier.sequence <= change.Dataset.deletedBy {
			// In a rebuild it counts as of its first run, which found no chunk and so outdated none.
			return
		}
		mayInherit := s.HasVersion3() && !change.isConditional && s.PendingChange(earlier.change) != nil
		if s.isInEffect(change.Dataset, earlier.change) && !mayInherit && !isForcedDeletion && !removesChunks {
			return
		}
		entry.previousRun = run.change
		if !s.HasVersion3() {
			entry.previousRun = earlier.change
		}
	}
	if entry.ranges = change.Dataset.findEmptyRanges(change.request.GetReplace()); len(entry.ranges) > 0 {
		beginning, hasBeginning := s.findReplacementBeginning(change)
		if isUnforcedDeletion && run.sequence <= change.Dataset.deletedBy {
			entry.submitVersion = run.version
			beginning, hasBeginning = s.history.tombstones.Get(tombstone{key: getRequestBeginningKey(change.Dataset, run.key)})
		}
		s.addDeletion(change.ID, entry)
		if firstRun, found := s.findEarlierReplacement(change); found && isForcedDeletion {
			firstRun.key = getForcedDeletionKey(change.Dataset, change.ID)
			s.history.tombstones.Set(firstRun)
		}
		if hasBeginning {
			beginning.key = getDeletionBeginningKey(change.Dataset, change.ID)
			s.history.tombstones.Set(beginning)
		}
		if run != (tombstone{}) {
			run.change = change.ID
			s.history.tombstones.Set(run)
		}
	}
}

func (s *State) addDeletion(changeID uint64, entry deletion) {
	s.history.deletions.Set(changeID, entry)
	index := &entry.dataset.deletedRanges
	if entry.beginning != nil {
		index = &entry.dataset.emptyDeletionRanges
	}
	for _, keys := range entry.ranges {
		index.addRange(keys, changeID)
	}
}

// abortDeletion has no effect on a change that emptied no range.
func (s *State) abortDeletion(changeID uint64) {
	if entry, found := s.history.deletions.Get(changeID); found {
		for _, keys := range entry.ranges {
			entry.dataset.deletedRanges.removeRange(keys, changeID)
		}
		entry.ranges, entry.abortVersion = nil, s.lastVersion
		s.history.deletions.Set(changeID, entry)
	}
}

// findEmptyRanges returns the parts of ranges that no head version covers, disjoint and in key order.
func (d *Dataset) findEmptyRanges(ranges []*pb.KeyRange) []keyRange {
	var empty []keyRange
	start := int64(math.MinInt64)
	for _, keys := range sortRanges(ranges) {
		start = max(start, keys.GetStart())
		for version := range d.iterateHead(start, keys.GetEnd()) {
			if start < version.Start {
				empty = append(empty, keyRange{start, version.Start})
			}
			start = version.End
		}
		if start < keys.GetEnd() {
			empty, start = append(empty, keyRange{start, keys.GetEnd()}), keys.GetEnd()
		}
	}
	return empty
}

// sortRanges returns a copy that is sorted by start, and then by end.
func sortRanges(ranges []*pb.KeyRange) []*pb.KeyRange {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b *pb.KeyRange) int {
		return cmp.Or(cmp.Compare(a.GetStart(), b.GetStart()), cmp.Compare(a.GetEnd(), b.GetEnd()))
	})
	return sorted
}

// findLaterDeletion returns a change in effect that emptied keys of version after
// its contents were submitted as earlierID, or zero.
func (s *State) findLaterDeletion(version *Version, earlierID uint64) uint64 {
	dataset := version.Dataset
	for _, changeID := range dataset.deletedRanges.findChanges(version.getKeys(), dataset.deletedBy) {
		entry, _ := s.history.deletions.Get(changeID)
		if entry.submitVersion >= earlierID && s.isInEffect(dataset, changeID) && !s.followsAbortedRun(entry, earlierID) {
			return changeID
		}
	}
	return 0
}

// followsAbortedRun reports whether versionID was issued while an aborted run of the
// same request was pending. A job that deletes and then adds is retried in that order.
// The deletion of the dataset counts as the abort of every earlier run.
func (s *State) followsAbortedRun(entry deletion, versionID uint64) bool {
	precedesDatasetDeletion := false
	for entry.submitVersion >= versionID && entry.previousRun != 0 {
		previous, found := s.history.deletions.Get(entry.previousRun)
		entry, precedesDatasetDeletion = previous, s.HasVersion3() && found && entry.previousRun <= entry.dataset.deletedBy
	}
	return entry.submitVersion < versionID && (precedesDatasetDeletion || versionID <= entry.abortVersion)
}

func (d *deletion) toRecord(changeID uint64) *pb.DeletionRecord {
	record := &pb.DeletionRecord{Change: changeID, Dataset: d.dataset.Name, SubmittedAt: d.submitVersion, AbortedAt: d.abortVersion, PreviousRun: d.previousRun}
	record.Ranges, record.Beginning = encodeRanges(d.ranges), d.beginning
	return record
}

func (s *State) loadDeletion(record *pb.DeletionRecord) error {
	dataset, err := s.RequireDatasetRecord(record.GetDataset())
	if err != nil {
		return err
	}
	if record.GetPreviousRun() >= record.GetChange() {
		return fmt.Errorf("change %d repeats change %d, which is not earlier", record.GetChange(), record.GetPreviousRun())
	}
	entry := deletion{dataset: dataset, submitVersion: record.GetSubmittedAt(), abortVersion: record.GetAbortedAt(), previousRun: record.GetPreviousRun(), beginning: record.GetBeginning()}
	for _, keys := range record.GetRanges() {
		entry.ranges = append(entry.ranges, keyRange{keys.GetStart(), keys.GetEnd()})
	}
	s.addDeletion(record.GetChange(), entry)
	return nil
}
