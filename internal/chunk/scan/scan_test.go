package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

var errInjected = errors.New("injected failure")

// failingFile fails its read with the index failedIndex.
type failingFile struct {
	content     string
	mutex       sync.Mutex
	failedIndex int
}

func (f *failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failedIndex--; f.failedIndex == -1 {
		return 0, errInjected
	}
	return strings.NewReader(f.content).ReadAt(buffer, offset)
}

func TestEveryFailedReadFailsTheScan(t *testing.T) {
	t.Parallel()
	parquetFile := encodeLogs(t, buildLogs(1500), parquet.MaxRowsPerRowGroup(300), parquet.PageBufferSize(8<<10), parquet.BloomFilters(parquet.SplitBlockFilter(10, "key")))
	for _, content := range []string{parquetFile, formattest.BuildRandomRows(0, 1500, 1)} {
		for failedIndex := 0; ; failedIndex++ {
			file := &failingFile{content: content, failedIndex: failedIndex}
			request := newRequest(t, []string{"key:5,700,1400"}, nil, Chunk{End: 1500, Open: func(context.Context) (Source, error) {
				return Source{File: io.NewSectionReader(file, 0, int64(len(content))), IsParquet: content == parquetFile}, nil
			}})
			request.From, request.To = 3, 1450
			answer, err := runRequest(t, request)
			if file.failedIndex >= 0 {
				require.NoError(t, err)
				require.Equal(t, 3, strings.Count(answer, "\n"))
				require.Greater(t, failedIndex, 10)
				break
			}
			require.ErrorIs(t, err, errInjected)
		}
	}
}

func buildChunks(t *testing.T, count int64) (chunks []Chunk, rows string) {
	for key := range count {
		chunks = append(chunks, (&countingFile{content: formattest.BuildParquet(t, key, key+1)}).getChunk(key, key+1))
		rows += fmt.Sprintf("{\"key\":%d}\n", key)
	}
	return chunks, rows
}

