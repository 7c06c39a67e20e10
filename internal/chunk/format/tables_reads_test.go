package format_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// delayedReader takes one second for each read.
type delayedReader struct{ io.ReaderAt }

func (r delayedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Second)
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestPublishedTablesAreListedInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	for rowCount, expectedDuration := range map[int]time.Duration{2: time.Second, 5000: 2 * time.Second} {
		rows := formattest.BuildRandomRows(0, rowCount, 1)
		var archive bytes.Buffer
		files := map[string]string{"a.jsonl": rows, "b.jsonl": rows, "c.jsonl": rows}
		require.NoError(t, format.PackTables(&archive, formattest.BuildDirectory(files)))
		content := bytes.NewReader(archive.Bytes())
		expected, err := format.ListTables(io.NewSectionReader(content, 0, content.Size()))
		require.NoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			actual, err := format.ListPublishedTables(io.NewSectionReader(delayedReader{content}, 0, content.Size()))
			require.NoError(t, err)
			assert.Equal(t, expected, actual)
			assert.Equal(t, expectedDuration, time.Since(startedAt))
		})
	}
}
