package catalog

// CountStamps counts the visible chunks and the deleted ranges that overlap [start, end), up to limit, which must be positive.
func (d Dataset) CountStamps(start, end int64, limit int) (count int) {
	for range d.IterateVisibleVersions(start, end) {
		if count++; count == limit {
			return count
		}
	}
	for range iterateOverlapping(&d.deletedRanges, keyRange{start, end}) {
		if count++; count == limit {
			return count
		}
	}
	return count
}