func TestManyChunksKeepTheirOrderWithoutMemoryForReadAhead(t *testing.T) {
	chunks, expected := buildChunks(t, 3*maxPlanCount)
	for _, readAheadLimit := range []int{0, 100 << 10, 100 << 20} {
		request := newRequest(t, nil, nil, chunks...)
		request.RequiredScopes[0].Limit, request.ReadAheadScopes[0].Limit = 200<<10, readAheadLimit
		actual, err := runRequest(t, request)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestCancelledScanIsNeverComplete(t *testing.T) {
	for index := range 3 * maxPlanCount {
		chunks, _ := buildChunks(t, 3*maxPlanCount)
		ctx, cancel := context.WithCancel(t.Context())
		open := chunks[index].Open
		chunks[index].Open = func(ctx context.Context) (Source, error) { cancel(); return open(ctx) }
		request := newRequest(t, nil, nil, chunks...)
		request.Write = func(_ []byte, isLast bool) error { assert.False(t, isLast); return nil }
		require.ErrorIs(t, Run(ctx, request), context.Canceled)
		require.True(t, request.Budget.IsEmpty())
	}
}

func TestLimitsEndAScan(t *testing.T) {
	t.Parallel()
	request := newRequest(t, nil, nil, newChunk(encodeLogs(t, buildLogs(1000))))
	request.MaxCPUTime = time.Nanosecond
	_, err := runRequest(t, request)
	assert.ErrorIs(t, err, ErrLimit)

	// A dictionary makes the files small.
	type repeatedRow struct {
		Key   int64    `parquet:"key"`
		Texts []string `parquet:"texts,dict"`
	}
	texts, rows := []string{strings.Repeat("x", 1<<20)}, make([]repeatedRow, MaxJobMemory>>20)
	for index := range rows {
		rows[index] = repeatedRow{int64(-index), texts}
	}
	byteCount, err := countOutput(t, newRequest(t, nil, nil, newChunk(formattest.EncodeParquet(t, rows))))
	require.NoError(t, err, "unsorted rows have no limit")
	assert.Equal(t, len(rows), byteCount>>20)
	for range 4 {
		texts = append(texts, texts...)
	}
	requireRefusal(t, formattest.EncodeParquet(t, []repeatedRow{{1, texts}}), "", "", ErrLimit, "a row exceeds 16 MiB")
}

func TestScanWaitsForMemoryUntilItsTimeout(t *testing.T) {
	chunks, expected := buildChunks(t, 2)
	synctest.Test(t, func(t *testing.T) {
		request := newRequest(t, nil, nil, chunks...)
		request.ReadAheadScopes[0].Limit = 0
		limit := request.RequiredScopes[0].Limit
		require.NoError(t, request.Budget.AddBytes(request.RequiredScopes, limit))
		require.ErrorIs(t, Run(t.Context(), request), ErrNoMemory)
		time.AfterFunc(memoryTimeout/2, func() { request.Budget.RemoveBytes(request.RequiredScopes, limit) })
		actual, err := runRequest(t, request)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	})
}

func TestWaitsForMemoryShareOneTimeout(t *testing.T) {
	chunks, expected := buildChunks(t, 1)
	// The first release is enough for the footer, and the second for the row group.
	const footerMemory = 8 << 10
	for _, test := range []struct {
		queuedTime, releaseInterval, expectedDuration time.Duration
		expectedErr                                   error
	}{
		{0, 7 * time.Second, 14 * time.Second, nil},
		{0, 14 * time.Second, memoryTimeout, ErrNoMemory},
		{10 * time.Second, 4 * time.Second, 5 * time.Second, ErrNoMemory},
	} {
		synctest.Test(t, func(t *testing.T) {
			request, output := newRequest(t, nil, nil, chunks...), ""
			request.ReadAheadScopes[0].Limit, request.QueuedTime = 0, test.queuedTime
			request.Write = func(rows []byte, _ bool) error { output += string(rows); return nil }
			limit, startedAt := request.RequiredScopes[0].Limit, time.Now()
			require.NoError(t, request.Budget.AddBytes(request.RequiredScopes, limit))
			time.AfterFunc(test.releaseInterval, func() { request.Budget.RemoveBytes(request.RequiredScopes, footerMemory) })
			time.AfterFunc(2*test.releaseInterval, func() { request.Budget.RemoveBytes(request.RequiredScopes, limit-footerMemory) })
			err := Run(t.Context(), request)
			require.ErrorIs(t, err, test.expectedErr)
			assert.InDelta(t, test.expectedDuration, time.Since(startedAt), float64(2*memoryPollInterval))
			assert.Equal(t, err == nil, output == expected)
		})
	}
}

func TestShortScansGetAProcessorFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processors, order := NewProcessors(2), ""
		require.NoError(t, processors.acquire(t.Context(), "", false))
		cancelled, cancel := context.WithCancel(t.Context())
		go func() { assert.Error(t, processors.acquire(cancelled, "", true)) }()
		for _, name := range []string{"L", "M", "s", "t"} {
			go func() {
				assert.NoError(t, processors.acquire(t.Context(), "", name > "Z"))
				order += name
				processors.release()
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		require.Empty(t, order, "one of two processors is left to other queries")
		processors.release()
		synctest.Wait()
		assert.Equal(t, "stLM", order)
	})
}

func TestKeysOutsideTheirChunkAreRefused(t *testing.T) {
	withoutStatistics := encodeLogs(t, buildLogs(11), parquet.SkipPageBounds("key"))
	for _, content := range []string{formattest.BuildParquet(t, 10, 20), withoutStatistics, formattest.BuildRandomRows(0, 11, 1)} {
		_, err := runRequest(t, newRequest(t, nil, nil, (&countingFile{content: content}).getChunk(0, 10)))
		assert.ErrorContains(t, err, "key 10 is outside its range")
	}
}
