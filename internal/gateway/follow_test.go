package gateway_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const followPath = datasetPath + "/rows?follow=true&"

// wireBatch is a batch of a followed stream, or the problem that ends it.
type wireBatch struct {
	Status       int
	Code         string
	Snapshot     uint64
	NextKey      int64  `json:"next_key"`
	FinalizedKey *int64 `json:"finalized_key"`
	GapEnd       *int64 `json:"gap_end"`
	Cursor       string
	voided       [][2]int64
	rows         []byte
}

type wireStream struct {
	t        testing.TB
	lines    *bufio.Reader
	coding   string
	received bytes.Buffer
}

// follow sends a POST if body is not empty. headers has names and values in turn.
func (g *testGateway) follow(parameters, body string, headers ...string) *wireStream {
	g.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequest(method, g.url+followPath+parameters, strings.NewReader(body))
	require.NoError(g.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := (&http.Client{Transport: g.client.Transport, Timeout: 4 * waitTimeout}).Do(request)
	require.NoError(g.t, err)
	g.t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		document, _ := io.ReadAll(response.Body)
		require.FailNow(g.t, "the stream is refused", "%s", document)
	}
	stream := &wireStream{t: g.t, coding: response.Header.Get("Content-Encoding")}
	content := io.TeeReader(response.Body, &stream.received)
	switch stream.coding {
	case "gzip":
		content, err = gzip.NewReader(content)
	case "zstd":
		content, err = zstd.NewReader(content, zstd.WithDecoderConcurrency(1))
	}
	require.NoError(g.t, err)
	stream.lines = bufio.NewReader(content)
	return stream
}

func (s *wireStream) readBatch() (batch wireBatch) {
	s.t.Helper()
	for {
		line, err := s.lines.ReadBytes('\n')
		require.NoError(s.t, err)
		if line[0] != 0x1e {
			batch.rows = append(batch.rows, line...)
			continue
		}
		var void struct{ From, To int64 }
		require.NoError(s.t, json.Unmarshal(line[1:], &batch))
		require.NoError(s.t, json.Unmarshal(line[1:], &void))
		switch batch.Status {
		case http.StatusProcessing:
		case http.StatusResetContent:
			require.Empty(s.t, batch.rows, "rows before a void")
			batch.voided = append(batch.voided, [2]int64{void.From, void.To})
		default:
			return batch
		}
	}
}

// requireBatch reads the batch of the snapshot number.
func (s *wireStream) requireBatch(number uint64, nextKey int64, rows []byte, voided ...[2]int64) wireBatch {
	s.t.Helper()
	batch := s.readBatch()
	require.Equal(s.t, http.StatusPartialContent, batch.Status, batch.Code)
	require.Equal(s.t, voided, batch.voided)
	require.Equal(s.t, string(rows), string(batch.rows))
	require.Equal(s.t, nextKey, batch.NextKey)
	require.Equal(s.t, number, batch.Snapshot)
	return batch
}

func (s *wireStream) requireEnd(status int, code string) {
	s.t.Helper()
	problem := s.readBatch()
	require.Equal(s.t, code, problem.Code)
	require.Equal(s.t, status, problem.Status)
	_, err := s.lines.ReadByte()
	require.ErrorIs(s.t, err, io.ErrUnexpectedEOF)
}

func TestFollowerGetsEachKindOfChange(t *testing.T) {
	t.Parallel()
	cluster, formatRows := fakecluster.New(t, nil), fakecluster.FormatRows
	number := cluster.PutChunks(0, 10, 20)
	stream := startGateway(t, cluster).follow("from=5", "")
	first := stream.requireBatch(number, 20, append(formatRows(1, 5, 10), formatRows(2, 10, 20)...))
	assert.Nil(t, first.FinalizedKey)
	stream.requireBatch(cluster.PutChunks(20, 30), 30, formatRows(3, 20, 30))
	stream.requireBatch(cluster.PutChunks(0, 10), 30, formatRows(4, 5, 10), [2]int64{5, 10})
	stream.requireBatch(cluster.Reorganize(10, 12), 12, formatRows(5, 10, 12), [2]int64{10, 30})
	stream.requireBatch(cluster.PutChunks(12, 14), 14, formatRows(6, 12, 14))
	stream.requireBatch(cluster.Reorganize(12, 16), 16, formatRows(7, 12, 16), [2]int64{12, 14})
	assert.Equal(t, new(int64(12)), stream.requireBatch(cluster.SetFinalizedKey(12), 16, nil).FinalizedKey)
	stream.requireBatch(cluster.Compact(0, 12), 16, nil)
	stream.requireBatch(cluster.DeleteChunks(0, 12), 16, nil, [2]int64{5, 12})
	stream.requireBatch(cluster.PutChunks(6, 8), 16, formatRows(9, 6, 8), [2]int64{6, 8})
	stream.requireBatch(cluster.DeleteChunks(12, 16), 8, nil, [2]int64{8, 16})
	stream.requireBatch(cluster.DeleteChunks(6, 8), 5, nil, [2]int64{5, 8})
}

