package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

type revisionRow struct {
	Key     int64  `parquet:"key"`
	Version uint64 `parquet:"version"`
	Label   string `parquet:"label,plain"`
}

func encodeRevision(t *testing.T, start, end int64, revision uint64) string {
	var rows []revisionRow
	for key := start; key < end; key++ {
		rows = append(rows, revisionRow{key, revision, fmt.Sprint("label-", key%7)})
	}
	return formattest.EncodeParquet(t, rows)
}

func formatKeys(from, to, step int64) (rows []byte) {
	for key := from; key < to; key += step {
		rows = fmt.Appendf(rows, "{\"key\":%d}\n", key)
	}
	return rows
}

func (g *testGateway) newClient() *client.Client {
	created, err := client.New(client.Config{Gateways: []string{g.url}})
	require.NoError(g.t, err)
	g.t.Cleanup(func() { created.Close() })
	return created
}

func TestFilterSpansFormatsAndParts(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 70000)
	cluster.PutObject(70000, 70500, format.Parquet, []byte(encodeRevision(t, 70000, 70500, 2)))
	cluster.PutChunkInParts(70500, 70600, 70700, 70800)
	g := startGateway(t, cluster)
	requireBody(t, g.get(datasetPath+"/rows?from=5&to=70750&fields=key"), http.StatusOK, formatKeys(5, 70750, 1))
	selected := g.get(datasetPath + "/rows?where=key:69999,70000,70700&where=version:2,3&fields=version,key")
	requireBody(t, selected, http.StatusOK, []byte("{\"version\":2,\"key\":70000}\n{\"version\":3,\"key\":70700}\n"))
	assert.Equal(t, "true", selected.header.Get("Chunksched-Proven"))
	requireBody(t, g.getRows(69999, 70001), http.StatusOK, append(fakecluster.FormatRows(1, 69999, 70000), "{\"key\":70000,\"version\":2,\"label\":\"label-0\"}\n"...))
	requireBody(t, g.get(datasetPath+"/rows?where=key:-1"), http.StatusOK, nil)
	requireBody(t, g.get(datasetPath+"/rows?from=5&to=5&fields=key"), http.StatusOK, nil)
	requireBody(t, g.get(datasetPath+"/rows?from=80000&fields=key"), http.StatusOK, nil)

	for query, code := range map[string]string{
		"where=key": "invalid_parameter", "fields=": "invalid_parameter", "fields=a&fields=b": "invalid_parameter",
		"fields=key,other": "unknown_field", "from=70000&where=other:1": "unknown_field", "where=key:x": "wrong_type", "from=70000&where=key:x": "wrong_type",
	} {
		requireProblem(t, g.get(datasetPath+"/rows?"+query), http.StatusBadRequest, code)
	}
	requireProblem(t, g.get(datasetPath+"/rows?table=logs"), http.StatusNotFound, "unknown_table")
	limited := launchGateway(t, cluster, gateway.Config{MaxScanTime: time.Nanosecond}).waitUntilCurrent()
	requireProblem(t, limited.get(datasetPath+"/rows?fields=key"), http.StatusUnprocessableEntity, "scan_limit")
}

func TestLateRefusalEndsTheAbortedAnswer(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	putTables(t, cluster, 0, 5000, 1)
	cluster.PutTables(5000, 5001, map[string]string{"other.jsonl": ""})
	g := startGateway(t, cluster)
	assert.Contains(t, requireProblem(t, g.getRows(0, 1), http.StatusUnprocessableEntity, "not_rows"), "parameter table")
	for _, encoding := range []string{"", "gzip"} {
		g.client.Transport = &http.Transport{DisableCompression: encoding == "", DisableKeepAlives: true}
		aborted := g.get(datasetPath+"/rows?table=logs", "Via", proxyName)
		require.ErrorIs(t, aborted.err, io.ErrUnexpectedEOF)
		rows, document, _ := bytes.Cut(aborted.body, []byte("\x1e"))
		assert.True(t, len(rows) > 0 && bytes.HasPrefix(fakecluster.FormatRows(1, 0, 5000), rows) && !bytes.HasSuffix(rows, []byte("\n")))
		assert.Contains(t, string(document), `"code":"unknown_table"`)
		assert.NotContains(t, string(document), "\n")
	}
	_, _, err := g.newClient().ReadRows(t.Context(), client.Query{Dataset: fakecluster.Dataset, Table: "logs"})
	require.ErrorIs(t, err, client.ErrIncomplete)
	var refusal *client.QueryError
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, "unknown_table", refusal.Code)
}

