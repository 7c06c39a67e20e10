package catalog

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// parseRevert returns the contents that the keys of a visible change had before it, and the snapshot of that change.
func (r *resolver) parseRevert() (former contents, snapshot uint64, err error) {
	if len(r.request.GetAdd()) > 0 || len(r.request.GetReplace()) > 0 {
		return former, 0, Errorf(Invalid, "revert_change is not valid with add or replace")
	}
	status, stored, err := r.findRevertibleChange(r.request.GetRevertChange())
	if err != nil {
		return former, 0, err
	}
	ranges := stored.GetAdded()
	r.revertedIDs = map[int64]uint64{}
	for _, record := range stored.GetRemoved() {
		removed, err := DecodeVersion(record, r.dataset)
		if err != nil {
			return former, 0, err
		}
		if record.GetId() != 0 {
			r.revertedIDs[record.GetStart()] = record.GetId()
		}
		former.adds, ranges = append(former.adds, removed.buildRestoredVersion(r.dataset)), append(ranges, removed.getKeys().toProto())
	}
	r.work += len(ranges)
	former.replace, err = parseRanges(ranges)
	return former, status.GetSnapshot(), err
}

// HasTrustedRoot reports whether the root of a version that has been visible cannot rest on workers' votes alone.
func (v Version) HasTrustedRoot() bool {
	return v.HasRoot() && (v.RootSource() != pb.RootSource_ROOT_SOURCE_UNSPECIFIED || v.Object() == ObjectVerified)
}

// buildRestoredVersion returns an addition with the contents and the object of a version that has been visible.
func (v Version) buildRestoredVersion(dataset Dataset) Version {
	restored := Version{&versionRow{dataset: dataset, start: v.start, end: v.end, size: v.size, sha256: v.sha256, format: v.format, object: v.object}}
	restored.setURL(v.URL())
	restored.setTables(v.Tables())
	if v.HasTrustedRoot() {
		restored.root, restored.rootSource = v.root, v.rootSource
	}
	if v.Object() != ObjectVerified && v.Object() != ObjectPresent {
		restored.object = packEnum(ObjectUnchecked)
	}
	return restored
}

func (r *resolver) findRevertibleChange(id uint64) (*pb.Change, *pb.RevertContents, error) {
	status, err := r.catalog.GetChange(id)
	switch {
	case err != nil:
		return nil, nil, err
	case status.GetDataset() != r.dataset.name:
		return nil, nil, Errorf(NotFound, "dataset %q has no change %d", r.dataset.name, id)
	case id <= r.dataset.previousDeletion:
		return nil, nil, Errorf(Conflict, "change %d cannot be reverted: dataset %q has been deleted since", id, r.dataset.name)
	case status.GetDecided():
		return nil, nil, Errorf(Unavailable, "change %d is decided, and can be reverted once it is visible", id)
	case status.GetState() == pb.ChangeState_CHANGE_STATE_PENDING:
		return nil, nil, Errorf(Conflict, "change %d is still pending: cancel it instead", id)
	case status.GetSupersededBy() != 0 && r.catalog.wasPublished(id):
		return nil, nil, Errorf(Conflict, "change %d cannot be reverted alone: the upgrade merged it into change %d", id, status.GetSupersededBy())
	case status.GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE:
		return nil, nil, Errorf(Conflict, "change %d never became visible, so there is nothing to revert", id)
	case status.GetRowsUnchanged():
		return nil, nil, Errorf(Conflict, "change %d is a compaction and changed no row, so there is nothing to revert", id)
	case status.GetUnchanged():
		return nil, nil, Errorf(Conflict, "change %d changed no chunk, so there is nothing to revert", id)
	}
	entry, _ := r.catalog.history.findEntry(id)
	stored := &pb.RevertContents{}
	if proto.Unmarshal(entry.contents, stored) != nil || len(stored.GetAdded())+len(stored.GetRemoved()) == 0 {
		return nil, nil, Errorf(Conflict, "the history does not have the chunks of change %d: publish the former files again, with --based-on", id)
	}
	return status, stored, nil
}

// encodeRevertContents returns an encoded pb.RevertContents.
func (c Change) encodeRevertContents() []byte {
	stored := &pb.RevertContents{}
	for _, version := range c.adds {
		stored.Added = append(stored.Added, version.getKeys().toProto())
	}
	for _, version := range c.removes {
		record := EncodeVersion(Version{&versionRow{
			start: version.start, end: version.end, size: version.size, sha256: version.sha256,
			root: version.root, rootSource: version.rootSource, format: version.format, object: version.object,
		}})
		record.Url, record.Tables = version.URL(), version.Tables()
		if version.HasParts() {
			record.Id = version.ID()
		}
		stored.Removed = append(stored.Removed, record)
	}
	return marshalMessage(stored)
}
