package frozen

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file keeps the details of ended changes: their status for display, and what a
// revert needs. The oldest are discarded; P8 needs only receipts, outcomes and tombstones.

const (
	// maxRecentChanges is 34 days at 600 changes an hour.
	maxRecentChanges = 500_000
	// maxRecentBytes is three times what that many corrections of one chunk take.
	maxRecentBytes = 512 << 20
	// maxContentsBytes keeps one change from evicting the details of all others. It is
	// enough to revert a correction of 500,000 chunks.
	maxContentsBytes = maxRecentBytes / 4
	// maxSummaryRanges limits pb.Change.Ranges.
	maxSummaryRanges = 8
)

// changeDetails holds a pb.ChangeDetails in encoded form, which takes a third of the memory.
type changeDetails struct {
	// bounds covers every key of the change, so that a search decodes few entries.
	bounds  keyRange
	encoded []byte
}

func (d changeDetails) decode() *pb.ChangeDetails {
	details := &pb.ChangeDetails{}
	_ = proto.Unmarshal(d.encoded, details) // addDetails encoded it.
	return details
}

func (d changeDetails) toRecord(formatVersion uint32) *pb.CheckpointRecord {
	if formatVersion == firstCommandVersion {
		return &pb.CheckpointRecord{Record: &pb.CheckpointRecord_RecentChange{RecentChange: d.decode().GetStatus()}}
	}
	return &pb.CheckpointRecord{Record: &pb.CheckpointRecord_ChangeDetails{ChangeDetails: d.encoded}}
}

// recordDetails precedes the release of the change's versions.
func (s *State) recordDetails(change *Change, status *pb.Change) {
	details := &pb.ChangeDetails{Status: status}
	switch {
	case !s.HasVersion2():
		// The size of the details decides which are discarded, so it must be that of an older release.
		status.Ranges = nil
	case change.State == pb.ChangeState_CHANGE_STATE_VISIBLE && !change.isIrreversible:
		details.Contents, _ = proto.Marshal(change.describeContents()) // Its strings come from decoded messages.
	}
	if len(details.GetContents()) > maxContentsBytes {
		details.Contents = nil
	}
	s.history.addDetails(details)
	s.trimDetails()
}

func (s *State) trimDetails() {
	maxCount := maxRecentChanges
	if !s.HasVersion2() {
		maxCount = 10_000
	}
	for s.history.recent.Len() > maxCount || s.history.recentBytes > maxRecentBytes {
		id, oldest, _ := s.history.recent.PopMin()
		s.history.recentRanges.removeRange(oldest.bounds, id)
		s.history.recentBytes -= len(oldest.encoded)
	}
}

func (h *changeHistory) addDetails(details *pb.ChangeDetails) {
	var entry changeDetails
	entry.encoded, _ = proto.Marshal(details) // Its strings come from decoded messages.
	if ranges := details.GetStatus().GetRanges(); len(ranges) > 0 {
		entry.bounds = keyRange{ranges[0].GetStart(), ranges[len(ranges)-1].GetEnd()}
	}
	h.recent.Set(details.GetStatus().GetId(), entry)
	h.recentRanges.addRange(entry.bounds, details.GetStatus().GetId())
	h.recentBytes += len(entry.encoded)
}

func (h *changeHistory) loadDetails(encoded []byte) error {
	details := &pb.ChangeDetails{}
	if err := proto.Unmarshal(encoded, details); err != nil {
		return err
	}
	h.addDetails(details)
	return nil
}

func (c *Change) describeContents() *pb.ChangeContents {
	contents := &pb.ChangeContents{Removed: c.revertTargets}
	if c.revertTargets == nil {
		contents.Removed = describeObjects(c.Removes)
	}
	for _, version := range c.Adds {
		contents.Added = append(contents.Added, &pb.VersionRecord{Start: version.Start, End: version.End, Sha256: version.SHA256[:]})
	}
	return contents
}

func describeObjects(versions []*Version) []*pb.VersionRecord {
	var records []*pb.VersionRecord
	for _, version := range versions {
		object := Version{
			ID: version.ID, Start: version.Start, End: version.End, Size: version.Size, URL: version.URL, SHA256: version.SHA256,
			Root: version.Root, Format: version.Format, declaredFormat: version.declaredFormat, Object: version.Object,
		}
		record := &pb.VersionRecord{}
		object.fillRecord(record)
		records = append(records, record)
	}
	return records
}

// summarizeRanges covers the change's chunks with at most maxSummaryRanges ranges.
func summarizeRanges(change *Change) []keyRange {
	ranges := newKeySet(nil, change.Adds, change.Removes)
	var summary []keyRange
	for group := range slices.Chunk(ranges, max((len(ranges)+maxSummaryRanges-1)/maxSummaryRanges, 1)) {
		summary = append(summary, keyRange{group[0].start, group[len(group)-1].end})
	}
	return summary
}

// mergeRanges sorts ranges in place, and joins each to its predecessor if isJoined says so.
func mergeRanges(ranges []keyRange, isJoined func(previous, next keyRange) bool) []keyRange {
	slices.SortFunc(ranges, func(a, b keyRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && isJoined(merged[last], next) {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
