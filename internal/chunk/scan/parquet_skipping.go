package scan

import (
	"bytes"
	"encoding/binary"
	"sort"
	"unsafe"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file saves the decompression of what a few rows of a local file do not need. For a distant file, the further
// reads would cost more.

const (
	// firstBlockSize covers the first block of zstd, and so the repetition levels of an ordinary page.
	firstBlockSize = 129 << 10
	levelsSize     = 32 << 10
	// prefixMargin allows for the levels, and for values that compress unevenly.
	prefixMargin = 0.02
	// maxKeptSize limits the keptPages of a column.
	maxKeptSize         = 8 << 20
	maxLocatedPageCount = 1 << 14
	// A smaller row group has too few pages to cache their locations.
	minLocatedRowCount = 256
)

// storedPage locates a page whose header has been read.
type storedPage struct {
	header     parquet.PageHeader
	dataOffset int64
}

// skipListPage passes a data page of a list if row starts after it, and its levels show that cheaply.
func (c *cursor) skipListPage(page *storedPage, entryCount int, row int64) (isSkipped bool, _ error) {
	column, header := c.column, &page.header
	if !column.job.scan.isLocal || row == c.nextRow {
		return false, nil
	}
	length, isCompressed := min(int64(header.CompressedPageSize), firstBlockSize), header.Type == parquet.DataPage
	if !isCompressed {
		length = min(
			max(int64(header.DataPageHeaderV2.V.RepetitionLevelsByteLength), 0),
			int64(header.CompressedPageSize),
		)
	} else if header.UncompressedPageSize < 2*firstBlockSize ||
		header.DataPageHeader.V.RepetitionLevelEncoding != parquet.RLE {
		return false, nil
	}
	data, err := column.readAt(page.dataOffset, length)
	if err != nil {
		return false, err
	}
	levels := data[:length]
	if isCompressed {
		if err := resizeSlice(column.job, &c.pageBytes, levelsSize); err != nil {
			return false, err
		}
		if !format.DecompressPrefix(c.pageBytes, levels, column.metadata.MetaData.Codec) ||
			binary.LittleEndian.Uint32(c.pageBytes) > levelsSize-lengthPrefixSize {
			return false, nil
		}
		levels = c.pageBytes[lengthPrefixSize:][:binary.LittleEndian.Uint32(c.pageBytes)]
	}
	if err := decodeLevels(column.job, &c.repetitions, levels, column.repetitionLevel, entryCount); err != nil {
		return false, column.convertDecodingError(err)
	}
	nextRow := c.nextRow + int64(bytes.Count(c.repetitions, []byte{0}))
	if nextRow <= row {
		c.nextRow = nextRow
	}
	return nextRow <= row, nil
}

// countNeededEntries takes the next data page. It omits the entries after the last selected row in it, if the
// encoding allows that.
func (c *cursor) countNeededEntries(encoding parquet.Encoding, entryCount int) int {
	column := c.column
	if !column.job.scan.isLocal || column.repetitionLevel > 0 ||
		encoding != parquet.Plain && !isDictionaryEncoding(encoding) {
		return entryCount
	}
	end := c.nextRow + int64(entryCount)
	last := sort.Search(len(column.selected), func(index int) bool { return column.selected[index].start >= end }) - 1
	if last < 0 || column.selected[last].end <= c.nextRow {
		return entryCount
	}
	return int(min(column.selected[last].end, end) - c.nextRow)
}

// decompressData sets pageBytes to about that fraction of a data page, or more.
func (c *cursor) decompressData(data []byte, size int, codec parquet.CompressionCodec, fraction float64) error {
	column := c.column
	if kept := column.keptPages[c.offset]; kept != nil && (len(kept) == size || fraction < 1) {
		delete(column.keptPages, c.offset)
		column.job.freeBytes(c.pageBytes)
		c.pageBytes = kept
		return nil
	}
	if fraction < 1 && codec == parquet.Zstd {
		if err := resizeSlice(column.job, &c.pageBytes, size); err != nil {
			return err
		}
		storedSize := int((fraction + prefixMargin) * float64(len(data)))
		if length, isDecoded := format.DecompressLeadingBlocks(c.pageBytes, data, storedSize); isDecoded {
			c.pageBytes = c.pageBytes[:length]
			return nil
		}
	}
	return c.decompress(&c.pageBytes, data, size, codec)
}

// keepPage passes the decompressed bytes of the current data page to the column's next cursor, if there is room.
func (c *cursor) keepPage() {
	column := c.column
	if !column.keepsPages || column.isLastUse || c.entryCount == 0 || len(c.pageBytes) == 0 || c.pageEnd == 0 ||
		column.keptSize+cap(c.pageBytes) > maxKeptSize || column.keptPages[c.pageEnd] != nil {
		return
	}
	if column.keptPages == nil {
		column.keptPages = map[int64][]byte{}
	}
	column.keptPages[c.pageEnd], column.keptSize = c.pageBytes, column.keptSize+cap(c.pageBytes)
	c.pageBytes, c.pageEnd = nil, 0
}

// locatePages gives a column without an offset index one from the cache, or from its page headers.
func (c *columnReader) locatePages(footers FooterCache) {
	slot, hasCache := footers.(localSlot)
	if !hasCache || c.repetitionLevel > 0 || c.rowCount < minLocatedRowCount || c.isIndexUseful() {
		return
	}
	slot.key.columnOffset = c.extent.start
	if pages, isCached := slot.GetFooter().([]parquet.PageLocation); isCached {
		c.pages = pages
		return
	}
	var pages []parquet.PageLocation
	row := int64(0)
	for offset := c.extent.start; offset < c.extent.end && len(pages) < maxLocatedPageCount; {
		// The cursor meets any error again.
		header, dataOffset, err := c.readPageHeader(offset)
		if err != nil {
			return
		}
		end := dataOffset + int64(header.CompressedPageSize)
		_, count := format.GetPageEncoding(&header)
		if count > 0 && (header.Type == parquet.DataPage || header.Type == parquet.DataPageV2) {
			location := parquet.PageLocation{Offset: offset, CompressedPageSize: int32(end - offset), FirstRowIndex: row}
			pages, row = append(pages, location), row+int64(count)
		}
		offset = end
	}
	if row == c.rowCount {
		c.pages = pages
	}
	slot.AddFooter(c.pages, int64(cap(c.pages))*int64(unsafe.Sizeof(parquet.PageLocation{})))
}
