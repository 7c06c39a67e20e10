package rows

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
)

// verifierBufferSize holds a frame after an incomplete line of ordinary length.
const verifierBufferSize = 2 * proof.GroupSize

const (
	// maxUnreservedSize is the largest buffer that needs no MemoryLimit.ReserveBuffer.
	maxUnreservedSize  = 128 << 10
	bufferGrowthFactor = 4
)

// MemoryLimit bounds the buffers of long lines.
type MemoryLimit interface {
	// ReserveBuffer precedes the allocation of a buffer, which replaces the previous one. Read returns its error.
	// A size of zero releases the buffer, and must not fail.
	ReserveBuffer(size int) error
}

// Query names the rows with keys in [From, To) of a valid JSON Lines object.
type Query struct {
	Root proof.Root
	Size int64
	// KeyField may be empty, for DefaultKeyField.
	KeyField string
	From, To int64
	// ResumeOffset, if not zero, is the result of Verifier.GetResumeOffset for the same query.
	ResumeOffset int64
	// Memory may be nil.
	Memory MemoryLimit
}

// Verifier is an io.Reader of the rows of a Query. Its source is the output of
// proof.EncodeWithRange for the span that Index.FindProofSpan returns.
//
// The proof shows that the span belongs to the file. The file is sorted, so the answer
// is complete if the span has a row on each side of it, or reaches that end of the file.
// Those rows count only between two proven line feeds: a span that starts inside
// {"key":50,"x":{"key":1}} must not hide row 50.
//
// It fails like a proof.Verifier. It buffers one frame and one line of the file, so
// the sender has no influence on its memory.
type Verifier struct {
	query  Query
	source io.Reader
	span   proof.Verifier
	// isStarted is set once the span's range has been read.
	isStarted          bool
	spanStart, spanEnd int64
	// isBeforeFirstRow is set while the next row may precede the answer.
	isBeforeFirstRow bool
	// hasReachedFrom is set by the first row with a key of at least query.From.
	hasReachedFrom bool

	// rows, which Read has yet to return, and incompleteLine are parts of buffer.
	buffer, rows, incompleteLine []byte
	// lineOffset is the file offset of incompleteLine.
	lineOffset int64
	// err follows rows. It is io.EOF once the answer is proven complete.
	err     error
	storage [verifierBufferSize]byte
}

// NewVerifier returns a reader of the rows of query, whose proof source supplies.
func NewVerifier(source io.Reader, query Query) *Verifier {
	verifier := new(Verifier)
	verifier.Reset(source, query)
	return verifier
}

// Reset makes v equivalent to the result of NewVerifier.
func (v *Verifier) Reset(source io.Reader, query Query) {
	query.KeyField = cmp.Or(query.KeyField, DefaultKeyField)
	v.query, v.source, v.isStarted, v.err = query, source, false, nil
	v.buffer, v.rows, v.incompleteLine = v.storage[:0], nil, nil
}

// GetResumeOffset returns the file offset from which another source continues the
// answer. It is valid after Read has returned some bytes and then failed.
func (v *Verifier) GetResumeOffset() int64 { return v.lineOffset }

// Read implements io.Reader. It fails only between two rows.
func (v *Verifier) Read(destination []byte) (int, error) {
	if !v.isStarted {
		v.isStarted, v.err = true, v.startSpan()
	}
	for len(v.rows) == 0 && v.err == nil {
		v.err = v.readRows()
	}
	count := copy(destination, v.rows)
	v.rows = v.rows[count:]
	if len(v.rows) > 0 {
		return count, nil
	}
	return count, v.err
}

// startSpan reads up to the start of the span's first line.
func (v *Verifier) startSpan() (err error) {
	v.spanStart, v.spanEnd, err = proof.ReadRange(v.source, v.query.Size)
	if err != nil {
		return err
	}
	v.span.Reset(v.source, v.query.Root, v.query.Size, v.spanStart, v.spanEnd)
	isResumed := v.query.ResumeOffset > 0
	v.lineOffset, v.isBeforeFirstRow, v.hasReachedFrom = v.spanStart, !isResumed, false
	if isResumed && v.spanStart != v.query.ResumeOffset {
		return fmt.Errorf("%w: the span starts at offset %d, expected %d", proof.ErrInvalid, v.spanStart, v.query.ResumeOffset)
	}
	if isResumed || v.spanStart == 0 {
		return nil
	}
	first := v.storage[:1]
	count, err := v.span.Read(first)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if count == 0 || first[0] != '\n' {
		return fmt.Errorf("%w: the span at offset %d does not start with a line feed", proof.ErrInvalid, v.spanStart)
	}
	v.lineOffset++
	return nil
}