func TestCompressedStreamDeliversEachBatchAtOnce(t *testing.T) {
	t.Parallel()
	for _, coding := range []string{"gzip", "zstd"} {
		cluster := fakecluster.New(t, nil)
		number := cluster.PutChunks(0, 10_000)
		g := startGateway(t, cluster)
		stream := g.follow("from=0", "", "Accept-Encoding", coding+", identity;q=0.5", "Chunksched-Keep-Alive", "100")
		require.Equal(t, coding, stream.coding)
		stream.requireBatch(number, 10_000, fakecluster.FormatRows(1, 0, 10_000))
		assert.Less(t, stream.received.Len(), 10_000*fakecluster.RowSize/4)
		marker, err := stream.lines.ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, marker, "102")
		stream.requireBatch(cluster.PutChunks(10_000, 10_001), 10_001, fakecluster.FormatRows(2, 10_000, 10_001))
		stream.requireBatch(cluster.Reorganize(0, 100), 100, fakecluster.FormatRows(3, 0, 100), [2]int64{0, 10_001})
		g.stop()
		assert.Equal(t, "not_ready", stream.readBatch().Code)
	}
}

func TestFollowerWaitsAtAGapThatWasNeverFilled(t *testing.T) {
	t.Parallel()
	cluster, formatRows := fakecluster.New(t, nil), fakecluster.FormatRows
	cluster.PutChunks(100, 110, 120, 130)
	cluster.DeleteChunks(110, 120)
	number := cluster.PutChunks(140, 150)
	g := startGateway(t, cluster)
	stream, skipping := g.follow("", ""), g.follow("from=0&allow_gaps=true", "")
	assert.Equal(t, new(int64(140)), stream.requireBatch(number, 130, cluster.FormatAnswer(0, 130)).GapEnd)
	assert.Equal(t, new(int64(100)), g.follow("from=0", "").requireBatch(number, 0, nil).GapEnd)
	skipping.requireBatch(number, 150, cluster.FormatAnswer(0, 150))
	number = cluster.PutChunks(130, 140)
	assert.Nil(t, stream.requireBatch(number, 150, cluster.FormatAnswer(130, 150)).GapEnd)
	skipping.requireBatch(number, 150, formatRows(5, 130, 140), [2]int64{130, 140})
}

func TestFollowerStartsOnAnEmptyDatasetOrAboveTheHead(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	g := startGateway(t, cluster)
	fromStart, fromLater := g.follow("", ""), g.follow("from=15", "")
	require.Empty(t, fromStart.readBatch().rows)
	fromLater.requireBatch(1, 15, nil)
	number := cluster.PutChunks(-10, 10)
	fromStart.requireBatch(number, 10, fakecluster.FormatRows(1, -10, 10))
	fromLater.requireBatch(number, 15, nil)
	fromLater.requireBatch(cluster.PutChunks(10, 20), 20, fakecluster.FormatRows(2, 15, 20))
}

func TestFollowerFiltersWithGetAndPost(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	number := cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	streams := []*wireStream{
		g.follow("from=0&where=key:3,13&fields=version", ""),
		g.follow("", `{"from": 0, "where": [{"key": [3, 13]}, {"absent": [1]}], "fields": ["version"]}`),
	}
	other := g.follow("from=0&where=key:4&fields=key", "")
	other.requireBatch(number, 10, []byte(`{"key":4}`+"\n"))
	for _, stream := range streams {
		stream.requireBatch(number, 10, []byte(`{"version":1}`+"\n"))
	}
	number = cluster.PutChunks(10, 20)
	other.requireBatch(number, 20, nil)
	for _, stream := range streams {
		stream.requireBatch(number, 20, []byte(`{"version":2}`+"\n"))
	}
}

