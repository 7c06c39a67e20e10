package format

import (
	"bytes"
	"encoding/binary"
	"io"
)

const (
	// fileBoundary is the end of one file and the start of the next.
	fileBoundary = parquetMagic + parquetMagic
	// boundaryPrefixSize covers the last byte of a footer, and the footer's length.
	boundaryPrefixSize = 5
	// minFooterSize exceeds the length prefix of a value that equals fileBoundary.
	minFooterSize   = 12
	searchBlockSize = 256 << 10
)

// checkSingleFile detects concatenated files. Their last footer has the rows of the last
// file only, and offsets that point into the first.
func checkSingleFile(file io.ReaderAt, groups []rowGroup, dataEnd int64) error {
	describedEnd := int64(len(parquetMagic))
	for _, group := range groups {
		for _, column := range group.Columns {
			describedEnd = max(describedEnd,
				getColumnStart(&column.MetaData)+column.MetaData.TotalCompressedSize,
				column.MetaData.BloomFilterOffset+int64(column.MetaData.BloomFilterLength),
				column.ColumnIndexOffset+int64(column.ColumnIndexLength),
				column.OffsetIndexOffset+int64(column.OffsetIndexLength))
		}
	}
	start, err := findFileStart(file, dataEnd-describedEnd)
	if start > 0 {
		return newParquetError("another file starts at offset %d: merge files with a Parquet writer, not by concatenation", start)
	}
	return err
}

// findFileStart returns the offset of a file that follows another, or 0. The last file starts
// at maxStart, or earlier if it has bytes that its footer does not describe.
func findFileStart(file io.ReaderAt, maxStart int64) (int64, error) {
	const overlap = int64(boundaryPrefixSize + len(fileBoundary) - 1)
	searchEnd := maxStart + int64(len(parquetMagic))
	buffer := make([]byte, max(0, min(searchEnd, searchBlockSize)))
	for end := searchEnd; end > overlap; end -= searchBlockSize - overlap {
		block := buffer[:min(end, searchBlockSize)]
		offset := end - int64(len(block))
		if err := readSection(file, block, offset); err != nil {
			return 0, err
		}
		if end == searchEnd && bytes.HasSuffix(block, []byte(parquetMagic)) {
			return maxStart, nil // The preceding file may be truncated.
		}
		for index := bytes.LastIndex(block, []byte(fileBoundary)); index >= boundaryPrefixSize; index = bytes.LastIndex(block[:index], []byte(fileBoundary)) {
			footerSize := int64(binary.LittleEndian.Uint32(block[index-4:]))
			if block[index-boundaryPrefixSize] == 0 && footerSize >= minFooterSize && footerSize < min(offset+int64(index), maxFooterSize) {
				return offset + int64(index+len(parquetMagic)), nil
			}
		}
	}
	return 0, nil
}
