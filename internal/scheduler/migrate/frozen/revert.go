package frozen

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file resolves a revert into an ordinary replacement. Changes can be reverted one
// after another, newest first.

// revertGroup is a smallest part of a change that can be reverted alone: additions and
// removals whose ranges overlap one another.
type revertGroup struct {
	keys           keyRange
	added, removed []*pb.VersionRecord
	// laterIDs are the later changes that overlap it. hasLaterEffect means that a revert would undo one.
	laterIDs       []uint64
	hasLaterEffect bool
}

func (s *State) resolveRevert(dataset *Dataset, request *pb.ChangeRequest) (*Change, error) {
	id := request.GetRevertChange()
	if len(request.GetAdd()) > 0 || len(request.GetReplace()) > 0 {
		return nil, Errorf(Invalid, "revert_change is not valid with add or replace")
	}
	contents, err := s.getRevertibleContents(dataset, id)
	if err != nil {
		return nil, err
	}
	replacement := &pb.ChangeRequest{
		Dataset: dataset.Name, Priority: request.GetPriority(), ExpectedVersions: request.GetExpectedVersions(),
		Force: true, AllowEmpty: true, AllowShrink: true, NewObjects: true,
	}
	restored := map[int64]*pb.VersionRecord{}
	var conflicts []revertGroup
	remedy := "undo the later changes too with force (--force)"
	var skippedCount int
	groups := splitIntoGroups(contents)
	if s.HasVersion3() {
		s.markLaterChanges(dataset, id, groups)
	}
	for _, group := range groups {
		hasOtherContents := !dataset.holdsExactly(group.keys, group.added) && !dataset.holdsExactly(group.keys, group.removed)
		if hasOtherContents || (group.hasLaterEffect && !request.GetForce()) {
			if hasOtherContents {
				remedy = "revert the later changes first"
			}
			conflicts, skippedCount = append(conflicts, group), skippedCount+max(len(group.added), len(group.removed))
			continue
		}
		replacement.Replace = append(replacement.Replace, &pb.KeyRange{Start: group.keys.start, End: group.keys.end})
		for _, record := range group.removed {
			restored[record.GetStart()] = record
			replacement.Add = append(replacement.Add, &pb.ChunkSpec{
				Start: record.GetStart(), End: record.GetEnd(), Url: record.GetUrl(), Size: record.GetSize(), Format: record.GetFormat(),
				Sha256: hex.EncodeToString(record.GetSha256()), Root: hex.EncodeToString(record.GetRoot()),
			})
		}
	}
	skipReason := s.explainConflicts(dataset, id, conflicts)
	switch {
	case len(replacement.Replace) == 0:
		return nil, Errorf(Conflict, "no chunk of change %d can be reverted: %s. Nothing was changed; %s", id, skipReason, remedy)
	case len(conflicts) > 0 && !request.GetSkipOutdated():
		return nil, Errorf(Conflict, "change %d cannot be reverted as a whole: %s. Nothing was changed; "+
			"%s, or leave out their chunks with skip_outdated (--skip-changed)", id, skipReason, remedy)
	}
	change, err := s.resolveContents(dataset, replacement, id)
	if err != nil {
		return nil, err
	}
	change.skippedCount, change.skipReason = uint32(skippedCount), skipReason
	for _, version := range change.Adds {
		record := restored[version.Start]
		version.Format = cmp.Or(record.GetResolvedFormat(), version.Format)
		if record.GetObjectState() != ObjectVerified {
			version.Object = ObjectUnchecked
		}
		if s.HasVersion3() && (record.GetObjectState() != ObjectVerified || id <= s.lastUndatedChange) {
			// The root may come from votes, which command version 2 did not record. The leader computes it again.
			clear(version.Root[:])
		}
	}
	return change, nil
}

