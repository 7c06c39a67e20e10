package scan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

const (
	// A column is read in windows. Those of one row group have once to twice windowBudget bytes together,
	// within these sizes.
	windowBudget, minWindowSize, maxWindowSize = 16 << 20, 64 << 10, 4 << 20
)

// Reading skipped pages is cheaper than another request up to maxGapSize, and
// so is reading a whole column up to minIndexedSize. Tests lower both.
var maxGapSize, minIndexedSize int64 = 64 << 10, 256 << 10

// span is a half-open range of rows or bytes.
type span struct{ start, end int64 }

// appendSpan merges added into the last of spans, if at most maxGap lies between them.
func appendSpan(spans []span, added span, maxGap int64) []span {
	if last := len(
		spans,
	) - 1; last >= 0 &&
		(added.start <= spans[last].end || uint64(added.start-spans[last].end) <= uint64(maxGap)) {
		spans[last].end = max(spans[last].end, added.end)
		return spans
	}
	return append(spans, added)
}

// uniteSpans sorts spans, and merges those that touch. It reuses their memory.
func uniteSpans(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	united := spans[:0]
	for _, next := range spans {
		united = appendSpan(united, next, 0)
	}
	return united
}

// findSpan returns the index of the first span that ends after position, or len(spans).
func findSpan(spans []span, position int64) int {
	return sort.Search(len(spans), func(index int) bool { return spans[index].end > position })
}

// columnReader reads the bytes of one column in one row group.
type columnReader struct {
	*field
	job      *job
	file     *io.SectionReader
	metadata *format.ColumnChunk
	// description names the column in errors.
	description func() string
	extent      span
	rowCount    int64
	// dictionaryHeaderSize is how far the last page may exceed extent. Old versions of parquet-mr omit that header from the size.
	dictionaryHeaderSize int64
	// pages are from the offset index, if that has been read and gives each page a row.
	pages []parquet.PageLocation
	// needed are the bytes that a read may extend over.
	needed []span
	// window has the bytes from windowOffset on.
	window                   []byte
	windowOffset, windowSize int64
	// isLastUse means that no further cursor will read the column.
	isLastUse bool
	// selected is the argument of selectRows.
	selected []span
	// prefetches read consecutive bytes after the window.
	prefetches []*prefetch
	// keptPages has decompressed data pages for the last cursor, by their end offset. With
	// keepsPages, earlier cursors add theirs.
	keepsPages bool
	keptPages  map[int64][]byte
	keptSize   int
}

func (c *columnReader) newDefect(message string, arguments ...any) error {
	return newError(ErrUnsupported, "%s: %.300s", c.description(), fmt.Sprintf(message, arguments...))
}

// convertDecodingError leaves a limit, or the end of the scan, as it is.
func (c *columnReader) convertDecodingError(err error) error {
	if err == nil || errors.Is(err, ErrLimit) || errors.Is(err, ErrNoMemory) || c.job.scan.ctx.Err() != nil {
		return err
	}
	return c.newDefect("%v", err)
}

// isIndexUseful excludes lists, because some writers have let a row continue on the next page.
func (c *columnReader) isIndexUseful() bool {
	return c.metadata.OffsetIndexLength > 0 && c.extent.end-c.extent.start > minIndexedSize && c.repetitionLevel == 0
}

func (c *columnReader) setOffsetIndex(encoded []byte) error {
	var index parquet.OffsetIndex
	if _, err := format.DecodeThrift(encoded, &index); err != nil {
		return c.newDefect("its offset index cannot be decoded: %v", err)
	}
	previous, hasEmptyPage := parquet.PageLocation{Offset: c.extent.start}, false
	for number, page := range index.PageLocations {
		isOrdered := page.Offset >= previous.Offset+int64(previous.CompressedPageSize) && page.FirstRowIndex >= previous.FirstRowIndex
		if !isOrdered || page.CompressedPageSize <= 0 || page.Offset > c.extent.end-int64(page.CompressedPageSize) || page.FirstRowIndex > c.rowCount || number == 0 && page.FirstRowIndex != 0 {
			return c.newDefect("its offset index is invalid at page %d", number)
		}
		// Some writers give every page the first row 0, and an index with empty pages cannot be told from theirs.
		hasEmptyPage = hasEmptyPage || number > 0 && page.FirstRowIndex == previous.FirstRowIndex || page.FirstRowIndex == c.rowCount
		previous = page
	}
	if !hasEmptyPage {
		c.pages = index.PageLocations
	}
	return nil
}

