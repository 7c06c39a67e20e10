package scan

import (
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

// slowFile delays each read as a link would that all reads share.
type slowFile struct {
	content              string
	bytesPerSecond       int64
	mutex                sync.Mutex
	idleAt               time.Time
	longestRead          time.Duration
	readCount, peakCount int
}

func (f *slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	delay := max(time.Until(f.idleAt), 0) + time.Duration(len(buffer))*time.Second/time.Duration(f.bytesPerSecond)
	f.idleAt, f.longestRead, f.readCount = time.Now().Add(delay), max(f.longestRead, delay), f.readCount+1
	f.peakCount = max(f.peakCount, f.readCount)
	f.mutex.Unlock()
	time.Sleep(delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.readCount--
	return strings.NewReader(f.content).ReadAt(buffer, offset)
}

func (f *slowFile) getChunk() Chunk {
	return Chunk{Start: math.MinInt64, End: math.MaxInt64, Open: func(context.Context) (Source, error) {
		return Source{File: io.NewSectionReader(f, 0, int64(len(f.content))), IsParquet: true}, nil
	}}
}

// countOutput runs a request whose resources may be shared, and returns the number of bytes written.
func countOutput(t *testing.T, request Request) (byteCount int, _ error) {
	request.Write = func(rows []byte, _ bool) error { byteCount += len(rows); return nil }
	err := Run(t.Context(), request)
	return byteCount, err
}

func TestScansThatOutgrowTheSharedMemoryAllFinish(t *testing.T) {
	t.Parallel()
	sorted, unsorted := buildLogs(30000), buildLogs(30000)
	for index := range sorted {
		sorted[index].Key, unsorted[index].Key = int64(index/7000), int64(index%100)
	}
	for name, file := range map[string]string{
		"one page for each column": encodeLogs(t, sorted, parquet.PageBufferSize(64<<20), parquet.Compression(&parquet.Zstd)),
		"rows that await a merge":  encodeLogs(t, unsorted, parquet.MaxRowsPerRowGroup(2000)),
	} {
		expected, err := scanFile(t, file, "", "")
		require.NoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			resources := newResources(48 << 20)
			var scans sync.WaitGroup
			for range 12 {
				request, output := newRequest(t, nil, nil, (&slowFile{content: file, bytesPerSecond: 1 << 30}).getChunk()), &strings.Builder{}
				request.Resources, request.Write = resources, func(rows []byte, _ bool) error { output.Write(rows); return nil }
				scans.Go(func() {
					assert.NoError(t, Run(t.Context(), request), name)
					assert.True(t, expected == output.String(), "%s: the answer differs", name)
				})
			}
			scans.Wait()
			assert.True(t, resources.Budget.IsEmpty())
		})
	}
}

func TestScanThatWaitsForMemoryResumesAfterItsLastRow(t *testing.T) {
	t.Parallel()
	logs := buildLogs(6000)
	for index := range logs {
		logs[index].Key = int64(index / 2500)
	}
	file := encodeLogs(t, logs, parquet.MaxRowsPerRowGroup(400))
	expected, err := scanFile(t, file, "", "")
	require.NoError(t, err)
	for _, blockedWrite := range []int{1, 5, 9} {
		synctest.Test(t, func(t *testing.T) {
			request, output, writeCount, startedAt := newRequest(t, nil, nil, newChunk(file)), &strings.Builder{}, 0, time.Now()
			request.ReadAheadScopes[0].Limit = 0
			request.Write = func(rows []byte, _ bool) error {
				output.Write(rows)
				// Another scan takes all that is free, at each write, for a second.
				if writeCount++; writeCount >= blockedWrite && writeCount < blockedWrite+2 {
					synctest.Wait()
					for size := 1 << 30; size > 0; size /= 2 {
						if request.Budget.AddBytes(request.RequiredScopes, size) == nil {
							time.AfterFunc(time.Second, func() { request.Budget.RemoveBytes(request.RequiredScopes, size) })
						}
					}
				}
				return nil
			}
			require.NoError(t, Run(t.Context(), request))
			assert.True(t, expected == output.String(), "the answer differs")
			assert.GreaterOrEqual(t, time.Since(startedAt), time.Second, "the scan has not waited")
			time.Sleep(time.Second)
		})
	}
}

type textRow struct {
	Key   int64    `parquet:"key"`
	Texts []string `parquet:"texts,dict"`
}

// It measures the heap, and so is not parallel.
func TestStalledScansOfALargeRowStayWithinTheirMemory(t *testing.T) {
	const memoryLimit = 64 << 20
	row := textRow{}
	for range 5000 {
		row.Texts = append(row.Texts, strings.Repeat("a", 1500))
	}
	file := formattest.EncodeParquet(t, []textRow{row})
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // That empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	synctest.Test(t, func(t *testing.T) {
		resources, initialSize := newResources(memoryLimit), measureHeap()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 40 {
			request := newRequest(t, nil, nil, newChunk(file))
			request.Resources, request.Write = resources, func([]byte, bool) error { <-ctx.Done(); return ctx.Err() }
			go func() { assert.Error(t, Run(ctx, request)) }()
		}
		time.Sleep(5 * time.Second)
		assert.Less(t, measureHeap()-initialSize, int64(memoryLimit*3/2))
	})
}

