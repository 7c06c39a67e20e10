package scan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnsortedFilesBeyondTheMergeLimitGiveTheSameAnswer(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for name, drawKey := range map[string]func() int64{
		"uniform":         func() int64 { return random.Int64N(1000) },
		"mostly one key":  func() int64 { return []int64{500, 500, 500, random.Int64N(1000)}[random.IntN(4)] },
		"only outer keys": func() int64 { return 999 * random.Int64N(2) },
	} {
		var files []*countingFile
		var chunks []Chunk
		// The middle chunk is JSON Lines, whose field data occurs only in Parquet.
		for start := int64(0); start < 3000; start += 1000 {
			logs := buildLogs(2000)
			for index := range logs {
				logs[index].Key = start + drawKey()
			}
			file := &countingFile{content: encodeLogs(t, logs, parquet.MaxRowsPerRowGroup(150))}
			if start == 1000 {
				file.content = "{\"key\":1000}\n{\"key\":1999}\n"
			}
			files, chunks = append(files, file), append(chunks, file.getChunk(start, start+1000))
		}
		for _, current := range []struct{ from, to, limit int64 }{
			{math.MinInt64, math.MaxInt64, 0}, {1, 2501, 0}, {1000, 3000, 0}, {0, 3000, 2700},
		} {
			runWithLimit := func(maxPendingSize int) (answer string, nextKey, readSize int64) {
				var output strings.Builder
				request := newRequest(t, nil, []string{"key", "data"}, chunks...)
				request.From, request.To, request.Limit, request.NextKey = current.from, current.to, current.limit, &nextKey
				request.Write = func(rows []byte, _ bool) error { output.Write(rows); return nil }
				if current.from == 1000 {
					request.Chunks = slices.Values(chunks[1:])
				}
				require.NoError(t, runWithMergeLimit(t.Context(), request, maxPendingSize))
				assert.True(t, request.Budget.IsEmpty())
				return output.String(), nextKey, files[2].byteCount.Swap(0)
			}
			description := fmt.Sprint(name, current)
			expected, expectedKey, onePassSize := runWithLimit(MaxJobMemory)
			actual, actualKey, readSize := runWithLimit(100 << 10)
			require.True(t, expected == actual && expectedKey == actualKey, description)
			assert.Less(t, readSize, 60*onePassSize, description)
			if name == "uniform" {
				assert.Greater(t, readSize, onePassSize, description)
			}
		}
	}
}
