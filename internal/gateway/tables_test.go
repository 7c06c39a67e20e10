package gateway_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// putTables publishes the tables blocks, in Parquet, and logs, with the rows of a revision.
func putTables(t *testing.T, cluster *fakecluster.Cluster, start, end int64, revision uint64) uint64 {
	return cluster.PutTables(start, end, map[string]string{
		"blocks.parquet": formattest.BuildParquet(t, start, end), "logs.jsonl": string(fakecluster.FormatRows(revision, start, end)),
	})
}

func TestListedTableIsAPlainFile(t *testing.T) {
	t.Parallel()
	const chunkCount = 70
	cluster := fakecluster.New(t, nil)
	for index := range int64(chunkCount) {
		putTables(t, cluster, 10*index, 10*index+10, 1)
	}
	g := startGateway(t, cluster)
	page := g.listChunks("table=logs")
	require.Len(t, page.Chunks, chunkCount)
	for _, chunk := range page.Chunks {
		assert.Equal(t, "jsonl", chunk.Format)
		assert.EqualValues(t, 10*fakecluster.RowSize, chunk.Size)
		requireBody(t, g.get(chunk.URL), http.StatusOK, fakecluster.FormatRows(1, chunk.Start, chunk.End))
	}
	first := g.listChunks("table=blocks&limit=64")
	second := g.listChunks("table=blocks&limit=6&cursor=" + first.NextCursor)
	require.Equal(t, []int{64, 6}, []int{len(first.Chunks), len(second.Chunks)})
	assert.Empty(t, second.NextCursor)
	requireProblem(t, g.get(datasetPath+"/chunks?cursor="+first.NextCursor), http.StatusBadRequest, "invalid_cursor")

	// A gateway that has not read the directory serves the URL too.
	other, path := startGateway(t, cluster), strings.TrimPrefix(second.Chunks[0].URL, g.url)
	tail := other.get(path, "Range", "bytes=-4")
	requireBody(t, tail, http.StatusPartialContent, []byte("PAR1"))
	assert.True(t, strings.HasSuffix(tail.header.Get("Content-Range"), fmt.Sprint("/", second.Chunks[0].Size)))
	assert.NotEqual(t, tail.header.Get("Etag"), g.get(page.Chunks[64].URL).header.Get("Etag"))
	requireBody(t, other.get(path), http.StatusOK, []byte(formattest.BuildParquet(t, 640, 650)))
	requireProblem(t, other.get(strings.Replace(path, ".parquet", ".jsonl", 1)), http.StatusNotFound, "unknown_table")

	assert.Contains(t, requireProblem(t, g.get(datasetPath+"/chunks?table=traces"), http.StatusNotFound, "unknown_table"), "blocks, logs")
	cluster.PutChunks(0, 10)
	requireProblem(t, g.waitUntilCurrent().get(datasetPath+"/chunks?table=logs"), http.StatusNotFound, "unknown_table")
}

func TestClientsBehindATrustedProxyHaveSeparateShares(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10, 20)
	g := launchGateway(t, cluster, gateway.Config{MaxConcurrentQueries: 5, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}).waitUntilCurrent()
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if version == 1 {
			return fakecluster.Fault{Delay: waitTimeout}
		}
		return fakecluster.Fault{}
	})
	for range 8 {
		g.sendRaw("GET " + datasetPath + "/rows?to=10 HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n")
	}
	g.waitUntil(func() bool { return g.hasMetric(`requests_total{code="too_many_queries",endpoint="rows"} 4`) })
	requireBody(t, g.get(datasetPath+"/rows?from=10", "X-Forwarded-For", "198.51.100.2"), http.StatusOK, cluster.FormatAnswer(10, 20))
}
