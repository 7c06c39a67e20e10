package format_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

type byteCountingReader struct {
	*strings.Reader
	byteCount atomic.Int64
}

func (r *byteCountingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.byteCount.Add(int64(len(buffer)))
	return r.Reader.ReadAt(buffer, offset)
}

func countRows(t *testing.T, text string, allowsSample bool) (_ format.RowBounds, byteCount int64) {
	source := &byteCountingReader{Reader: strings.NewReader(text)}
	counts, err := format.CountJSONRows(io.NewSectionReader(source, 0, source.Size()), format.JSONLines, allowsSample)
	require.NoError(t, err)
	return counts[".jsonl"], source.byteCount.Load()
}

func TestBlankLinesAreNoRows(t *testing.T) {
	for text, rowCount := range map[string]int64{"": 0, "\n \r\n": 0, "{}": 1, "{}\r\n\r\n{}\n \t": 2} {
		bounds, _ := countRows(t, text, true)
		assert.Equal(t, format.RowBounds{Min: rowCount, Max: rowCount}, bounds, "%q", text)
	}
}

func TestBoundsOfASampleEncloseTheRowCount(t *testing.T) {
	repeatRow := func(rowSize, byteCount int) string {
		return strings.Repeat(strings.Repeat("x", rowSize-1)+"\n", byteCount/rowSize)
	}
	for name, text := range map[string]string{
		"short rows":               repeatRow(100, 40e6),
		"rows of about one sample": repeatRow(50e3, 40e6),
		"rows of many samples":     repeatRow(2e6, 40e6),
		"a run of short rows":      repeatRow(10e3, 11e6) + repeatRow(10, 1e6) + repeatRow(10e3, 28e6),
	} {
		rowCount := int64(strings.Count(text, "\n"))
		exact, _ := countRows(t, text, false)
		assert.Equal(t, format.RowBounds{Min: rowCount, Max: rowCount}, exact, name)
		bounds, byteCount := countRows(t, text, true)
		assert.LessOrEqual(t, bounds.Min, rowCount, name)
		assert.GreaterOrEqual(t, bounds.Max, rowCount, name)
		assert.LessOrEqual(t, byteCount, int64(4<<20), name)
	}
}