// readRows sets v.rows to the rows of the answer that the next frame completes.
func (v *Verifier) readRows() error {
	lines, err := v.readLines()
	if err != nil {
		return err
	}
	linesEnd := v.lineOffset + int64(len(lines))
	if v.lineOffset == 0 {
		lines = bytes.TrimPrefix(lines, byteOrderMark)
	}
	rows, err := v.trimLeadingRow(normalizeLines(lines))
	if err != nil {
		return fmt.Errorf("%w: %w", proof.ErrInvalid, err)
	}
	size, err := v.findAnswerEnd(rows)
	if err != nil {
		return fmt.Errorf("%w: %w", proof.ErrInvalid, err)
	}
	v.rows, v.lineOffset = rows[:size], linesEnd
	lacksLeadingRow := v.isBeforeFirstRow && v.spanStart > 0
	switch {
	case linesEnd == v.query.Size && lacksLeadingRow:
		return fmt.Errorf("%w: the span at offset %d has no row, expected one with a key below %d", proof.ErrInvalid, v.spanStart, v.query.From)
	case size < len(rows) || linesEnd == v.query.Size:
		return io.EOF
	case linesEnd+int64(len(v.incompleteLine)) == v.spanEnd:
		return fmt.Errorf("%w: the span ends at offset %d, before a row with a key of at least %d", proof.ErrInvalid, v.spanEnd, v.query.To)
	}
	return nil
}

// readLines returns the lines that the next frame completes, with one byte of spare capacity.
func (v *Verifier) readLines() ([]byte, error) {
	carriedSize := len(v.incompleteLine)
	if carriedSize < len(v.buffer) {
		v.releaseLargeBuffer()
		v.buffer = append(v.buffer[:0], v.incompleteLine...)
	}
	if err := v.growBuffer(carriedSize + proof.GroupSize + 1); err != nil {
		return nil, err
	}
	count, err := v.span.Read(v.buffer[carriedSize : carriedSize+proof.GroupSize])
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	v.buffer = v.buffer[:carriedSize+count]
	size := 0
	lastLineFeed := bytes.LastIndexByte(v.buffer[carriedSize:], '\n')
	if v.lineOffset+int64(len(v.buffer)) == v.query.Size {
		size = len(v.buffer)
	} else if lastLineFeed >= 0 {
		size = carriedSize + lastLineFeed + 1
	}
	v.incompleteLine = v.buffer[size:]
	return v.buffer[:size], nil
}

// releaseLargeBuffer returns to v.storage once short lines follow a long one.
func (v *Verifier) releaseLargeBuffer() {
	if cap(v.buffer) > maxUnreservedSize && len(v.buffer) <= len(v.storage) && v.query.Memory != nil {
		v.buffer, v.rows = v.storage[:0], nil
		_ = v.query.Memory.ReserveBuffer(0)
	}
}

func (v *Verifier) growBuffer(minSize int) error {
	if minSize <= cap(v.buffer) {
		return nil
	}
	size := max(minSize, min(bufferGrowthFactor*cap(v.buffer), MaxLineSize+verifierBufferSize))
	if size > maxUnreservedSize && v.query.Memory != nil {
		if err := v.query.Memory.ReserveBuffer(size); err != nil {
			return err
		}
	}
	v.buffer = append(make([]byte, 0, size), v.buffer...)
	return nil
}

// trimLeadingRow removes the row that precedes the answer. It permits only one, or a
// sender could answer any query with the whole file.
func (v *Verifier) trimLeadingRow(rows []byte) ([]byte, error) {
	if len(rows) == 0 || v.hasReachedFrom {
		return rows, nil
	}
	first, others, _ := bytes.Cut(rows, []byte{'\n'})
	key, err := findKey(first, v.query.KeyField)
	isFirstRow := v.isBeforeFirstRow
	v.isBeforeFirstRow, v.hasReachedFrom = false, key >= v.query.From
	switch {
	case err != nil:
		return nil, err
	case key < v.query.From && isFirstRow:
		return v.trimLeadingRow(others)
	case key < v.query.From:
		return nil, fmt.Errorf("the span has more than one row with a key below %d", v.query.From)
	case isFirstRow && v.spanStart > 0:
		return nil, fmt.Errorf("the span starts with key %d, expected a key below %d", key, v.query.From)
	}
	return rows, nil
}

// findAnswerEnd returns the offset of the first row after the answer. It searches
// backward, because a span of FindProofSpan has one such row at most.
func (v *Verifier) findAnswerEnd(rows []byte) (int, error) {
	for len(rows) > 0 {
		lastStart := bytes.LastIndexByte(rows[:len(rows)-1], '\n') + 1
		lastKey, err := findKey(rows[lastStart:], v.query.KeyField)
		if err != nil || lastKey < v.query.To {
			return len(rows), err
		}
		rows = rows[:lastStart]
	}
	return 0, nil
}

// normalizeLines converts whole lines to rows, in place.
func normalizeLines(lines []byte) []byte {
	rows := lines[:measureNormalizedPrefix(lines)]
	for line := range bytes.Lines(lines[len(rows):]) {
		row := trimLine(line)
		if len(row) > 0 {
			rows = append(append(rows, row...), '\n')
		}
	}
	return rows
}

// measureNormalizedPrefix returns the size of the leading lines that already are rows.
func measureNormalizedPrefix(lines []byte) (size int) {
	for size < len(lines) && lines[size] == '{' {
		length := bytes.IndexByte(lines[size:], '\n')
		if length < 0 || lines[size+length-1] != '}' {
			break
		}
		size += length + 1
	}
	return size
}
