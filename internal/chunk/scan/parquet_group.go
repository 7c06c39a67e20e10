package scan

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

const (
	// typicalPageSize is that of pyarrow and polars.
	typicalPageSize = 1 << 20
	// typicalValueSize is that of a hash in JSON, with its name.
	typicalValueSize = 80
	// yieldRowCount is the number of rows between two checks of the time slice.
	yieldRowCount = 1 << 14
)

// groupScan scans one row group. It reads the columns of the conditions, then the keys of
// the rows that match, and then only those pages of the output columns that have such a row.
type groupScan struct {
	*parquetFile
	job   *job
	index int
	group *format.RowGroup
	// watermark is at most any selected key of a later row group.
	watermark int64
	// isKeyRangePartial means that the row group may have keys that are not requested.
	isKeyRangePartial bool

	// readers has the columns in use, by index.
	readers []*columnReader
	// selection has the rows that no step has excluded so far.
	selection []span
	// keys are those of the selected rows.
	keys []int64
	// listBytes is the memory of selection and keys.
	listBytes int
}

func (g *groupScan) scanGroup() error {
	usedColumns := g.listOutputColumns()
	for _, condition := range slices.Concat(g.alternatives...) {
		usedColumns = append(usedColumns, condition.column)
	}
	if err := g.openColumns(append(usedColumns, g.key)); err != nil {
		return err
	}
	var selected []span
	for _, conditions := range g.alternatives {
		if g.isExcludedByStatistics(g.group, conditions) {
			continue
		}
		g.selection = []span{{0, g.group.NumRows}}
		steps := []func() error{func() error { return g.pruneRows(conditions) }, g.reserveColumns}
		for _, condition := range conditions {
			steps = append(steps, func() error { return g.applyCondition(condition) })
		}
		if err := g.runSteps(steps...); err != nil {
			return err
		}
		selected = uniteSpans(append(selected, g.selection...))
	}
	g.selection = selected
	return g.sendSelection(
		func() error { return g.prefetchColumns(append(g.listOutputColumns(), g.key)...) },
		g.readKeys,
	)
}

func (p *parquetFile) listOutputColumns() (columns []*field) {
	for _, output := range p.outputs {
		columns = append(columns, p.columns[output.firstColumn:output.endColumn]...)
	}
	return columns
}

