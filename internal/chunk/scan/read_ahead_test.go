package scan

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// distantFile takes one second for each read.
type distantFile struct{ io.ReaderAt }

func (f distantFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Second)
	return f.ReaderAt.ReadAt(buffer, offset)
}

func TestPrunedRowGroupsRunAheadWithinLittleMemory(t *testing.T) {
	t.Parallel()
	const groupCount, groupRowCount = 16, 4000
	logs := buildLogs(groupCount * groupRowCount)
	address := logs[len(logs)/2].Address
	for group := range slices.Chunk(logs, groupRowCount) {
		slices.SortFunc(group, func(a, b logRow) int { return strings.Compare(a.Address, b.Address) })
	}
	file := encodeLogs(t, logs, parquet.MaxRowsPerRowGroup(groupRowCount), parquet.PageBufferSize(8<<10),
		parquet.ColumnIndexSizeLimit(func([]string) int { return 40 }))
	synctest.Test(t, func(t *testing.T) {
		open := func(context.Context) (Source, error) {
			reader := distantFile{strings.NewReader(file)}
			return Source{File: io.NewSectionReader(reader, 0, int64(len(file))), IsParquet: true}, nil
		}
		request := newRequest(t, []string{"address:" + address}, nil, Chunk{End: int64(len(logs)), Open: open})
		// The read-ahead has 8 MiB, and the whole columns of one row group take about half of that.
		request.Resources = newResources(32 << 20)
		startedAt := time.Now()
		output, err := runRequest(t, request)
		require.NoError(t, err)
		assert.Equal(t, 1, strings.Count(output, address))
		// Two reads plan the file, and one row group takes four.
		assert.Less(t, time.Since(startedAt), 8*time.Second)
	})
}
