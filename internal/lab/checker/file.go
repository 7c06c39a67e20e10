package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// maxLineSize admits a full snapshot of several million chunks.
const maxLineSize = 1 << 30

// Writer writes a history as JSON Lines. It is not safe for concurrent use.
type Writer struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
}

// NewWriter starts a history with its header.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	buffer := bufio.NewWriterSize(output, 1<<20)
	writer := &Writer{buffer: buffer, encoder: json.NewEncoder(buffer)}
	header.Version = FormatVersion
	return writer, writer.encoder.Encode(header)
}

// Write appends one event.
func (w *Writer) Write(event Event) error { return w.encoder.Encode(event) }

// Flush writes the buffered events.
func (w *Writer) Flush() error { return w.buffer.Flush() }

// Check reads a history line by line and checks it.
func Check(input io.Reader) (*Result, error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	var checker *Checker
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var err error
		line := scanner.Bytes()
		switch {
		case len(line) == 0:
		case checker == nil:
			checker, err = decodeHeader(line)
		default:
			var event Event
			if err = json.Unmarshal(line, &event); err == nil {
				err = checker.Add(event)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	if checker == nil {
		return nil, errors.New("the history is empty")
	}
	return checker.Finish()
}

func decodeHeader(line []byte) (*Checker, error) {
	var header Header
	if err := json.Unmarshal(line, &header); err != nil {
		return nil, fmt.Errorf("invalid history header: %w", err)
	}
	if header.Version < 1 || header.Version > FormatVersion {
		return nil, fmt.Errorf("chunksched_history is %d: expected a history of format version 1 to %d", header.Version, FormatVersion)
	}
	return New(header)
}