// runSteps stops once the selection is empty.
func (g *groupScan) runSteps(steps ...func() error) error {
	for _, step := range steps {
		if len(g.selection) == 0 {
			break
		}
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// sendSelection sends the selected rows after steps, which leave their keys in g.keys.
func (g *groupScan) sendSelection(steps ...func() error) error {
	var output batch
	if err := g.runSteps(
		append(steps, func() error { return g.writeRows(&output, g.listOutputColumns()) })...); err != nil {
		return err
	}
	g.job.usedBytes -= g.listBytes
	if err := g.job.sendBatch(&output, g.watermark); err != nil {
		return err
	}
	return g.job.awaitPrefetches()
}

func (p *parquetFile) openColumn(j *job, groupIndex int, column *field, windowSize int64) (*columnReader, error) {
	group := &p.footer.RowGroups[groupIndex]
	metadata := group.Columns[column.firstColumn]
	start, size := format.GetColumnStart(&metadata.MetaData), metadata.MetaData.TotalCompressedSize
	reader := &columnReader{
		field: column, job: j, file: p.file, metadata: metadata, extent: span{start, start + size}, rowCount: group.NumRows, windowSize: windowSize,
		description: func() string {
			return fmt.Sprintf("row group %d, column %d (%.80q)", groupIndex, column.firstColumn, column.name)
		},
	}
	if metadata.FilePath != "" || start <= 0 || size <= 0 || size > p.file.Size()-start {
		return nil, reader.newDefect("its %d bytes at offset %d are not in this file", size, start)
	}
	return reader, nil
}

func (g *groupScan) openColumns(columns []*field) error {
	const pointerSize, readerSize = int(unsafe.Sizeof(&cursor{})), int(unsafe.Sizeof(columnReader{}) + unsafe.Sizeof(cursor{}))
	if err := g.job.addMemory(2*len(g.columns)*pointerSize + len(columns)*readerSize); err != nil {
		return err
	}
	g.readers = make([]*columnReader, len(g.columns))
	var totalSize float64
	for _, column := range columns {
		if g.readers[column.firstColumn] != nil {
			continue
		}
		reader, err := g.openColumn(g.job, g.index, column, localWindowSize)
		if err != nil {
			return err
		}
		g.readers[column.firstColumn], totalSize = reader, totalSize+float64(reader.extent.end-reader.extent.start)
	}
	for _, reader := range g.readers {
		// The large columns then need their next windows at about the same row.
		if reader != nil && !g.job.scan.isLocal {
			share := max(float64(reader.extent.end-reader.extent.start)/totalSize, 1/float64(len(columns)))
			reader.windowSize = min(max(int64(share*windowBudget), minWindowSize), maxWindowSize)
		}
	}
	return nil
}

// reserveColumns reserves the expected memory of the selection. It follows pruneRows, because a
// reservation for whole columns would let few row groups run ahead of a selective filter.
func (g *groupScan) reserveColumns() error {
	var rowCount, columnCount, expectedMemory int64
	for _, rows := range g.selection {
		rowCount += rows.end - rows.start
	}
	for _, reader := range g.readers {
		if reader == nil {
			continue
		}
		fraction, metadata := 1.0, &reader.metadata.MetaData
		if reader.isIndexUseful() {
			fraction = float64(rowCount) / float64(g.group.NumRows)
		}
		windowSize := min(int64(fraction*float64(metadata.TotalCompressedSize)), reader.windowSize)
		pageSize := int64(min(fraction*float64(max(metadata.TotalUncompressedSize, 0)), typicalPageSize))
		// Buffers are rounded up to a power of two.
		columnCount, expectedMemory = columnCount+1, expectedMemory+2*(windowSize+pageSize)
	}
	expectedMemory += min(rowCount*columnCount*typicalValueSize, batchSize)
	return g.job.reserveInOrder(int(min(expectedMemory, MaxJobMemory/4)))
}

// prefetchColumns reads the first window of each column for the selection, all at once.
func (g *groupScan) prefetchColumns(columns ...*field) error {
	var indexes []indexRead
	isPartial := g.selection[0] != span{0, g.group.NumRows}
	for _, column := range columns {
		if reader := g.readers[column.firstColumn]; isPartial && reader.pages == nil && reader.isIndexUseful() {
			indexes = append(indexes, reader.newOffsetIndexRead())
		}
	}
	if err := g.readIndexes(indexes); err != nil {
		return err
	}
	var reads []byteRead
	for _, column := range columns {
		reader := g.readers[column.firstColumn]
		reader.selectRows(g.selection)
		added, err := reader.moveWindow(reader.needed[0].start, 1)
		if err != nil {
			return err
		}
		reads = append(reads, added...)
	}
	return g.job.readRanges(g.file, reads...)
}

// narrowSelection keeps the selected rows for which isKept holds, with the cursor at that row. In a list,
// isKept may advance within the row.
func (g *groupScan) narrowSelection(column *field, isKept func(*cursor) (bool, error)) error {
	entries := g.readers[column.firstColumn].newCursor()
	defer entries.freeBuffers()
	var kept []span
	visitedCount := 0
	for _, rows := range g.selection {
		for row := rows.start; row < rows.end; row++ {
			if !entries.isAtRow(row) {
				if err := entries.seekRow(row); err != nil {
					return err
				}
			}
			if isMatch, err := isKept(entries); err != nil {
				return err
			} else if isMatch {
				kept = appendSpan(kept, span{row, row + 1}, 0)
			}
			if column.repetitionLevel == 0 {
				entries.advance()
			}
			if visitedCount++; visitedCount%yieldRowCount == 0 {
				if err := g.chargeLists(cap(kept)); err != nil {
					return err
				}
			}
		}
	}
	g.selection = kept
	return g.chargeLists(0)
}

// chargeLists records the memory of selection, keys and further spans, and yields.
func (g *groupScan) chargeLists(spanCount int) error {
	previous := g.listBytes
	g.listBytes = (cap(g.selection)+spanCount)*int(unsafe.Sizeof(span{})) + cap(g.keys)*int(unsafe.Sizeof(int64(0)))
	if err := g.job.addMemory(g.listBytes - previous); err != nil {
		return err
	}
	return g.job.yieldProcessor()
}

func (g *groupScan) applyCondition(condition *columnCondition) error {
	if err := g.prefetchColumns(condition.column); err != nil {
		return err
	}
	// dictionaryMatches has the result for each value of the dictionary, once a row has had it.
	const unknown, mismatch, match = 0, 1, 2
	var dictionaryMatches []uint8
	return g.narrowSelection(condition.column, func(entries *cursor) (bool, error) {
		switch hasElement, err := entries.seekElement(condition.element); {
		case err != nil:
			return false, err
		case !hasElement || entries.isNull():
			return condition.matchesNull, nil
		case !entries.usesDictionary:
			return condition.matchValue(entries.getValue()), nil
		case dictionaryMatches == nil:
			if err := resizeSlice(g.job, &dictionaryMatches, entries.dictionary.count); err != nil {
				return false, err
			}
			clear(dictionaryMatches)
		}
		result := &dictionaryMatches[entries.indexes[entries.valueIndex]]
		if *result == unknown {
			if *result = mismatch; condition.matchValue(entries.getValue()) {
				*result = match
			}
		}
		return *result == match, nil
	})
}

func (g *groupScan) readKeys() error {
	return g.narrowSelection(g.key, func(entries *cursor) (bool, error) {
		if entries.isNull() {
			return false, entries.column.newDefect("a key is null")
		}
		key, isInteger := g.key.valueType.decodeKey(entries.getValue())
		if !isInteger {
			return false, entries.column.newDefect("a key is no 64-bit integer")
		}
		if key < g.keyRange.start || key >= g.keyRange.end {
			return false, g.job.chunk.checkKey(key)
		}
		g.keys = append(g.keys, key)
		return true, nil
	})
}

// writeRows sends each full batch, and leaves the last rows in output.
func (g *groupScan) writeRows(output *batch, columns []*field) error {
	writer := assembler{cursors: make([]*cursor, len(g.columns)), job: g.job, batch: output}
	writer.isTyped = g.job.scan.Typed != nil
	var cursors []*cursor
	for _, column := range columns {
		reader := g.readers[column.firstColumn]
		reader.selectRows(g.selection)
		writer.cursors[column.firstColumn], reader.isLastUse = reader.newCursor(), true
		cursors = append(cursors, writer.cursors[column.firstColumn])
	}
	keys, isSorted, lowestKey := g.keys, slices.IsSorted(g.keys), slices.Min(g.keys)
	for _, rows := range g.selection {
		for row := rows.start; row < rows.end; row++ {
			for _, entries := range cursors {
				if !entries.isAtRow(row) {
					if err := entries.seekRow(row); err != nil {
						return err
					}
				}
			}
			writer.output, writer.rowStart = output.data, len(output.data)
			if err := writer.appendStruct(g.outputs, position{}); err != nil {
				return err
			}
			output.data = writer.output
			output.endRow(keys[0])
			if isSorted {
				lowestKey = keys[0]
			}
			if keys = keys[1:]; len(output.data) < batchSize {
				continue
			}
			if err := g.job.sendBatch(output, min(lowestKey, g.watermark)); err != nil {
				return err
			}
			if err := g.job.yieldProcessor(); err != nil {
				return err
			}
		}
	}
	return nil
}
