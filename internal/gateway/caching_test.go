package gateway_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyVersionURLsAreCacheable(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	for _, path := range []string{"/v1/datasets", datasetPath + "/rows", datasetPath + "/chunks", datasetPath + "/changes?since=1", datasetPath + "/snapshots/2/versions/1"} {
		actual := g.get(path)
		assert.Equal(t, http.StatusOK, actual.status, path)
		assert.Equal(t, "no-store", actual.header.Get("Cache-Control"), path)
	}
	url := g.listChunks("").Chunks[0].URL
	for _, headers := range [][]string{nil, {"Range", "bytes=1-2"}, {"If-None-Match", "*"}} {
		assert.Equal(t, "max-age=31536000, immutable", g.get(url, headers...).header.Get("Cache-Control"), headers)
	}

	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Status: workerapi.StatusNotHeld}
	})
	failure := g.get(url)
	requireProblem(t, failure, http.StatusServiceUnavailable, "chunk_unavailable")
	assert.Equal(t, "no-store", failure.header.Get("Cache-Control"))
}

func TestRebuiltClusterRepeatsNoValidatorOrCacheableURL(t *testing.T) {
	t.Parallel()
	const numberedPath = datasetPath + "/snapshots/2/versions/1"
	first, rebuilt := fakecluster.New(t, nil), fakecluster.New(t, nil)
	first.PutChunks(0, 10)
	rebuilt.PutChunks(10, 20)
	before, after := startGateway(t, first), startGateway(t, rebuilt)
	path := strings.TrimPrefix(before.listChunks("").Chunks[0].URL, before.url)
	etag := before.get(path).header.Get("ETag")
	require.Equal(t, fmt.Sprintf(`"%x"`, sha256.Sum256(first.FormatAnswer(0, 10))), etag)

	requireProblem(t, after.get(path), http.StatusNotFound, "unknown_version")
	requireBody(t, after.get(numberedPath, "Range", "bytes=100-", "If-Range", etag), http.StatusOK, rebuilt.FormatAnswer(10, 20))
	requireBody(t, after.get(numberedPath, "If-None-Match", etag), http.StatusOK, rebuilt.FormatAnswer(10, 20))
}

func TestVersionWithoutARootIsAnExplicitError(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	number := cluster.PutChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{LastVersion: 2, Chunks: []*pb.RoutingChunk{
		{Version: 2, Dataset: fakecluster.Dataset, Start: 10, End: 20, Size: 10 * fakecluster.RowSize, Replicas: cluster.Replicas, VisibleFrom: number + 1},
	}})
	g := startGateway(t, cluster)
	for _, target := range []string{g.listChunks("").Chunks[1].URL, datasetPath + "/rows"} {
		actual := g.get(target)
		requireProblem(t, actual, http.StatusServiceUnavailable, "root_unknown")
		assert.Equal(t, "no-store", actual.header.Get("Cache-Control"))
	}
	requireBody(t, g.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
}
