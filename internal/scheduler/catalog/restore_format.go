package catalog

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file returns the format of a dataset with a rollback, and again when that is reverted or cancelled.

func newFormatEffect(name string, format pb.ChunkFormat) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateDataset{UpdateDataset: &pb.Dataset{Name: name, Format: format}}}
}

// formatCounts holds the number of chunks of each known format. It has no zero.
type formatCounts map[pb.ChunkFormat]int

func (f formatCounts) addVersion(version Version, count int) {
	if format := version.Format(); format != formatUnknown && version.size > 0 {
		if f[format] += count; f[format] == 0 {
			delete(f, format)
		}
	}
}

func (d Dataset) countVisibleFormats() formatCounts {
	counts := formatCounts{}
	for version := range d.visible.Values() {
		counts.addVersion(version, 1)
	}
	return counts
}

// countFutureFormats counts the chunks that are visible once every pending change is.
func (d Dataset) countFutureFormats() formatCounts {
	counts := d.countVisibleFormats()
	isCounted := map[uint64]bool{}
	for change := range d.IteratePendingChanges(allKeys.start, allKeys.end) {
		if isCounted[change.id] {
			continue
		}
		isCounted[change.id] = true
		for _, version := range change.adds {
			counts.addVersion(version, 1)
		}
		for _, version := range change.removes {
			counts.addVersion(version, -1)
		}
	}
	return counts
}

// needsFormatOf reports whether a rollback to former has to set the format.
func (d Dataset) needsFormatOf(former Dataset) bool {
	switch {
	case former.IsZero() || former.format == formatUnknown:
		return false
	case d.format == formatUnknown && former.hasExplicitFormat:
		return true
	case d.format == formatUnknown || d.format == former.format:
		// A publication can take the format from its lowest chunk.
		counts := former.countVisibleFormats()
		delete(counts, former.format)
		return !d.hasExplicitFormat && len(counts) > 0 && (d.visibleBytes == 0 || d.format == formatUnknown || d.format == formatOpaque)
	case d.id == former.id && d.hasExplicitFormat:
		// A stated format stays, like every setting, unless the rollback removes its last chunk. An earlier rollback may have stated it.
		return d.countFutureFormats()[d.format] > 0 && former.countVisibleFormats()[d.format] == 0
	}
	return true
}

// RestoredFormat is the stated format of a dataset before the revert or cancellation of a rollback, which may have set it.
type RestoredFormat struct {
	datasetID uint64
	name      string
	format    pb.ChunkFormat
}

// FindRestoredFormat returns nil unless change id is a rollback or undoes one, and a chunk has the stated format of its dataset.
func (c *Catalog) FindRestoredFormat(id uint64) *RestoredFormat {
	status, _ := c.getStoredChange(id)
	for status.GetReverts() != 0 && status.GetReverts() != backupChangeID {
		status, _ = c.getStoredChange(status.GetReverts())
	}
	if status.GetReverts() == 0 {
		return nil
	}
	dataset := c.Dataset(status.GetDataset())
	if dataset.IsZero() || !dataset.hasExplicitFormat || dataset.countFutureFormats()[dataset.format] == 0 {
		return nil
	}
	return &RestoredFormat{dataset.id, dataset.name, dataset.format}
}

// ResolveFormatAfterUndo follows the revert or cancellation. If no chunk keeps the restored format, it
// returns the effect that sets the most frequent one, which is opaque only if all are. Otherwise it returns nil.
func (c *Catalog) ResolveFormatAfterUndo(restored *RestoredFormat) *pb.CatalogEffect {
	dataset := c.Dataset(restored.name)
	if dataset.IsZero() || dataset.id != restored.datasetID || dataset.deletedBy != 0 || dataset.format != restored.format {
		return nil
	}
	counts := dataset.countFutureFormats()
	if len(counts) == 0 || counts[restored.format] > 0 {
		return nil
	} else if len(counts) > 1 {
		delete(counts, formatOpaque)
	}
	return newFormatEffect(dataset.name, slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b pb.ChunkFormat) int { return cmp.Compare(counts[a], counts[b]) }))
}