func (s *State) getRevertibleContents(dataset *Dataset, id uint64) (*pb.ChangeContents, error) {
	status, err := s.GetChange(id)
	switch {
	case err != nil || status.GetDataset() != dataset.Name:
		return nil, Errorf(NotFound, "dataset %q has no change %d", dataset.Name, id)
	case id <= dataset.deletedBy:
		return nil, Errorf(Conflict, "change %d cannot be reverted: dataset %q has been deleted since", id, dataset.Name)
	case status.GetState() == pb.ChangeState_CHANGE_STATE_PENDING && s.arePublishersPaused && s.isChangeOfBackup(id):
		// A cancellation would fail its dependents, or let them inherit its chunks. Clients retry this error.
		return nil, Errorf(Unavailable, "change %d is pending again after the restore: repeat the revert once it is visible", id)
	case status.GetState() == pb.ChangeState_CHANGE_STATE_PENDING:
		return nil, Errorf(Conflict, "change %d is still pending: cancel it instead", id)
	case status.GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE:
		return nil, Errorf(Conflict, "change %d never became visible, so there is nothing to revert", id)
	}
	details, isRecent := s.history.recent.Get(id)
	contents := decodeContents(details.decode())
	switch {
	case isRecent && status.GetAddedCount()+status.GetRemovedCount() == 0:
		return nil, Errorf(Conflict, "change %d changed no chunk, so there is nothing to revert", id)
	case len(contents.GetAdded())+len(contents.GetRemoved()) == 0:
		return nil, Errorf(Conflict, "the history does not have the chunks of change %d: publish the former files again, with force (--force)", id)
	}
	return contents, nil
}

// decodeContents returns nil for contents that are damaged.
func decodeContents(details *pb.ChangeDetails) *pb.ChangeContents {
	contents := &pb.ChangeContents{}
	if proto.Unmarshal(details.GetContents(), contents) != nil {
		return nil
	}
	return contents
}

func listRanges(contents *pb.ChangeContents) []keyRange {
	var ranges []keyRange
	for _, record := range slices.Concat(contents.GetAdded(), contents.GetRemoved()) {
		ranges = append(ranges, keyRange{record.GetStart(), record.GetEnd()})
	}
	return ranges
}

func splitIntoGroups(contents *pb.ChangeContents) []revertGroup {
	splitBelow := func(records []*pb.VersionRecord, end int64) (below, rest []*pb.VersionRecord) {
		count := 0
		for count < len(records) && records[count].GetStart() < end {
			count++
		}
		return records[:count], records[count:]
	}
	var groups []revertGroup
	added, removed := contents.GetAdded(), contents.GetRemoved()
	for _, keys := range mergeRanges(listRanges(contents), func(previous, next keyRange) bool { return next.start < previous.end }) {
		group := revertGroup{keys: keys}
		group.added, added = splitBelow(added, keys.end)
		group.removed, removed = splitBelow(removed, keys.end)
		groups = append(groups, group)
	}
	return groups
}

// holdsExactly reports whether the head versions that overlap keys have the ranges and bytes of records.
func (d *Dataset) holdsExactly(keys keyRange, records []*pb.VersionRecord) bool {
	return slices.EqualFunc(slices.Collect(d.iterateHead(keys.start, keys.end)), records, func(version *Version, record *pb.VersionRecord) bool {
		return version.Start == record.GetStart() && version.End == record.GetEnd() && bytes.Equal(version.SHA256[:], record.GetSha256())
	})
}

// explainConflicts names the changes after id that overlap conflicts, which are in key order.
func (s *State) explainConflicts(dataset *Dataset, id uint64, conflicts []revertGroup) string {
	if len(conflicts) == 0 {
		return ""
	}
	var ranges []keyRange
	var laterIDs []uint64
	for _, group := range conflicts {
		ranges, laterIDs = append(ranges, group.keys), append(laterIDs, group.laterIDs...)
	}
	slices.Sort(laterIDs)
	if !s.HasVersion3() {
		laterIDs = s.listOverlappingChanges(dataset, id, ranges)
	}
	var names []string
	for _, laterID := range slices.Compact(laterIDs) {
		names = append(names, strconv.FormatUint(laterID, 10))
	}
	if len(names) > maxListedVersions {
		names = append(names[:maxListedVersions], "and more")
	}
	return fmt.Sprintf("later changes (%s) overlap %d of its ranges, the first of which is %d:%d",
		strings.Join(names, ", "), len(conflicts), ranges[0].start, ranges[0].end)
}
