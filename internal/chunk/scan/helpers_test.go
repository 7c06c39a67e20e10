package scan

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
)

// TestMain makes small files take the paths of large ones.
func TestMain(m *testing.M) {
	segmentSize, maxGapSize, minIndexedSize, tailSize = 3000, 0, 0, 100
	m.Run()
}

// countingFile counts the bytes that scans read.
type countingFile struct {
	content   string
	byteCount atomic.Int64
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.byteCount.Add(int64(len(buffer)))
	return strings.NewReader(f.content).ReadAt(buffer, offset)
}

func (f *countingFile) getChunk(start, end int64) Chunk {
	return Chunk{Start: start, End: end, Open: func(context.Context) (Source, error) {
		return Source{File: io.NewSectionReader(f, 0, int64(len(f.content))), IsParquet: strings.HasPrefix(f.content, "PAR1")}, nil
	}}
}

func newChunk(content string) Chunk {
	return (&countingFile{content: content}).getChunk(math.MinInt64, math.MaxInt64)
}

func newResources(memoryLimit int) Resources {
	return Resources{
		Processors: NewProcessors(4), Budget: new(memorybudget.Budget), MaxCPUTime: time.Hour,
		RequiredScopes:  []memorybudget.Scope{{Description: "required", Limit: memoryLimit}},
		ReadAheadScopes: []memorybudget.Scope{{Description: "read-ahead", Limit: memoryLimit / 4}},
	}
}

func newRequest(t testing.TB, where []string, fields []string, chunks ...Chunk) Request {
	conditions, err := ParseConditions(where)
	require.NoError(t, err)
	return Request{
		Resources: newResources(1 << 30), Filter: Filter{Conditions: conditions, Fields: fields}, Chunks: slices.Values(chunks),
		From: math.MinInt64, To: math.MaxInt64, KeyField: "key",
	}
}

// runRequest returns what was written, also with an error. It checks that the scan releases everything.
func runRequest(t testing.TB, request Request) (string, error) {
	var output strings.Builder
	isComplete, freeCount := false, request.Processors.freeCount
	request.Write = func(rows []byte, isLast bool) error {
		assert.False(t, isComplete)
		output.Write(rows)
		isComplete = isLast
		return nil
	}
	err := Run(t.Context(), request)
	assert.Equal(t, err == nil, isComplete)
	assert.True(t, request.Budget.IsEmpty(), "memory remains reserved")
	assert.Equal(t, freeCount, request.Processors.freeCount)
	return output.String(), err
}

// scanFile takes conditions and fields that are separated by spaces.
func scanFile(t testing.TB, content, where, fields string) (string, error) {
	return runRequest(t, newRequest(t, strings.Fields(where), strings.Fields(fields), newChunk(content)))
}

func requireRows(t testing.TB, content, where, fields string, expected ...string) {
	t.Helper()
	actual, err := scanFile(t, content, where, fields)
	require.NoError(t, err, where)
	require.Equal(t, strings.Join(append(expected, ""), "\n"), actual, cmp.Or(where, fields))
}

func requireRefusal(t testing.TB, content, where, fields string, kind error, message string) {
	t.Helper()
	actual, err := scanFile(t, content, where, fields)
	require.ErrorIs(t, err, kind, where)
	require.ErrorContains(t, err, message)
	require.Empty(t, actual)
}
