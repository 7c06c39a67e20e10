package format

import (
	"bytes"
	"io"
	"slices"
	"strings"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file counts the rows of JSON Lines, which have no footer.

// RowCounter is an io.Writer for all bytes of a chunk, which counts the rows of its JSON Lines tables.
type RowCounter struct {
	tables []tableRowCounter
	offset int64
}

// NewRowCounter reads the directory of a ZIP chunk from file.
func NewRowCounter(file *io.SectionReader, format pb.ChunkFormat) (*RowCounter, error) {
	tables, err := ListTablesOfFormat(file, format)
	counter := &RowCounter{}
	for _, table := range tables {
		if table.Format == JSONLines {
			counter.tables = append(counter.tables, tableRowCounter{Table: table})
		}
	}
	return counter, err
}

func (c *RowCounter) Write(data []byte) (int, error) {
	for index := range c.tables {
		table := &c.tables[index]
		if start, end := max(table.Offset-c.offset, 0), min(table.Offset+table.Size-c.offset, int64(len(data))); start < end {
			table.AddBytes(data[start:end])
		}
	}
	c.offset += int64(len(data))
	return len(data), nil
}

// GetCounts returns the rows by Table.GetFileName.
func (c *RowCounter) GetCounts() map[string]int64 {
	counts := map[string]int64{}
	for _, table := range c.tables {
		counts[table.GetFileName()] = table.RowCount
	}
	return counts
}

// CountJSONRows returns RowCounter.GetCounts for a local file.
func CountJSONRows(file *io.SectionReader, format pb.ChunkFormat) (map[string]int64, error) {
	counter, err := NewRowCounter(file, format)
	if err == nil && len(counter.tables) > 0 {
		_, err = io.CopyBuffer(counter, io.NewSectionReader(file, 0, file.Size()), make([]byte, min(file.Size()+1, contentBlockSize)))
	}
	return counter.GetCounts(), err
}

type tableRowCounter struct {
	Table
	LineCounter
}

// LineCounter counts the rows of valid JSON Lines, which are the lines that are not blank.
type LineCounter struct {
	RowCount      int64
	isLineCounted bool
}

// AddBytes consumes the next bytes.
func (c *LineCounter) AddBytes(data []byte) {
	for line := range bytes.Lines(data) {
		if !c.isLineCounted && slices.ContainsFunc(line, isRowByte) {
			c.RowCount, c.isLineCounted = c.RowCount+1, true
		}
		if line[len(line)-1] == '\n' {
			c.isLineCounted = false
		}
	}
}

// isRowByte is false for white space and for the bytes of a byte order mark.
func isRowByte(value byte) bool { return strings.IndexByte(" \t\r\n\xef\xbb\xbf", value) < 0 }
