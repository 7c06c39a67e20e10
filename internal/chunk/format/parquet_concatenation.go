package format

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

const (
	// fileBoundary is the end of one file and the start of the next.
	fileBoundary = parquetMagic + parquetMagic
	// boundaryPrefixSize covers the last byte of a footer, and the footer's length.
	boundaryPrefixSize = 5
	// minFooterSize exceeds the length prefix of a value that equals fileBoundary.
	minFooterSize   = 12
	searchBlockSize = 256 << 10
	// maxStartCandidates bounds the reads for a file whose values contain the magic number.
	maxStartCandidates = 64
)

// pageHeaderPrefixes has the type of each data or dictionary page, between two Thrift field headers.
var pageHeaderPrefixes = []string{"\x15\x00\x15", "\x15\x04\x15", "\x15\x06\x15"}

// checkSingleFile detects concatenated files. Their last footer has the rows of the last
// file only, and offsets that point into the first.
func checkSingleFile(file io.ReaderAt, groups []RowGroup, dataEnd int64) error {
	describedEnd, columns := int64(len(parquetMagic)), columnMatcher{file: file}
	for _, group := range groups {
		for _, column := range group.Columns {
			if start := GetColumnStart(&column.MetaData); group.NumRows > 0 && checkColumnExtent(&column.MetaData, dataEnd) == nil {
				columns.lastColumnStart = max(columns.lastColumnStart, start)
			}
			describedEnd = max(describedEnd,
				GetColumnStart(&column.MetaData)+column.MetaData.TotalCompressedSize,
				column.MetaData.BloomFilterOffset+int64(column.MetaData.BloomFilterLength),
				column.ColumnIndexOffset+int64(column.ColumnIndexLength),
				column.OffsetIndexOffset+int64(column.OffsetIndexLength))
		}
	}
	start, err := findFileStart(file, dataEnd-describedEnd, &columns)
	if start > 0 {
		return newParquetError("another file starts at offset %d: merge files with a Parquet writer, not by concatenation", start)
	}
	return err
}

// findFileStart returns the offset of a file that follows another, or 0. The last file starts
// at maxStart, or earlier if it has bytes that its footer does not describe.
func findFileStart(file io.ReaderAt, maxStart int64, columns *columnMatcher) (int64, error) {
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
		if start, err := columns.findMatchingStart(block, offset); start > 0 || err != nil {
			return start, err
		}
	}
	return 0, nil
}

// columnMatcher finds a file that follows a truncated one, which has no trailer. A magic number
// inside a value differs from it in that the footer's offsets, counted from there, lead to no page.
type columnMatcher struct {
	file            io.ReaderAt
	lastColumnStart int64
	candidateCount  int
}

// findMatchingStart returns 0 if no such file starts in block, which is at offset.
func (m *columnMatcher) findMatchingStart(block []byte, offset int64) (int64, error) {
	for m.lastColumnStart > 0 && m.candidateCount < maxStartCandidates {
		index := bytes.LastIndex(block, []byte(parquetMagic))
		start := offset + int64(index)
		if index < 0 || start == 0 {
			break
		}
		block = block[:index]
		m.candidateCount++
		var prefix [3]byte
		if err := readSection(m.file, prefix[:], start+m.lastColumnStart); err != nil {
			return 0, err
		}
		if slices.Contains(pageHeaderPrefixes, string(prefix[:])) {
			return start, nil
		}
	}
	return 0, nil
}
