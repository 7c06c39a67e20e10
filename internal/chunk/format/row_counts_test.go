package format_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func countRows(t *testing.T, text string) int64 {
	counts, err := format.CountJSONRows(io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), format.JSONLines)
	require.NoError(t, err)
	return counts[".jsonl"]
}

func TestBlankLinesAreNoRows(t *testing.T) {
	for text, rowCount := range map[string]int64{"": 0, "\n \r\n": 0, "{}": 1, "{}\r\n\r\n{}\n \t": 2} {
		assert.Equal(t, rowCount, countRows(t, text), "%q", text)
	}
}

func TestRowCountIsExactForAnyRowSizes(t *testing.T) {
	repeatRow := func(rowSize, byteCount int) string {
		return strings.Repeat(strings.Repeat("x", rowSize-1)+"\n", byteCount/rowSize)
	}
	for name, text := range map[string]string{
		"short rows":          repeatRow(100, 40e6),
		"long rows":           repeatRow(50e3, 40e6),
		"rows of many writes": repeatRow(2e6, 40e6),
		"a run of short rows": repeatRow(10e3, 11e6) + repeatRow(10, 1e6) + repeatRow(10e3, 28e6),
	} {
		assert.Equal(t, int64(strings.Count(text, "\n")), countRows(t, text), name)
	}
}

func TestRowCounterSeparatesTheTablesAtAnyWriteSize(t *testing.T) {
	var file bytes.Buffer
	const row = `{"key":0}`
	require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{
		"a.jsonl": row + "\n" + row, "b.jsonl": "", "c.jsonl": strings.Repeat(row+"\n", 10),
	})))
	for _, writeSize := range []int{1, 7, file.Len()} {
		counter, err := format.NewRowCounter(io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), format.Zip)
		require.NoError(t, err)
		for data := range slices.Chunk(file.Bytes(), writeSize) {
			_, err = counter.Write(data)
			require.NoError(t, err)
		}
		assert.Equal(t, map[string]int64{"a.jsonl": 2, "b.jsonl": 0, "c.jsonl": 10}, counter.GetCounts(), writeSize)
	}
}