func TestForgingWorkersCannotChangeAFilteredAnswer(t *testing.T) {
	t.Parallel()
	for name, replacement := range map[string][2]string{"hide": {"label-3", "label-4"}, "add": {"label-4", "label-3"}, "rename": {"logs", "legs"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakecluster.New(t, nil)
			cluster.PutTables(0, 7000, map[string]string{"logs.parquet": encodeRevision(t, 0, 7000, 1)})
			forgeExcept := func(honestName string) {
				cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
					if worker.Name != honestName {
						fault.Alter = func(data []byte) []byte {
							return bytes.ReplaceAll(data, []byte(replacement[0]), []byte(replacement[1]))
						}
					}
					return fault
				})
			}
			const path = datasetPath + "/rows?table=logs&where=label:label-3&fields=key"
			forgeExcept("")
			requireProblem(t, startGateway(t, cluster).get(path), http.StatusServiceUnavailable, "chunk_unavailable")
			forgeExcept("worker-2")
			requireBody(t, startGateway(t, cluster).get(path), http.StatusOK, formatKeys(3, 7000, 7))
		})
	}
}

func TestJoinUnderCorrectionsSeesOneRevision(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	publish := func(start int64, revision uint64) {
		cluster.PutTables(start, start+50, map[string]string{
			"blocks.parquet": encodeRevision(t, start, start+50, revision), "logs.jsonl": string(fakecluster.FormatRows(revision, start, start+50)),
		})
	}
	publish(0, 0)
	publish(50, 0)
	clients := []*client.Client{startGateway(t, cluster).newClient(), startGateway(t, cluster).newClient()}
	readTable := func(index int, table string, from int64, snapshot uint64) (string, uint64) {
		query := client.Query{Dataset: fakecluster.Dataset, Table: table, From: from, To: 100, Fields: []string{"key", "version"}, Snapshot: snapshot}
		query.Where = []string{client.FormatCondition("key", "1", "49", "50", "99")}
		rows, number, err := clients[index].ReadRows(t.Context(), query)
		require.NoError(t, err)
		return string(rows), number
	}
	var corrections sync.WaitGroup
	for round := range uint64(20) {
		blocks, snapshot := readTable(0, "blocks", 0, 0)
		corrections.Wait()
		publish(0, 2*round+1)
		corrections.Go(func() { publish(50, 2*round+2) })
		logs, number := readTable(1, "logs", 0, snapshot)
		require.Equal(t, snapshot, number)
		require.Equal(t, blocks, logs)
		require.Equal(t, 4, strings.Count(logs, "\n"))
		resumed, _ := readTable(1, "blocks", 49, snapshot)
		require.Equal(t, blocks[strings.Index(blocks, "\n")+1:], resumed)
	}
	corrections.Wait()
}

func TestDatasetHasItsHeadAndSchema(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	g := startGateway(t, cluster)
	readHead := func() client.Head {
		head, err := g.waitUntilCurrent().newClient().ReadHead(t.Context(), fakecluster.Dataset)
		require.NoError(t, err)
		return head
	}
	assert.Equal(t, client.Head{Snapshot: cluster.Snapshot().Number(), KeyField: "key"}, readHead())
	cluster.PutChunks(-5, 10)
	assert.Equal(t, client.Schema{Format: "jsonl"}, readHead().Schema)
	keyOnly := client.Schema{Format: "parquet", Columns: map[string]string{"key": "INT64"}}
	cluster.PutObject(10, 20, format.Parquet, []byte(formattest.BuildParquet(t, 10, 20)))
	assert.Equal(t, keyOnly, readHead().Schema)
	assert.Equal(t, client.Head{
		Snapshot: putTables(t, cluster, 20, 30, 1), KeyField: "key", Start: new(int64(-5)), End: new(int64(30)),
		Schema: client.Schema{Format: "zip", Tables: map[string]client.Schema{"blocks": keyOnly, "logs": {Format: "jsonl"}}},
	}, readHead())
	requireProblem(t, g.get("/v1/datasets/other"), http.StatusNotFound, "unknown_dataset")
}