func TestFollowerOfATableUsesIndexesOnlyToCatchUp(t *testing.T) {
	t.Parallel()
	const end = 11_000
	cluster := newIndexedCluster(t, end/10)
	g := launchGateway(t, cluster, cachingConfig).waitUntilCurrent()
	stream := g.follow("table=logs&where=address:a3", "")
	var rows []byte
	for nextKey := int64(0); nextKey < end; {
		batch := stream.readBatch()
		require.Equal(t, http.StatusPartialContent, batch.Status, batch.Code)
		rows, nextKey = append(rows, batch.rows...), batch.NextKey
	}
	require.Equal(t, string(formatAddressAnswer(0, end)), string(rows))
	require.False(t, g.hasMetric("index_scans_total 0"))
	_, scanRequestCount := countRequests(cluster)
	block := cluster.PackIndexedTables(map[string]string{"logs.jsonl": formatLogs(end, end+10, nil)})
	stream.requireBatch(cluster.PutObject(end, end+10, format.Zip, block), end+10, formatAddressAnswer(end, end+10))
	_, laterCount := countRequests(cluster)
	assert.Equal(t, scanRequestCount, laterCount)
	cluster.PutTables(end+10, end+20, map[string]string{"blocks.jsonl": formatLogs(end+10, end+20, nil)})
	stream.requireEnd(http.StatusNotFound, "unknown_table")
}

func TestResumptionHasManyCorrectionsInOneBatch(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(buildBounds(100, 1)...)
	g := startGateway(t, cluster)
	cursor := g.follow("", "").readBatch().Cursor
	var voided [][2]int64
	var rows []byte
	for key := int64(0); key < 100; key += 2 {
		cluster.PutChunks(key, key+1)
		voided, rows = append(voided, [2]int64{key, key + 1}), append(rows, cluster.FormatAnswer(key, key+1)...)
	}
	g.waitUntilCurrent().follow("cursor="+cursor, "").requireBatch(cluster.Snapshot().Number(), 100, rows, voided...)
}

func TestCursorResumesOnAnotherGatewayWithinAndBeyondTheRetention(t *testing.T) {
	t.Parallel()
	cluster, formatRows := fakecluster.New(t, nil), fakecluster.FormatRows
	cluster.PutChunks(0, 10, 20, 30, 40, 50, 60)
	cursor := "cursor=" + startGateway(t, cluster).follow("from=0", "").readBatch().Cursor
	cluster.Compact(0, 20)
	cluster.DeleteChunks(20, 30)
	cluster.PutChunks(40, 50)
	cluster.Compact(40, 60)
	number := cluster.PutChunks(60, 70)
	g := startGateway(t, cluster)
	corrected, appended := formatRows(8, 40, 50), formatRows(10, 60, 70)
	g.follow(cursor, "").requireBatch(number, 70, bytes.Join([][]byte{corrected, appended}, nil),
		[2]int64{20, 30}, [2]int64{40, 50})
	assert.Contains(t, string(g.get(datasetPath+"/changes?since=2").body),
		`"ranges":[{"start":0,"end":20,"rows_unchanged":true},{"start":20,"end":30},{"start":40,"end":50},`+
			`{"start":50,"end":60,"rows_unchanged":true},{"start":60,"end":70}]`)
	reader, err := client.New(clientConfig(g))
	require.NoError(t, err)
	defer reader.Close()
	feed, err := reader.ReadFeed(t.Context(), client.FeedQuery{Dataset: fakecluster.Dataset, Since: 2})
	require.NoError(t, err)
	assert.Len(t, feed.Ranges, 5)
	assert.Equal(
		t,
		[]client.KeyRange{{Start: 20, End: 30}, {Start: 40, End: 50}, {Start: 60, End: 70}},
		feed.ChangedRows,
	)

	cluster.ExpireHistory()
	number = cluster.PutChunks(70, 80)
	g.waitUntilCurrent().follow(cursor, "").requireBatch(number, 80,
		cluster.ConcatenateChunks(cluster.Snapshot(), 40, 80), [2]int64{20, 30}, [2]int64{40, 60})
}

func TestIdleFollowerOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	stream := startGateway(t, cluster).follow("", "", "Chunksched-Keep-Alive", "100")
	stream.readBatch()
	cluster.ExpireHistory()
	cluster.ExpireHistory()
	marker, err := stream.lines.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "\x1e"+`{"status":102}`+"\n", marker)
	stream.requireBatch(cluster.PutChunks(10, 20), 20, fakecluster.FormatRows(2, 10, 20))
}

func TestCursorOfAnotherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	stream := g.follow("from=0", "")
	resumption := followPath + "cursor=" + stream.readBatch().Cursor
	requireProblem(t, startGateway(t, fakecluster.New(t, nil)).get(resumption+"&min_snapshot=2"),
		http.StatusGone, "history_expired")
	requireProblem(t, g.get(resumption[:len(resumption)-2]), http.StatusBadRequest, "invalid_cursor")
	requireProblem(t, g.get(followPath+"cursor="), http.StatusBadRequest, "invalid_cursor")
	for _, parameter := range []string{"from=0", "to=5", "limit=1", "snapshot=2", "explain=true"} {
		requireProblem(t, g.get(resumption+"&"+parameter), http.StatusBadRequest, "invalid_parameter")
	}
	requireProblem(t, g.get(strings.Replace(resumption, "follow=true", "follow=false", 1)),
		http.StatusBadRequest, "invalid_parameter")
	requireProblem(t, g.get(followPath+"table=logs"), http.StatusNotFound, "unknown_table")

	recreated := &pb.Dataset{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", CreatedAt: 3}
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{recreated}})
	stream.requireEnd(http.StatusGone, "history_expired")
	requireProblem(t, g.get(resumption), http.StatusGone, "history_expired")
}

func TestFollowedStreamEndsWithTheLeaseAndAtShutdown(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "3s"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{ServeStale: true}).waitUntilCurrent()
	stream := g.follow("", "")
	stream.readBatch()
	cluster.Silent.Store(true)
	stream.requireEnd(http.StatusServiceUnavailable, "stale_snapshot")
	requireProblem(t, g.get(followPath+"allow_stale=false"), http.StatusServiceUnavailable, "stale_snapshot")
	stream = g.follow("", "")
	stream.requireBatch(2, 10, cluster.FormatAnswer(0, 10))
	g.stop()
	stream.requireEnd(http.StatusServiceUnavailable, "not_ready")
}

const wideRowSize = 64 << 10

// formatWideRows gives each key of [from, to) one row of wideRowSize.
func formatWideRows(from, to int64) (rows []byte) {
	for key := from; key < to; key++ {
		prefix := fmt.Sprintf(`{"key":%d,"text":"`, key)
		rows = append(rows, prefix+strings.Repeat("x", wideRowSize-len(prefix)-len("\"}\n"))+"\"}\n"...)
	}
	return rows
}

func TestLargeCorrectionLowersNextKey(t *testing.T) {
	t.Parallel()
	const largeEnd, end = 12 << 20 / wideRowSize, 1000
	cluster := fakecluster.New(t, nil)
	putTable := func(start, end int64, rows []byte) {
		cluster.PutTables(start, end, map[string]string{"logs.jsonl": string(rows)})
	}
	for _, keys := range [][2]int64{{0, 10}, {10, largeEnd}, {largeEnd, 500}, {500, 600}, {600, end}} {
		putTable(keys[0], keys[1], fakecluster.FormatRows(1, keys[0], keys[1]))
	}
	// The least memory limit allows corrections of 6 MiB.
	g := launchGateway(t, cluster, gateway.Config{MemoryLimit: 960 << 20}).waitUntilCurrent()
	stream := g.follow("table=logs&from=0", "")
	for nextKey := int64(0); nextKey < end; {
		nextKey = stream.readBatch().NextKey
	}
	cluster.DeleteChunks(500, 600)
	stream.readBatch()
	cluster.ExpireHistory()
	corrected := formatWideRows(10, largeEnd)
	putTable(10, largeEnd, corrected)
	batch := stream.readBatch()
	require.Equal(t, [][2]int64{{10, end}}, batch.voided, batch.Code)
	require.Less(t, batch.NextKey, int64(largeEnd))
	require.True(t, bytes.Equal(formatWideRows(10, batch.NextKey), batch.rows))
	for batch.NextKey < end {
		next := stream.readBatch()
		require.Empty(t, next.voided)
		require.Nil(t, next.GapEnd, "the stream has passed that gap before")
		require.Less(t, len(next.rows), 3<<20)
		batch.rows, batch.NextKey = append(batch.rows, next.rows...), next.NextKey
	}
	expected := slices.Concat(corrected, fakecluster.FormatRows(1, largeEnd, 500), fakecluster.FormatRows(1, 600, end))
	require.True(t, bytes.Equal(expected, batch.rows))
}

