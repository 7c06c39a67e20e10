package gateway_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func measureLiveHeap() int64 {
	// The second collection empties the sync.Pools.
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the process's heap.
func TestListingWithoutLimitStreamsEveryChunk(t *testing.T) {
	// The listing has about 60 MB, far more than the socket buffers.
	const chunkCount, maxHeapGrowth = 200_000, 4 << 20
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(buildBounds(chunkCount, 1)...)
	g := startGateway(t, cluster)
	heapBefore := measureLiveHeap()
	response, err := g.client.Get(g.url + datasetPath + "/chunks")
	require.NoError(t, err)
	defer response.Body.Close()
	// Garbage counts as live until the gateway has filled the socket buffers.
	g.waitUntil(func() bool { return measureLiveHeap()-heapBefore < maxHeapGrowth })

	var page chunkPage
	require.NoError(t, json.NewDecoder(response.Body).Decode(&page))
	require.Equal(t, chunkCount, len(page.Chunks))
	assert.Empty(t, page.NextCursor)
	for index, chunk := range page.Chunks {
		require.Equal(t, int64(index), chunk.Start)
	}
	assert.Equal(t, "jsonl", page.Chunks[7].Format)
	assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256(cluster.FormatAnswer(7, 8))), page.Chunks[7].SHA256)
}

func TestListingRefusesTheCursorOfAnotherCluster(t *testing.T) {
	t.Parallel()
	first, rebuilt := fakecluster.New(t, nil), fakecluster.New(t, nil)
	require.Equal(t, first.PutChunks(0, 10, 20, 30), rebuilt.PutChunks(0, 20))
	nextCursor := startGateway(t, first).listChunks("limit=1").NextCursor
	requireProblem(t, startGateway(t, rebuilt).get(datasetPath+"/chunks?cursor="+nextCursor), http.StatusBadRequest, "invalid_cursor")
}

func TestListingRefusesACursorBelowMinSnapshot(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	listedNumber := cluster.PutChunks(0, 10, 20)
	g := startGateway(t, cluster)
	parameters := "cursor=" + g.listChunks("limit=1").NextCursor + "&min_snapshot="
	correctedNumber := cluster.PutChunks(10, 20)
	assert.Len(t, g.listChunks(fmt.Sprint(parameters, listedNumber)).Chunks, 1)
	requireProblem(t, g.get(fmt.Sprint(datasetPath, "/chunks?", parameters, correctedNumber)), http.StatusGone, "cursor_expired")
}
