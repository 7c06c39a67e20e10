package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestReplacedVersionNamesASnapshotInWhichItWasCurrent(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 100)
	cluster.PutTables(100, 200, map[string]string{"logs.jsonl": "{\"key\":100}\n"})
	g := startGateway(t, cluster)
	listed := g.listChunks("").Chunks
	lastCurrent := cluster.PutChunks(200, 300)
	replacedAt := cluster.PutChunks(0, 100, 200)
	newest := cluster.PutChunks(300, 400)
	g.waitUntilCurrent()
	for _, target := range []string{listed[0].URL, listed[1].URL + "/logs.jsonl", fmt.Sprint(listed[0].URL, "?min_snapshot=", replacedAt)} {
		whole := g.get(target)
		require.Equal(t, http.StatusOK, whole.status)
		for _, actual := range []answer{whole, g.send(http.MethodHead, target, nil), g.get(target, "Range", "bytes=0-1"), g.get(target, "If-None-Match", whole.header.Get("Etag"))} {
			assert.Equal(t, fmt.Sprint(lastCurrent), actual.header.Get("Chunksched-Snapshot"), "%s, status %d", target, actual.status)
			assert.Equal(t, fmt.Sprint(newest), actual.header.Get("Chunksched-Newest-Snapshot"))
		}
	}
	assert.Equal(t, fmt.Sprint(newest), g.get(g.listChunks("").Chunks[0].URL).header.Get("Chunksched-Snapshot"))
}

func TestRowsOfUnknownLengthEndWithTheRequestedMarker(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 20000, 40000)
	g := startGateway(t, cluster)
	for parameters, rows := range map[string][]byte{"": cluster.FormatAnswer(0, 40000), "fields=key": formatKeys(0, 40000, 1)} {
		marked := g.get(datasetPath+"/rows?"+parameters, "Chunksched-End-Marker", "true")
		assert.Equal(t, "true", marked.header.Get("Chunksched-End-Marker"))
		requireBody(t, marked, http.StatusOK, append(rows, "\x1e{\"status\":200}"...))
	}
	for _, parameters := range []string{"from=0&to=1", "from=50000&to=50001&allow_gaps=true"} {
		short := g.get(datasetPath+"/rows?"+parameters, "Chunksched-End-Marker", "true")
		assert.Empty(t, short.header.Get("Chunksched-End-Marker"))
		assert.NotContains(t, string(short.body), "\x1e")
	}
}