// getPageRows takes an index into pages.
func (c *columnReader) getPageRows(index int) span {
	if index+1 < len(c.pages) {
		return span{c.pages[index].FirstRowIndex, c.pages[index+1].FirstRowIndex}
	}
	return span{c.pages[index].FirstRowIndex, c.rowCount}
}

// selectRows limits the reads to the dictionary and the pages of rows.
func (c *columnReader) selectRows(rows []span) {
	if c.selected = rows; len(c.pages) == 0 {
		c.needed = []span{c.extent}
		return
	}
	c.needed = nil
	if c.pages[0].Offset > c.extent.start {
		c.needed = []span{{c.extent.start, c.pages[0].Offset}}
	}
	for index, page := range c.pages {
		pageRows := c.getPageRows(index)
		if first := findSpan(rows, pageRows.start); first < len(rows) && rows[first].start < pageRows.end {
			c.needed = appendSpan(c.needed, span{page.Offset, page.Offset + int64(page.CompressedPageSize)}, maxGapSize)
		}
	}
}

func (c *columnReader) getReadLimit() int64 { return c.extent.end + c.dictionaryHeaderSize }

// getBuffered returns the bytes of the window from offset on.
func (c *columnReader) getBuffered(offset int64) []byte {
	if offset < c.windowOffset || offset >= c.windowOffset+int64(len(c.window)) {
		return nil
	}
	return c.window[offset-c.windowOffset:]
}

// moveWindow returns the reads after which the window has at least length bytes from offset on.
func (c *columnReader) moveWindow(offset, length int64) ([]byteRead, error) {
	for len(c.prefetches) > 0 && int64(len(c.getBuffered(offset))) < length {
		if err := c.takePrefetch(offset); err != nil {
			return nil, err
		}
	}
	buffered := c.getBuffered(offset)
	if int64(len(buffered)) >= length {
		return nil, nil
	}
	if length > c.getReadLimit()-offset {
		return nil, c.newDefect("a page exceeds the column")
	}
	if index := findSpan(c.needed, offset); index < len(c.needed) {
		length = max(length, min(c.windowSize, c.needed[index].end-offset))
	}
	window, err := c.job.allocateBytes(length)
	if err != nil {
		return nil, err
	}
	keptCount := copy(window, buffered)
	c.job.freeBytes(c.window)
	c.window, c.windowOffset = window, offset
	return []byteRead{{window[keptCount:], offset + int64(keptCount)}}, nil
}

// releaseWindow frees a window that is not needed from offset on, so that a large page is not held both stored and decoded.
func (c *columnReader) releaseWindow(offset int64) {
	if c.isLastUse && c.getBuffered(offset) == nil {
		c.job.freeBytes(c.window)
		c.window = nil
	}
}

// readAt returns at least length bytes, which are valid until the next call.
func (c *columnReader) readAt(offset, length int64) ([]byte, error) {
	reads, err := c.moveWindow(offset, length)
	if err == nil {
		err = c.job.readRanges(c.file, reads...)
	}
	if err == nil {
		c.startPrefetch()
	}
	return c.getBuffered(offset), err
}

// readPageHeader returns the offset of the page's data too.
func (c *columnReader) readPageHeader(offset int64) (header parquet.PageHeader, dataOffset int64, _ error) {
	for length := int64(1); ; {
		data, err := c.readAt(offset, length)
		if err != nil {
			return header, 0, err
		}
		header = parquet.PageHeader{}
		size, err := format.DecodeThrift(data, &header)
		dataOffset = offset + int64(size)
		switch available := int64(len(data)); {
		case err == nil && (header.UncompressedPageSize < 0 || header.CompressedPageSize < 0 || int64(header.CompressedPageSize) > c.getReadLimit()-dataOffset):
			return header, 0, c.newDefect("a page header has an invalid size")
		case err == nil:
			return header, dataOffset, nil
		case offset+available >= c.getReadLimit() || available >= format.MaxPageHeaderSize:
			return header, 0, c.newDefect("a page header cannot be decoded: %v", err)
		default: // The window may end inside the header.
			length = min(2*available, c.getReadLimit()-offset)
		}
	}
}
