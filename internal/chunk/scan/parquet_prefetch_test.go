package scan

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeRowGroupReadsItsNextWindowsInAdvance(t *testing.T) {
	t.Parallel()
	type row struct {
		Key   int64  `parquet:"key"`
		Left  string `parquet:"left,plain"`
		Right string `parquet:"right,plain"`
	}
	// Each text column has six windows.
	rows := make([]row, 6*maxWindowSize/1010)
	var expected, file strings.Builder
	for number := range rows {
		rows[number] = row{int64(number), fmt.Sprintf("%01000d", number), fmt.Sprintf("é%0998d", -number)}
		fmt.Fprintf(&expected, "{\"key\":%d,\"left\":%q,\"right\":%q}\n", number, rows[number].Left, rows[number].Right)
	}
	require.NoError(t, parquet.Write(&file, rows, parquet.DataPageVersion(1)))
	synctest.Test(t, func(t *testing.T) {
		counted := &countingFile{content: file.String()}
		open := func(context.Context) (Source, error) {
			return Source{File: io.NewSectionReader(distantFile{counted}, 0, int64(file.Len())), IsParquet: true}, nil
		}
		startedAt := time.Now()
		output, err := runRequest(t, newRequest(t, nil, nil, Chunk{End: int64(len(rows)), Open: open}))
		require.NoError(t, err)
		assert.True(t, output == expected.String())
		assert.LessOrEqual(t, counted.byteCount.Load(), int64(file.Len())+tailSize)
		// One read after another takes 14 round trips.
		assert.LessOrEqual(t, time.Since(startedAt), 9*time.Second)
	})
}
