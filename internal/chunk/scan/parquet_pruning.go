package scan

import (
	"bytes"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go/bloom"
	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file excludes rows by statistics, Bloom filters and page indexes. It excludes nothing when in doubt.

// maxIndexSize limits a Bloom filter or page index that is worth its memory.
const maxIndexSize = 4 << 20

// isValidBound reports whether compare accepts a minimum or maximum. An empty one may be absent.
func (t *valueType) isValidBound(bound []byte) bool {
	return t.compare != nil && len(bound) > 0 && (t.size == 0 || len(bound) == t.size || t.physical == parquet.FixedLenByteArray)
}

// getBounds returns the statistics of a column, or nil unless the writer states their order. Even
// integers have had another one: fastparquet orders a categorical column by its categories.
func (p *parquetFile) getBounds(group *format.RowGroup, column *field) (lowest, highest []byte) {
	if !p.footer.HasTypeDefinedOrder(column.firstColumn) {
		return nil, nil
	}
	statistics := &group.Columns[column.firstColumn].MetaData.Statistics
	return []byte(statistics.MinValue), []byte(statistics.MaxValue)
}

// widenBounds takes the bounds of a row group. A writer such as polars merges the unsigned bounds of its pages as
// signed numbers, which only a minimum without the highest bit, and a maximum with it, rule out. The
// bounds of a page need no such care: in one wrong order, their minimum exceeds their maximum.
func (t *valueType) widenBounds(lowest, highest []byte) (_, _ []byte) {
	if !t.usesSignBit || !t.isValidBound(lowest) || !t.isValidBound(highest) || t.compare(lowest, highest) > 0 {
		return lowest, highest
	}
	if decodeSigned(lowest) < 0 {
		lowest = make([]byte, t.size)
	}
	if decodeSigned(highest) >= 0 {
		highest = bytes.Repeat([]byte{0xff}, t.size)
	}
	return lowest, highest
}

func (p *parquetFile) findKeyBounds(group *format.RowGroup, chunk *Chunk) (lowestKey, highestKey int64) {
	// Only an unsigned key of 32 bits can have the highest bit. See widenBounds.
	if t := p.key.valueType; t.usesSignBit && t.physical == parquet.Int32 && chunk.Start <= math.MaxInt32 && chunk.End > math.MaxInt32+1 {
		return math.MinInt64, math.MaxInt64
	}
	return p.decodeKeyBounds(p.getBounds(group, p.key))
}

// decodeKeyBounds returns the extreme keys for invalid bounds.
func (p *parquetFile) decodeKeyBounds(lowest, highest []byte) (lowestKey, highestKey int64) {
	if t := p.key.valueType; t.isValidBound(lowest) && t.isValidBound(highest) {
		lowestKey, isLowestValid := t.decodeKey(lowest)
		highestKey, isHighestValid := t.decodeKey(highest)
		if isLowestValid && isHighestValid && lowestKey <= highestKey {
			return lowestKey, highestKey
		}
	}
	return math.MinInt64, math.MaxInt64
}

// mayMatchBetween ignores nulls.
func (c *columnCondition) mayMatchBetween(lowest, highest []byte) bool {
	t := c.column.valueType
	if !t.isValidBound(lowest) || !t.isValidBound(highest) || t.compare(lowest, highest) > 0 {
		return len(c.sorted) > 0 || c.order != nil
	}
	if c.order != nil {
		return (c.lowerBound == nil || t.isWithinMaximum(*c.lowerBound, highest)) &&
			(c.upperBound == nil || t.compare(lowest, *c.upperBound) < 0)
	}
	index, _ := slices.BinarySearchFunc(c.sorted, lowest, t.compare)
	return index < len(c.sorted) && t.isWithinMaximum(c.sorted[index], highest)
}

// isWithinMaximum also holds if a writer has truncated highest without rounding it up.
func (t *valueType) isWithinMaximum(value, highest []byte) bool {
	isBinary := t.physical == parquet.ByteArray || t.physical == parquet.FixedLenByteArray
	return t.compare(value, highest) <= 0 || isBinary && bytes.HasPrefix(value, highest)
}

func (p *parquetFile) isExcludedByStatistics(group *format.RowGroup, conditions []*columnCondition) bool {
	return slices.ContainsFunc(conditions, func(condition *columnCondition) bool {
		// polars, which states no version, has taken a page's minimum for equal to any longer value that starts with it.
		if condition.column.valueType.physical == parquet.ByteArray && p.footer.GetWriterName() == "Polars" {
			return false
		}
		// The null count is not used: some writers understate it, and nothing in the footer contradicts them.
		hasNoNull := condition.column.definitionLevel == 0
		return (!condition.matchesNull || hasNoNull) && !condition.mayMatchBetween(condition.column.valueType.widenBounds(p.getBounds(group, condition.column)))
	})
}

// indexRead is a read of optional metadata, and its use.
type indexRead struct {
	offset int64
	length int32
	apply  func(data []byte) error
}

// readIndexes reads concurrently, and applies in order.
func (g *groupScan) readIndexes(indexes []indexRead) error {
	indexes = slices.DeleteFunc(indexes, func(index indexRead) bool { return index.length <= 0 || index.length > maxIndexSize })
	reads := make([]byteRead, len(indexes))
	for number, index := range indexes {
		buffer, err := g.job.allocateBytes(int64(index.length))
		if err != nil {
			return err
		}
		reads[number] = byteRead{buffer, index.offset}
	}
	if err := g.job.readRanges(g.file, reads...); err != nil {
		return err
	}
	for number, index := range indexes {
		if err := index.apply(reads[number].buffer); err != nil {
			return err
		}
		g.job.freeBytes(reads[number].buffer)
	}
	return nil
}

func (c *columnReader) newOffsetIndexRead() indexRead {
	return indexRead{c.metadata.OffsetIndexOffset, c.metadata.OffsetIndexLength, c.setOffsetIndex}
}

// pruneRows narrows the selection by the Bloom filters and page indexes of the filter's columns.
func (g *groupScan) pruneRows(conditions []*columnCondition) error {
	var indexes []indexRead
	addPageIndex := func(column *columnReader, mayMatchBetween func(lowest, highest []byte) bool) {
		lowest, highest := g.getBounds(g.group, column.field)
		if t := column.valueType; column.isIndexUseful() && t.isValidBound(lowest) && t.isValidBound(highest) {
			indexes = append(indexes, column.newOffsetIndexRead(), indexRead{column.metadata.ColumnIndexOffset, column.metadata.ColumnIndexLength, func(data []byte) error {
				return g.applyColumnIndex(column, data, mayMatchBetween)
			}})
		}
	}
	if g.isKeyRangePartial {
		addPageIndex(g.readers[g.key.firstColumn], func(lowest, highest []byte) bool {
			lowestKey, highestKey := g.decodeKeyBounds(lowest, highest)
			return highestKey >= g.keyRange.start && lowestKey < g.keyRange.end
		})
	}
	for _, condition := range conditions {
		if condition.matchesNull || condition.column.valueType.compare == nil {
			continue
		}
		column := g.readers[condition.column.firstColumn]
		addPageIndex(column, condition.mayMatchBetween)
		metadata := &column.metadata.MetaData
		if condition.order == nil && int64(metadata.BloomFilterLength) < metadata.TotalCompressedSize &&
			g.isBloomFilterComplete(metadata) {
			indexes = append(
				indexes,
				indexRead{metadata.BloomFilterOffset, metadata.BloomFilterLength, func(data []byte) error {
					if isExcludedByBloomFilter(data, condition.sorted) {
						g.selection = nil
					}
					return nil
				}},
			)
		}
	}
	return g.readIndexes(indexes)
}

func (g *groupScan) applyColumnIndex(column *columnReader, data []byte, mayMatchBetween func(lowest, highest []byte) bool) error {
	var index parquet.ColumnIndex
	_, err := format.DecodeThrift(data, &index)
	if pageCount := len(column.pages); err != nil || pageCount == 0 || len(index.MinValues) != pageCount || len(index.MaxValues) != pageCount || len(index.NullPages) != pageCount {
		return nil //nolint:nilerr // The pages themselves decide.
	}
	if lowest, highest := g.getBounds(g.group, column.field); !column.valueType.isInIndex(lowest, &index) || !column.valueType.isInIndex(highest, &index) {
		return nil
	}
	var selection []span
	for number := range column.pages {
		if !index.NullPages[number] && !mayMatchBetween(index.MinValues[number], index.MaxValues[number]) {
			continue
		}
		rows := column.getPageRows(number)
		for _, selected := range g.selection[findSpan(g.selection, rows.start):] {
			if selected.start >= rows.end {
				break
			}
			if common := (span{max(rows.start, selected.start), min(rows.end, selected.end)}); common.start < common.end {
				selection = appendSpan(selection, common, 0)
			}
		}
	}
	g.selection = selection
	return nil
}

// isInIndex reports whether the bounds of some page enclose a bound of the column. Otherwise, they may be the placeholders of a writer that has computed none.
func (t *valueType) isInIndex(bound []byte, index *parquet.ColumnIndex) bool {
	for number, isNull := range index.NullPages {
		lowest, highest := index.MinValues[number], index.MaxValues[number]
		if !isNull && t.isValidBound(lowest) && t.isValidBound(highest) && t.compare(lowest, bound) <= 0 && t.isWithinMaximum(bound, highest) {
			return true
		}
	}
	return false
}

// isBloomFilterComplete doubts a column with a dictionary, of which parquet-go and arrow-go have omitted values.
// Applications can replace those libraries' names, so the trusted writers are listed instead.
func (p *parquetFile) isBloomFilterComplete(column *format.ColumnMetadata) bool {
	return column.DictionaryPageOffset == 0 || slices.Contains([]string{"parquet-mr", "parquet-cpp-arrow", "parquet-rs", "DuckDB"}, p.footer.GetWriterName())
}

func isExcludedByBloomFilter(data []byte, values [][]byte) bool {
	var header parquet.BloomFilterHeader
	headerSize, err := format.DecodeThrift(data, &header)
	_, isUncompressed := header.Compression.Value.(*parquet.BloomFilterUncompressed)
	size := int(header.NumBytes)
	if err != nil || header.Algorithm.Value == nil || header.Hash.Value == nil || !isUncompressed || size <= 0 || size%bloom.BlockSize != 0 || size != len(data)-headerSize {
		return false
	}
	filter := bytes.NewReader(data[headerSize:])
	return !slices.ContainsFunc(values, func(value []byte) bool {
		mayContain, err := bloom.CheckSplitBlock(filter, int64(size), xxhash.Sum64(value))
		return mayContain || err != nil
	})
}
