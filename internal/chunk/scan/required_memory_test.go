package scan

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
)

// encodeGrowingGroups returns a sorted file with a row group for each width, whose text column is one page.
func encodeGrowingGroups(t *testing.T, widths ...int) (file string, rowCount int) {
	type row struct {
		Key  int64  `parquet:"key"`
		Text string `parquet:"text,plain"`
	}
	const rowsPerGroup = 200
	var rows []row
	for _, width := range widths {
		for range rowsPerGroup {
			rows = append(rows, row{int64(len(rows)), strings.Repeat("x", width)})
		}
	}
	var output strings.Builder
	require.NoError(t, parquet.Write(&output, rows, parquet.MaxRowsPerRowGroup(rowsPerGroup), parquet.PageBufferSize(64<<20), parquet.Compression(&parquet.Snappy), parquet.SkipPageBounds("text")))
	return output.String(), len(rows)
}

func TestStartedScansWaitForMemoryWhileOthersAdvance(t *testing.T) {
	t.Parallel()
	file, rowCount := encodeGrowingGroups(t, 1000, 40000, 1000, 40000)
	for _, clientCount := range []int{1, 12} {
		synctest.Test(t, func(t *testing.T) {
			resources, startedAt := newResources(64<<20), time.Now()
			resources.ReadAheadScopes[0].Limit = 0
			var scans sync.WaitGroup
			for index := range 12 {
				request, lineCount := newRequest(t, nil, nil, newChunk(file)), 0
				request.Resources = resources
				request.RequiredScopes = []memorybudget.Scope{{Description: fmt.Sprint(index % clientCount), Limit: 64 << 20, MaxHeldPerFree: 3}, resources.RequiredScopes[0]}
				request.Write = func(rows []byte, _ bool) error {
					lineCount += strings.Count(string(rows), "\n")
					time.Sleep(200 * time.Millisecond)
					return nil
				}
				scans.Go(func() {
					assert.NoError(t, Run(t.Context(), request))
					assert.Equal(t, rowCount, lineCount)
				})
				time.Sleep(10 * time.Millisecond)
			}
			scans.Wait()
			assert.Greater(t, time.Since(startedAt), 3*memoryTimeout, "the scans have not competed for memory")
			assert.True(t, resources.Budget.IsEmpty())
		})
	}
}

func TestWaitingScanPrecedesLargeReservationsUntilHoldersStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources := newResources(64 << 20)
		startScan := func(client string) *scan {
			s := &scan{Request: &Request{Resources: resources}, hasWritten: true}
			s.RequiredScopes = []memorybudget.Scope{{Description: client, Limit: 48 << 20}, resources.RequiredScopes[0]}
			s.required.queue = s.Budget.GetQueue(s.getTotalScope())
			return s
		}
		holder, result := startScan("busy"), make(chan error, 1)
		require.True(t, holder.changeRequiredMemory(30<<20))
		go func() { result <- startScan("busy").awaitMemory(context.Background(), 30<<20) }()
		for range 6 {
			time.Sleep(maxQueueStall - time.Second)
			holder.recordProgress()
		}
		require.Empty(t, result)
		assert.False(t, startScan("busy").changeRequiredMemory(4<<20))
		assert.True(t, startScan("busy").changeRequiredMemory(1<<20), "a small reservation")
		assert.True(t, startScan("other").changeRequiredMemory(4<<20), "a client that holds less")
		stalledAt := time.Now()
		time.Sleep(maxQueueStall)
		assert.True(t, startScan("busy").changeRequiredMemory(4<<20))
		assert.ErrorIs(t, <-result, ErrNoMemory)
		assert.InDelta(t, memoryTimeout, time.Since(stalledAt), float64(time.Second))
	})
}

// It measures the heap, and so is not parallel.
func TestParsedFilterIsWithinItsEstimatedMemory(t *testing.T) {
	names := make([]string, 7500)
	for index := range names {
		names[index] = fmt.Sprint(index)
	}
	list := strings.Join(names, ",")
	var paths []string
	for index := range MaxConditionCount {
		paths = append(paths, fmt.Sprint(index, strings.Repeat(".a", MaxPathLength-1), ":1"))
	}
	for _, texts := range [][]string{{list}, {"a", "a:" + list}, append([]string{"a"}, paths...)} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC() // That empties the pools.
		runtime.ReadMemStats(&before)
		filters := make([]any, 16)
		for index := range filters {
			fields, err := ParseFields(texts[0])
			require.NoError(t, err)
			conditions, err := ParseConditions(texts[1:])
			require.NoError(t, err)
			filters[index] = []any{fields, conditions, newJSONFilter(Filter{Conditions: conditions, Fields: fields}, "key")}
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		assert.Less(t, (int(after.HeapAlloc)-int(before.HeapAlloc))/len(filters), EstimateFilterMemory(texts...), "%.20q", slices.Max(texts))
		runtime.KeepAlive(filters)
	}
}