func TestFollowersShareReadsAndScans(t *testing.T) {
	t.Parallel()
	const filterCount, blockCount = 5, 3
	cluster := fakecluster.New(t, nil)
	g := launchGateway(t, cluster, cachingConfig).waitUntilCurrent()
	var streams []*wireStream
	for index := range 10 * filterCount {
		filter := index % filterCount
		streams = append(streams, g.follow(fmt.Sprintf("from=0&where=key:%d,1%[1]d,2%[1]d", filter), ""))
		streams[index].readBatch()
	}
	for block := range int64(blockCount) {
		number := cluster.PutChunks(10*block, 10*block+10)
		for index, stream := range streams {
			key := 10*block + int64(index%filterCount)
			stream.requireBatch(number, 10*block+10, fakecluster.FormatRows(uint64(block+1), key, key+1))
		}
	}
	var scanCount int
	_, metric, _ := strings.Cut(string(g.get("/metrics").body), "\nchunksched_gateway_follow_scans_total ")
	_, err := fmt.Sscan(metric, &scanCount)
	require.NoError(t, err)
	// A follower that wakes after its segment has left the cache repeats the scan.
	assert.Less(t, scanCount, 3*blockCount*filterCount)
	assert.True(t, g.hasMetric(fmt.Sprint(`cache_reads_total{result="miss"} `, blockCount)))
}

func TestStalledFollowersLoseTheirMemoryToOthers(t *testing.T) {
	t.Parallel()
	// One key is one batch, which exceeds a socket's buffers.
	rows := bytes.Repeat(formatWideRows(0, 1), 8<<20/wideRowSize)
	cluster := fakecluster.New(t, nil)
	cluster.PutObject(0, 1, pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, rows)
	// The least memory limit has 36 MiB for the batches of one client.
	g := launchGateway(t, cluster, gateway.Config{MemoryLimit: 960 << 20}).waitUntilCurrent()
	from := 0
	g.waitUntil(func() bool {
		// Each follower has a scan of its own. The next starts once it is stalled, or waits for memory.
		from--
		connection := g.sendRaw(
			fmt.Sprintf("GET %sallow_gaps=true&from=%d HTTP/1.1\r\nHost: g\r\n\r\n", followPath, from),
		)
		_, _ = connection.Read(make([]byte, 1))
		return !g.hasMetric("evicted_followers_total 0")
	})
	require.Less(t, from, -2)
	mirror := startMirror(t, clientConfig(g), followedQuery{})
	mirror.waitForKey(1)
	require.True(t, bytes.Equal(rows, mirror.formatRows()))
}

func TestFollowedStreamOutlastsMaxQueryDurationAndAFailedRead(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "3s"})
	stream := startGateway(t, cluster).follow("from=0", "")
	stream.readBatch()
	time.Sleep(cluster.Snapshot().Settings().MaxQueryDuration + time.Second)
	stream.requireBatch(cluster.PutChunks(0, 10), 10, fakecluster.FormatRows(1, 0, 10))
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Status: http.StatusNotFound}
	})
	cluster.PutChunks(0, 10)
	problem := stream.readBatch()
	require.Contains(t, []string{"chunk_unavailable", "query_timeout"}, problem.Code)
	require.Empty(t, problem.voided)
}
