package scan

import (
	"bytes"
	"encoding/binary"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// This file saves the decompression of what a few rows of a local file do not need. For a distant file, the further
// reads would cost more.

const (
	// firstBlockSize covers the first block of zstd, and so the repetition levels of an ordinary page.
	firstBlockSize = 129 << 10
	levelsSize     = 32 << 10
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