func TestSlowReaderOfLargeRowsMeetsNoLimit(t *testing.T) {
	t.Parallel()
	text, rows := slices.Repeat([]string{strings.Repeat("x", 1<<20)}, 9), make([]textRow, 34)
	for index := range rows {
		rows[index] = textRow{int64(index), text}
	}
	file := formattest.EncodeParquet(t, rows)
	synctest.Test(t, func(t *testing.T) {
		request := newRequest(t, nil, nil, newChunk(file))
		request.Write = func([]byte, bool) error { time.Sleep(time.Second); return nil }
		require.NoError(t, Run(t.Context(), request))
	})
}

func TestSmallSelectionOfManyUnsortedRowGroupsMeetsNoLimit(t *testing.T) {
	t.Parallel()
	rows := make([]textRow, 2200)
	for index := range rows {
		rows[index] = textRow{int64(index % 2), []string{strings.Repeat("x", 20<<10)}}
	}
	var file strings.Builder
	require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(2), parquet.SkipPageBounds("texts"), parquet.Compression(&parquet.Snappy)))
	byteCount, err := countOutput(t, newRequest(t, nil, nil, newChunk(file.String())))
	require.NoError(t, err)
	assert.Greater(t, byteCount, len(rows)*20<<10)
}

func TestPauseOfTheProcessIsNoCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request := newRequest(t, nil, nil)
		request.MaxCPUTime = 10 * time.Second
		paused := (&scan{Request: &request, ctx: t.Context()}).newJob(nil, nil)
		require.NoError(t, paused.acquireProcessor())
		time.Sleep(time.Minute)
		assert.NoError(t, paused.yieldProcessor())
	})
}

func TestSortedFileWithoutKeyBoundsIsStreamed(t *testing.T) {
	t.Parallel()
	type floatRow struct {
		Key  float64 `parquet:"key"`
		Text string  `parquet:"text,dict"`
	}
	type decimalRow struct {
		Key  [16]byte `parquet:"key,decimal(0:38)"`
		Text string   `parquet:"text,dict"`
	}
	text := strings.Repeat("x", 20<<10)
	floats, decimals, integers := make([]floatRow, 1000), make([]decimalRow, 1000), make([]textRow, 1000)
	for key := range floats {
		floats[key], decimals[key], integers[key] = floatRow{float64(key), text}, decimalRow{[16]byte{14: byte(key >> 8), 15: byte(key)}, text}, textRow{int64(key), []string{text}}
	}
	for _, file := range []string{formattest.EncodeParquet(t, floats), formattest.EncodeParquet(t, decimals), formattest.EncodeParquet(t, integers, parquet.SkipPageBounds("key"))} {
		synctest.Test(t, func(t *testing.T) {
			// The answer is larger than the memory.
			request := newRequest(t, nil, nil, newChunk(file))
			request.Resources, request.From = newResources(12<<20), 50
			answer, err := runRequest(t, request)
			require.NoError(t, err)
			assert.Equal(t, 950, strings.Count(answer, "\n"))
		})
	}
}

func TestScanLeavesRoomOnASlowLinkAndFillsAFastOne(t *testing.T) {
	t.Parallel()
	file := encodeLogs(t, buildLogs(120000), parquet.MaxRowsPerRowGroup(2000))
	synctest.Test(t, func(t *testing.T) {
		slow, fast := &slowFile{content: file, bytesPerSecond: 1 << 20}, &slowFile{content: file, bytesPerSecond: 100 << 20}
		for _, link := range []*slowFile{slow, fast} {
			_, err := countOutput(t, newRequest(t, nil, nil, link.getChunk()))
			require.NoError(t, err)
		}
		assert.Less(t, slow.longestRead, 10*time.Second, "the whole file takes 30 s")
		assert.Greater(t, fast.peakCount, maxReadCount/2)
	})
}

func TestWideTableIsPlannedInLinearTime(t *testing.T) {
	t.Parallel()
	const columnCount = 150_000
	root := &field{}
	for index := range columnCount {
		root.addChild(&field{name: fmt.Sprint("sample_", index)})
	}
	// A search of all columns for each takes over a minute.
	deadline := time.Now().Add(30 * time.Second)
	for _, child := range root.children {
		if found, _ := root.findField(child.name); found != child || time.Now().After(deadline) {
			require.FailNow(t, "the column was not found in time", child.name)
		}
	}
}

func TestEveryClientAndLongScanGetsProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processors := NewProcessors(2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var jobs sync.WaitGroup
		startJobs := func(count int, client string, isShort bool) *atomic.Int64 {
			sliceCount := new(atomic.Int64)
			for range count {
				jobs.Go(func() {
					for processors.acquire(ctx, client, isShort) == nil {
						sliceCount.Add(1)
						time.Sleep(timeSlice)
						processors.release()
					}
				})
			}
			return sliceCount
		}
		startJobs(50, "busy", true)
		startJobs(50, "busy", false)
		short, long := startJobs(2, "other", true), startJobs(2, "other", false)
		jobs.Wait()
		assert.Greater(t, short.Load(), int64(300))
		assert.Greater(t, long.Load(), int64(100))
	})
}
