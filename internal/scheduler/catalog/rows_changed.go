package catalog

import "cmp"

// RowsChangedAt is the snapshot in which the rows of the version last changed. It is VisibleFrom, except for the
// result of a compaction.
func (v Version) RowsChangedAt() uint64 { return cmp.Or(v.getRare().rowsChangedAt, v.visibleFrom) }

// inheritRowsChangedAt marks v as the result of a compaction that removes the versions in removed.
func (v Version) inheritRowsChangedAt(removed []Version) {
	var newest uint64
	for _, source := range selectOverlapping(removed, v.getKeys()) {
		newest = max(newest, source.RowsChangedAt())
	}
	v.updateRare(func(rare *rareFields) { rare.rowsChangedAt = newest })
}
