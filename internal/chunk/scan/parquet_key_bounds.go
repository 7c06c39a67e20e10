package scan

import (
	"math"
	"slices"
)

// The key columns of keyBatchCount row groups are read at once, up to keyPrefetchSize bytes of each.
const keyBatchCount, keyPrefetchSize = 16, 512 << 10

// readKeyBounds sets the bounds of row groups that have no usable statistics. Without
// them, no row of a chunk could be written before its last row group is read.
func (p *parquetFile) readKeyBounds(j *job, groups []*groupPlan) error {
	for batch := range slices.Chunk(groups, keyBatchCount) {
		var readers []*columnReader
		var reads []byteRead
		for _, group := range batch {
			reader, err := p.openColumn(j, group.index, p.key, keyPrefetchSize)
			if err != nil {
				return err
			}
			reader.selectRows(nil)
			added, err := reader.moveWindow(reader.extent.start, 1)
			if err != nil {
				return err
			}
			reader.windowSize, readers, reads = maxWindowSize, append(readers, reader), append(reads, added...)
		}
		if err := j.readRanges(p.file, reads...); err != nil {
			return err
		}
		for index, reader := range readers {
			if err := batch[index].setKeyBounds(reader); err != nil {
				return err
			}
			j.freeBytes(reader.window)
		}
	}
	return nil
}

// setKeyBounds leaves the bounds open if a key is invalid, so that the scan of the row group decides about it.
func (g *groupPlan) setKeyBounds(column *columnReader) error {
	entries := column.newCursor()
	defer entries.freeBuffers()
	lowestKey, highestKey := int64(math.MaxInt64), int64(math.MinInt64)
	for row := range column.rowCount {
		if err := entries.requireEntry(); err != nil || entries.isNull() {
			return err
		}
		key, isInteger := column.valueType.decodeKey(entries.getValue())
		if !isInteger {
			return nil
		}
		lowestKey, highestKey = min(lowestKey, key), max(highestKey, key)
		if entries.advance(); row%yieldRowCount == 0 {
			if err := column.job.yieldProcessor(); err != nil {
				return err
			}
		}
	}
	g.lowestKey, g.highestKey = lowestKey, highestKey
	return nil
}
