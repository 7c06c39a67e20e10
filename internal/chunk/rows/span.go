package rows

import (
	"bytes"
	"io"
)

// lineSearchSize is the amount read at once in the search for a neighboring row.
const lineSearchSize = 1 << 10

const whiteSpace = " \t\r\n"

// FindProofSpan returns the bytes of file with which a Verifier accepts the rows with keys
// in [from, to): from the line feed before the last row that precedes them, through the line
// feed of the first row that follows them. Without such a row, the span reaches that end of
// the file. A resumeOffset other than zero replaces the start.
func (x *Index) FindProofSpan(file io.ReaderAt, from, to, resumeOffset int64) (start, end int64, err error) {
	buffer := searchBuffers.Get().(*[searchBufferSize]byte)
	defer searchBuffers.Put(buffer)
	next, err := x.findFirstRow(file, to)
	if err != nil {
		return 0, 0, err
	}
	end, err = findLineEnd(file, next.FileOffset, x.End.FileOffset, buffer[:lineSearchSize])
	if err != nil || resumeOffset != 0 {
		return resumeOffset, end, err
	}
	first, err := x.findFirstRow(file, from)
	if err != nil || first.RowOffset == 0 {
		return 0, end, err
	}
	start, err = findPreviousRow(file, first.FileOffset, buffer[:lineSearchSize])
	return start, end, err
}

// findLineEnd returns the offset after the line that starts at offset.
func findLineEnd(file io.ReaderAt, offset, fileSize int64, buffer []byte) (int64, error) {
	for ; offset < fileSize; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), fileSize-offset)]
		count, err := file.ReadAt(data, offset)
		if count < len(data) {
			return 0, err
		}
		index := bytes.IndexByte(data, '\n')
		if index >= 0 {
			return offset + int64(index) + 1, nil
		}
	}
	return fileSize, nil
}

// findPreviousRow returns the offset of the line feed before the last row that ends by
// offset, or zero if that row is on the first line.
func findPreviousRow(file io.ReaderAt, offset int64, buffer []byte) (int64, error) {
	isInRow := false
	for offset > 0 {
		data := buffer[:min(int64(len(buffer)), offset)]
		offset -= int64(len(data))
		count, err := file.ReadAt(data, offset)
		if count < len(data) {
			return 0, err
		}
		if !isInRow {
			data = bytes.TrimRight(data, whiteSpace)
			isInRow = len(data) > 0
		}
		index := bytes.LastIndexByte(data, '\n')
		if index >= 0 {
			return offset + int64(index), nil
		}
	}
	return 0, nil
}
