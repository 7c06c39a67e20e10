package manifest

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// layout describes the records of a CSV manifest.
type layout struct {
	separator rune
	// columns holds the field index of each column, or -1 for an ignored one.
	columns  []int
	required requiredFields
}

func newCSVReader(source io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	// With tabs, the reader would trim the separator after an empty cell.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// detectLayout recognizes a header, or a first record with the required fields in
// their documented order. It returns an error for a line that resembles a header,
// and neither result for any other line.
func detectLayout(line string, required requiredFields) (*layout, error) {
	var headerError error
	for _, separator := range cellSeparators {
		cells, err := newCSVReader(strings.NewReader(line), separator).Read()
		if err != nil {
			continue
		}
		columns := findColumns(cells)
		var missing []string
		for field, name := range fieldNames[:required] {
			if !slices.Contains(columns, field) {
				missing = append(missing, name)
			}
		}
		switch {
		case len(missing) == 0:
			return &layout{separator, columns, required}, nil
		case len(missing) <= int(required)-2:
			headerError = fmt.Errorf("the header has no column %s: expected %s", strings.Join(missing, ", "), required)
		case (len(cells) == formatField || len(cells) == int(required)) && !isSkipped(strings.TrimSpace(line)):
			headerless := &layout{separator, findColumns(fieldNames[:len(cells)]), required}
			if _, err := headerless.parseCells(cells); err == nil {
				return headerless, nil
			}
		}
	}
	return nil, headerError
}

func findColumns(header []string) []int {
	columns := make([]int, len(header))
	for index, name := range header {
		columns[index] = findField(name)
	}
	return columns
}

// parseRecords parses text, whose first line has the number firstLine.
func (l *layout) parseRecords(text string, firstLine int) ([]entry, error) {
	for index, field := range l.columns {
		if field >= 0 && slices.Index(l.columns, field) < index {
			return nil, fmt.Errorf("line %d: the header has two columns named %s", firstLine, fieldNames[field])
		}
	}
	source := &io.LimitedReader{R: strings.NewReader(text)}
	reader := newCSVReader(source, l.separator)
	var entries []entry
	for {
		offset := reader.InputOffset()
		start := int64(len(text) - len(strings.TrimLeft(text[offset:], "\n")))
		// The reader takes about 100 bytes for each cell, so it must not see all of a long record.
		source.N = start - offset + maxRecordBytes + 1
		cells, err := reader.Read()
		if reader.InputOffset()-start > maxRecordBytes {
			return nil, fmt.Errorf("line %d: %w, or has an unclosed quotation mark", firstLine+strings.Count(text[:start], "\n"), errLongRecord)
		}
		if errors.Is(err, io.EOF) {
			return entries, nil
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", firstLine+parseError.StartLine-1, parseError.Err)
		}
		line, _ := reader.FieldPos(0)
		line += firstLine - 1
		isComment, err := l.detectComment(strings.TrimLeft(text[offset:reader.InputOffset()], " \n"), line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		parsed, err := l.parseCells(cells)
		switch {
		case isComment || areBlank(cells):
		case err == nil:
			parsed.line = line
			entries = append(entries, parsed)
		case slices.Equal(findColumns(cells), l.columns): // Concatenated files repeat the header.
		default:
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (l *layout) parseCells(cells []string) (entry, error) {
	if len(cells) > len(l.columns) && !areBlank(cells[len(l.columns):]) {
		return entry{}, fmt.Errorf("found %d fields, expected %d: quote a value that contains %q", len(cells), len(l.columns), l.separator)
	}
	var fields record
	for index, field := range l.columns {
		if field >= 0 && index < len(cells) {
			fields[field] = cells[index]
		}
	}
	chunk, err := fields.parse(l.required)
	return entry{chunk: chunk}, err
}

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
