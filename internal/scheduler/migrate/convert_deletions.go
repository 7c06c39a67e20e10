package migrate

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file stamps the keys that the changes of earlier releases left empty.

// collectDeletion ignores a deletion that is no longer in effect.
func (c *converter) collectDeletion(deletion *frozenpb.DeletionRecord) {
	id, dataset := deletion.GetChange(), c.getCurrentDataset(deletion.GetDataset())
	isInEffect := c.isInEffect(id)
	if deletion.GetBeginning() != nil {
		// It found no chunk, and so made no change.
		id, isInEffect = 0, !dataset.GetDefinition().GetDeleted() && deletion.GetBeginning().GetChange() >= dataset.GetPreviousDeletion()
	}
	if !isInEffect {
		return
	}
	stamp := cmp.Or(c.history.publications[id], c.number)
	for _, keys := range deletion.GetRanges() {
		c.history.deletedRanges = append(c.history.deletedRanges,
			&pb.DeletedRange{Dataset: dataset.GetId(), Start: keys.GetStart(), End: keys.GetEnd(), Stamp: stamp, StampChange: id})
	}
}

// collectRemovals covers the changes that have no DeletionRecord, such as the reverts of v0.2.0.
func (c *converter) collectRemovals(status *pb.Change, contents *pb.RevertContents) {
	if !c.isInEffect(status.GetId()) {
		return
	}
	added := joinRanges(contents.GetAdded())
	for _, removed := range contents.GetRemoved() {
		for len(added) > 0 && added[0].GetEnd() < removed.GetEnd() {
			added = added[1:]
		}
		if len(added) == 0 || added[0].GetStart() > removed.GetStart() {
			c.history.deletedRanges = append(c.history.deletedRanges, &pb.DeletedRange{
				Dataset: c.getCurrentDataset(status.GetDataset()).GetId(), Start: removed.GetStart(), End: removed.GetEnd(), Stamp: status.GetSnapshot(), StampChange: status.GetId(),
			})
		}
	}
}

// addDeletedRanges gives each key the highest of its collected stamps.
func (c *converter) addDeletedRanges() {
	slices.SortStableFunc(c.history.deletedRanges, func(a, b *pb.DeletedRange) int { return cmp.Compare(a.GetStamp(), b.GetStamp()) })
	// Overlapping ranges compare as equal.
	disjoint := btree.NewBTreeG(func(a, b *pb.DeletedRange) bool {
		return a.GetDataset() < b.GetDataset() || a.GetDataset() == b.GetDataset() && a.GetEnd() <= b.GetStart()
	})
	keepPart := func(older *pb.DeletedRange, start, end int64) {
		if start < end {
			part := proto.CloneOf(older)
			part.Start, part.End = start, end
			disjoint.Set(part)
		}
	}
	for _, newer := range c.history.deletedRanges {
		for older, found := disjoint.Get(newer); found; older, found = disjoint.Get(newer) {
			disjoint.Delete(older)
			keepPart(older, older.GetStart(), newer.GetStart())
			keepPart(older, newer.GetEnd(), older.GetEnd())
		}
		disjoint.Set(newer)
	}
	for deleted := range disjoint.Scan {
		c.addCatalogRecord(&pb.CatalogCheckpointRecord{Record: &pb.CatalogCheckpointRecord_DeletedRange{DeletedRange: deleted}})
	}
}
