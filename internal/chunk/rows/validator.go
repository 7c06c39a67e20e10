package rows

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	minIndexInterval = 4096
	// maxIndexEntries bounds the index of a large chunk, by a wider interval.
	maxIndexEntries = 8192
)

// LineError reports the first invalid line of an object.
type LineError struct {
	// Line counts from 1, and includes blank lines.
	Line int64
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// Validator is an io.Writer that checks an object's rows and builds their index.
// Its result does not depend on how the bytes are split among writes.
type Validator struct {
	format     pb.ChunkFormat
	start, end int64
	interval   int64
	// maxEntryCount is the size of the index of an object of the declared size, at most.
	maxEntryCount int64
	// buffer holds the unfinished line or, until the format is known, the prefix.
	buffer    []byte
	lineCount int64
	index     Index
	err       error

	// ignoresKeys leaves the index without entries.
	ignoresKeys bool
	prescanner  prescanner
}

// Validate reads an object to its end through a Validator.
func Validate(object io.Reader, chunk *pb.ChunkSpec, keyField string) (*Index, error) {
	validator := NewValidator(chunk, keyField)
	if _, err := io.Copy(validator, object); err != nil {
		return nil, err
	}
	return validator.Finish()
}

// NewValidator returns a validator for the format, key range and size of chunk.
// An empty keyField selects DefaultKeyField.
func NewValidator(chunk *pb.ChunkSpec, keyField string) *Validator {
	interval := max(minIndexInterval, chunk.GetSize()/maxIndexEntries+1)
	return &Validator{
		format:        chunk.GetFormat(),
		start:         chunk.GetStart(),
		end:           chunk.GetEnd(),
		interval:      interval,
		maxEntryCount: max(chunk.GetSize(), 0)/interval + 1,
		index:         Index{KeyField: cmp.Or(keyField, DefaultKeyField), Normalized: true},
	}
}

// NewSyntaxValidator returns a writer that checks JSON Lines whose key field is not known. It does not check an unfinished line's syntax.
func NewSyntaxValidator() io.Writer {
	return &Validator{format: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, ignoresKeys: true}
}

// Write consumes the next bytes. From the first invalid line on, it returns a *LineError.
func (v *Validator) Write(data []byte) (int, error) {
	remaining := data
	if v.format == pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED {
		count := min(len(data), DetectionSize-len(v.buffer))
		v.buffer, remaining = append(v.buffer, data[:count]...), data[count:]
		if len(v.buffer) < DetectionSize {
			return len(data), nil
		}
		v.resolveFormat()
	}
	if v.ignoresKeys {
		v.consumeBytes(remaining)
	} else {
		v.consumeInParallel(remaining)
	}
	if v.err != nil {
		return 0, v.err
	}
	return len(data), nil
}

// Finish ends the object. It returns the index, which is nil for an opaque object.
func (v *Validator) Finish() (*Index, error) {
	if v.format == pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED {
		v.resolveFormat()
	}
	if v.format != pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES {
		return nil, nil
	}
	if v.err == nil && len(v.buffer) > 0 {
		v.consumeLine(v.buffer)
		v.buffer = nil
	}
	if v.err != nil {
		return nil, v.err
	}
	index := v.index
	return &index, nil
}

func (v *Validator) resolveFormat() {
	prefix := v.buffer
	v.format, v.buffer = DetectFormat(prefix), nil
	v.consumeBytes(prefix)
}

func (v *Validator) consumeBytes(data []byte) {
	if v.format != pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES {
		return
	}
	for line := range bytes.Lines(data) {
		switch {
		case v.err != nil:
			return
		case len(v.buffer)+len(line) > MaxLineSize:
			v.err = &LineError{v.lineCount + 1, fmt.Errorf("the line exceeds the limit of %d MiB", MaxLineSize>>20)}
		case line[len(line)-1] != '\n':
			v.buffer = append(v.buffer, line...)
		case len(v.buffer) > 0:
			v.buffer = append(v.buffer, line...)
			v.consumeLine(v.buffer)
			v.buffer = v.buffer[:0]
		default:
			v.consumeLine(line)
		}
	}
}

// consumeLine takes a line with its line feed, if it has one.
func (v *Validator) consumeLine(line []byte) {
	index := &v.index
	v.lineCount++
	if v.lineCount == 1 && bytes.HasPrefix(line, byteOrderMark) {
		line = line[len(byteOrderMark):]
		index.End.FileOffset += int64(len(byteOrderMark))
		index.Normalized = false
	}
	row := trimLine(line)
	if len(row) == 0 || len(line) != len(row)+1 || line[len(row)] != '\n' {
		index.Normalized = false
	}
	if len(row) > 0 {
		if err := v.addRow(row); err != nil {
			v.err = &LineError{v.lineCount, err}
			return
		}
		index.End.RowOffset += int64(len(row)) + 1
	}
	index.End.FileOffset += int64(len(line))
}

func (v *Validator) addRow(row []byte) error {
	if v.ignoresKeys {
		return checkSyntax(row)
	}
	index := &v.index
	key, err := v.prescanner.takeKey(row, index.KeyField)
	switch {
	case err != nil:
		return err
	case key < v.start || key >= v.end:
		return fmt.Errorf("key %d is outside the chunk's range [%d, %d)", key, v.start, v.end)
	case index.RowCount > 0 && key < index.LastKey:
		return fmt.Errorf("key %d follows key %d: rows must be sorted by %q", key, index.LastKey, index.KeyField)
	}
	if index.RowCount == 0 {
		index.Entries = make([]Entry, 0, v.maxEntryCount)
	}
	if index.RowCount == 0 || index.End.FileOffset-index.Entries[len(index.Entries)-1].FileOffset >= v.interval {
		index.Entries = append(index.Entries, Entry{Key: key, Position: index.End})
	}
	index.RowCount++
	index.LastKey = key
	return nil
}
