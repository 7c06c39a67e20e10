package rows

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"sync"
)

const (
	// searchBufferSize covers the index interval of most chunks in one read.
	searchBufferSize = 8 << 10
)

var searchBuffers = sync.Pool{New: func() any { return new([searchBufferSize]byte) }}

// Position is the start of a line.
type Position struct {
	// FileOffset counts the bytes of the file.
	FileOffset int64
	// RowOffset counts the bytes of the preceding rows, with their line feeds.
	RowOffset int64
}

// Entry locates one row.
type Entry struct {
	Key int64
	Position
}

// Index is a sparse key index of a valid JSON Lines object. It is immutable.
type Index struct {
	KeyField string
	// Entries are in file order, and start with the first row.
	Entries  []Entry
	End      Position
	RowCount int64
	LastKey  int64
	// Normalized means that the file is exactly the concatenation of its rows.
	Normalized bool
}

// Span is a run of consecutive rows.
type Span struct{ Start, End Position }

// Size returns the number of bytes in the rows of the span.
func (s Span) Size() int64 { return s.End.RowOffset - s.Start.RowOffset }

// findFirstRow returns the position of the first row whose key is at least key.
func (x *Index) findFirstRow(file io.ReaderAt, key int64) (Position, error) {
	if len(x.Entries) == 0 || key > x.LastKey {
		return x.End, nil
	}
	next := x.findEntry(key)
	if next == 0 {
		return x.Entries[0].Position, nil
	}
	span := Span{x.Entries[next-1].Position, x.End}
	if next < len(x.Entries) {
		span.End = x.Entries[next].Position
	}
	buffer := searchBuffers.Get().(*[searchBufferSize]byte)
	defer searchBuffers.Put(buffer)
	if x.Normalized {
		var err error
		if span, err = x.bisectSpan(file, span, key, buffer[:searchBufferSize/2]); err != nil {
			return Position{}, err
		}
	}
	if x.Normalized && span.Size() <= searchBufferSize {
		return x.searchShortSpan(file, span.Start.FileOffset, key, buffer[:span.Size()])
	}
	result := span.End
	err := scanRows(file, span, buffer[:], func(position Position, row []byte) (bool, error) {
		rowKey, err := findKey(row, x.KeyField)
		if rowKey >= key {
			result = position
		}
		return rowKey < key, err
	})
	return result, err
}

// searchShortSpan is findFirstRow for the rows of a normalized file that fill buffer from offset on.
func (x *Index) searchShortSpan(file io.ReaderAt, offset, key int64, buffer []byte) (Position, error) {
	count, err := file.ReadAt(buffer, offset)
	if count < len(buffer) {
		return Position{}, err
	}
	skippedSize, err := BisectRows(buffer, x.KeyField, key)
	offset += int64(skippedSize)
	return Position{offset, offset}, err
}

// bisectSpan narrows a wide index interval around the first row with at least key.
// The file must be normalized, because it computes no separate row offsets.
func (x *Index) bisectSpan(file io.ReaderAt, span Span, key int64, buffer []byte) (Span, error) {
	for span.Size() >= 2*int64(len(buffer)) {
		middle := span.Start.FileOffset + span.Size()/2
		count, err := file.ReadAt(buffer, middle)
		if count < len(buffer) {
			return span, err
		}
		previous, remaining, _ := bytes.Cut(buffer, []byte{'\n'})
		row, _, isWhole := bytes.Cut(remaining, []byte{'\n'})
		if !isWhole {
			break
		}
		rowKey, err := findKey(row, x.KeyField)
		if err != nil {
			return span, err
		}
		if offset := middle + int64(len(previous)) + 1; rowKey < key {
			span.Start = Position{offset, offset}
		} else {
			span.End = Position{offset, offset}
		}
	}
	return span, nil
}

// scanRows calls visit with each trimmed row of span, until it returns false or an error.
func scanRows(file io.ReaderAt, span Span, buffer []byte, visit func(Position, []byte) (bool, error)) error {
	position := span.Start
	scanner := bufio.NewScanner(io.NewSectionReader(file, position.FileOffset, span.End.FileOffset-position.FileOffset))
	scanner.Buffer(buffer, MaxLineSize+1)
	var lineSize int
	scanner.Split(func(data []byte, atEOF bool) (advance int, line []byte, err error) {
		// After a read error, the buffered remainder is not a whole line.
		advance, line, err = bufio.ScanLines(data, atEOF && position.FileOffset+int64(len(data)) == span.End.FileOffset)
		lineSize = advance
		return advance, line, err
	})
	for scanner.Scan() {
		if row := trimLine(scanner.Bytes()); len(row) > 0 {
			proceed, err := visit(position, row)
			if err != nil || !proceed {
				return err
			}
			position.RowOffset += int64(len(row)) + 1
		}
		position.FileOffset += int64(lineSize)
	}
	if scanner.Err() == nil && position != span.End {
		return fmt.Errorf("rows end at %+v, expected %+v: %w", position, span.End, io.ErrUnexpectedEOF)
	}
	return scanner.Err()
}
