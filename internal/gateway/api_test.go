package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRangesAndGaps(t *testing.T) {
	t.Parallel()
	// A busy machine must not make the gateway stale.
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	g := startGateway(t, cluster)
	requireBody(t, g.get(datasetPath+"/rows"), http.StatusOK, nil)
	requireProblem(t, g.getRows(0, 5), http.StatusNotFound, "range_gap")

	cluster.PutChunks(-10, 0, 10, 20)
	cluster.PutChunks(30, 40)
	g.waitUntilCurrent()
	assert.JSONEq(t, `{"snapshot": 3, "datasets": [{"name": "events", "key_field": "key", "replicas": 3, "chunk_count": 4, "size": 2560,
		"start": -10, "end": 40, "ranges": [{"start": -10, "end": 20}, {"start": 30, "end": 40}]}]}`, string(g.get("/v1/datasets").body))

	for parameters, keys := range map[string][2]int64{
		"from=2&to=5": {2, 5}, "from=-5&to=20": {-5, 20}, "from=7&to=7": {7, 7}, "to=15": {-10, 15}, "from=33": {33, 40},
		"from=50": {0, 0}, "allow_gaps=true": {-10, 40}, "from=-99&to=99&allow_gaps=true": {-10, 40}, "from=22&to=25&allow_gaps=true": {0, 0},
	} {
		rows := g.get(datasetPath + "/rows?" + parameters)
		requireBody(t, rows, http.StatusOK, cluster.FormatAnswer(keys[0], keys[1]))
		assert.Equal(t, "3", rows.header.Get("Chunksched-Snapshot"))
		assert.Equal(t, "application/x-ndjson", rows.header.Get("Content-Type"))
		assert.NotContains(t, rows.header, "Chunksched-Stale")
	}
	for parameters, gap := range map[string]string{"": "[20, 30)", "from=0&to=35": "[20, 30)", "from=5": "[20, 30)", "from=-15&to=35": "[-15, -10)", "from=35&to=41": "[40, 41)"} {
		for _, resource := range []string{"/rows?", "/chunks?"} {
			assert.Contains(t, requireProblem(t, g.get(datasetPath+resource+parameters), http.StatusNotFound, "range_gap"), gap)
		}
	}
}

func TestInvalidRequestsGetProblems(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	for _, test := range []struct {
		target       string
		status       int
		code, detail string
	}{
		{"/v2/datasets", 404, "unknown_route", `"/v2/datasets"`},
		{"/v1/datasets/other/rows", 404, "unknown_dataset", `"other"`},
		{datasetPath + "/rows?from=x", 400, "invalid_parameter", `from "x"`},
		{datasetPath + "/rows?to=9223372036854775808", 400, "invalid_parameter", "64-bit"},
		{datasetPath + "/rows?from=5&to=2", 400, "invalid_parameter", "from 5 is above to 2"},
		{datasetPath + "/rows?form=5", 400, "invalid_parameter", `unknown parameter "form"`},
		{datasetPath + "/rows?from=1&from=2", 400, "invalid_parameter", "expected one"},
		{datasetPath + "/rows?from=1;to=2", 400, "invalid_parameter", "semicolon"},
		{datasetPath + "/rows?allow_gaps=maybe", 400, "invalid_parameter", `"maybe"`},
		{datasetPath + "/rows?min_snapshot=-1", 400, "invalid_parameter", `"-1"`},
		{datasetPath + "/chunks?limit=0", 400, "invalid_parameter", `limit "0"`},
		{datasetPath + "/chunks?cursor=", 400, "invalid_cursor", `""`},
		{datasetPath + "/chunks?cursor=abc", 400, "invalid_cursor", `"abc"`},
		{datasetPath + "/snapshots/2/versions/99", 404, "unknown_version", "99"},
		{datasetPath + "/query", 405, "method_not_allowed", "POST"},
	} {
		assert.Contains(t, requireProblem(t, g.get(test.target), test.status, test.code), test.detail)
	}
	response, err := io.ReadAll(g.sendRaw("GET " + datasetPath + "/rows HTTP/1.0\r\n\r\n"))
	require.NoError(t, err)
	assert.Contains(t, string(response), `"code":"http_version_not_supported"`)
}

func TestCursorKeepsItsSnapshotOnAnotherGateway(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	listed := cluster.PutChunks(buildBounds(7, 10)...)
	page := startGateway(t, cluster).listChunks("from=5&to=65&limit=3")
	firstCursor := page.NextCursor
	assert.Equal(t, []string{"worker-1", "worker-2", "worker-3"}, page.Chunks[0].Replicas)

	cluster.PutChunks(20, 45, 50)
	other := startGateway(t, cluster)
	var versions []uint64
	for ; ; page = other.listChunks("limit=3&cursor=" + page.NextCursor) {
		assert.Equal(t, listed, page.Snapshot)
		for _, chunk := range page.Chunks {
			versions = append(versions, chunk.Version)
			requireBody(t, other.get(chunk.URL), http.StatusOK, fakecluster.FormatRows(chunk.Version, chunk.Start, chunk.End))
		}
		if page.NextCursor == "" {
			break
		}
	}
	assert.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, versions)
	requireProblem(t, other.get("/v1/datasets/other/chunks?cursor="+firstCursor), http.StatusBadRequest, "invalid_cursor")

	cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{4}})
	requireProblem(t, other.waitUntilCurrent().get(datasetPath+"/chunks?cursor="+firstCursor), http.StatusGone, "cursor_expired")
}

func TestVersionURL(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	url, content := g.listChunks("").Chunks[0].URL, fakecluster.FormatRows(1, 0, 10)
	cluster.PutChunks(0, 10)
	g.waitUntilCurrent()

	head := g.send(http.MethodHead, url, nil)
	requireBody(t, head, http.StatusOK, nil)
	assert.Equal(t, "640", head.header.Get("Content-Length"))
	assert.Equal(t, "bytes", head.header.Get("Accept-Ranges"))
	for _, ranges := range []string{"bytes=5-9", "bytes=640-"} {
		rangedHead := g.send(http.MethodHead, url, nil, "Range", ranges)
		requireBody(t, rangedHead, http.StatusOK, nil)
		assert.Equal(t, "640", rangedHead.header.Get("Content-Length"))
		assert.Empty(t, rangedHead.header.Get("Content-Range"))
	}
	etag := head.header.Get("ETag")
	assert.NotEqual(t, etag, g.get(g.listChunks("").Chunks[0].URL).header.Get("ETag"))

	for ranges, expected := range map[string][2]int{"bytes=5-9": {5, 10}, "bytes=600-": {600, 640}, "bytes=-8": {632, 640}, "bytes=630-9999": {630, 640}} {
		part := g.get(url, "Range", ranges, "If-Range", etag)
		requireBody(t, part, http.StatusPartialContent, content[expected[0]:expected[1]])
		assert.Equal(t, fmt.Sprintf("bytes %d-%d/640", expected[0], expected[1]-1), part.header.Get("Content-Range"))
	}
	requireBody(t, g.get(url, "Range", "bytes=0-1,5-6"), http.StatusOK, content)
	requireBody(t, g.get(url, "Range", "bytes=5-9", "If-Range", `"other"`), http.StatusOK, content)
	requireBody(t, g.get(url, "If-None-Match", etag), http.StatusNotModified, nil)
	requireProblem(t, g.get(url, "If-Match", `"other"`), http.StatusPreconditionFailed, "precondition_failed")
	for _, ranges := range []string{"bytes=640-", "bytes=-0", "bytes=x"} {
		refusal := g.get(url, "Range", ranges)
		requireProblem(t, refusal, http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable")
		assert.Equal(t, "bytes */640", refusal.header.Get("Content-Range"))
	}

	cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{1}})
	requireProblem(t, g.waitUntilCurrent().get(url), http.StatusGone, "version_expired")
}

// The ID of a pending version is already issued, so without waiting it would look expired.
func TestGatewayBehindWaitsForVersion(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"cycle": "30s"})
	number := cluster.Publish(&pb.SnapshotDelta{LastVersion: 1}) + 1
	g := startGateway(t, cluster)
	answers := make(chan answer)
	go func() { answers <- g.get(fmt.Sprintf("%s/snapshots/%d/versions/1", datasetPath, number)) }()
	g.waitUntil(func() bool { return g.hasMetric("queries_in_flight 1") })
	var builder proof.Builder
	_, _ = builder.Write(fakecluster.FormatRows(1, 0, 1))
	root, _ := builder.Finish()
	cluster.Publish(&pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{
		{Version: 1, Dataset: fakecluster.Dataset, End: 1, Size: fakecluster.RowSize, Replicas: []uint32{2}, VisibleFrom: number, Root: root[:]},
	}})
	requireBody(t, <-answers, http.StatusOK, fakecluster.FormatRows(1, 0, 1))
}

func TestEngineQuery(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10, 20, 30)
	g := launchGateway(t, cluster, gateway.Config{MaxQueryBodySize: 16}).waitUntilCurrent()
	post := func(body io.Reader) answer {
		return g.send(http.MethodPost, datasetPath+"/query?from=5&to=25&require_agreement=false", body, "Accept", "text/csv")
	}
	postWithFault := func(fault fakecluster.Fault) answer {
		cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fault })
		return post(strings.NewReader("count"))
	}
	cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if worker != cluster.Workers[2] {
			fault.Status = http.StatusNotImplemented
		}
		return fault
	})
	result := post(strings.NewReader("count"))
	requireBody(t, result, http.StatusOK, []byte("1 5 10 count\n2 10 20 count\n3 20 25 count\n"))
	assert.Equal(t, "text/csv", result.header.Get("Content-Type"))

	requireProblem(t, postWithFault(fakecluster.Fault{Status: http.StatusNotImplemented}), http.StatusNotImplemented, "no_engine")
	requireProblem(t, postWithFault(fakecluster.Fault{Status: http.StatusBadGateway}), http.StatusBadGateway, "engine_failed")
	assert.Contains(t, requireProblem(t, postWithFault(fakecluster.Fault{Status: http.StatusBadRequest}), http.StatusBadRequest, "query_rejected"), "injected fault")
	broken := postWithFault(fakecluster.Fault{BreakAfter: 3})
	assert.ErrorIs(t, broken.err, io.ErrUnexpectedEOF)
	assert.Equal(t, "1 5", string(broken.body), "an engine's answer must not be resumed or repeated")

	oversized := strings.Repeat("x", 17)
	requireProblem(t, post(strings.NewReader(oversized)), http.StatusRequestEntityTooLarge, "body_too_large")
	requireProblem(t, post(io.MultiReader(strings.NewReader(oversized))), http.StatusRequestEntityTooLarge, "body_too_large")
}

func TestAnswersNameTheirWorkerAndWhetherTheyAreProven(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10, 20)
	g := startGateway(t, cluster)
	for _, actual := range []answer{g.getRows(2, 4), g.getRows(0, 20), g.get(g.listChunks("").Chunks[0].URL)} {
		assert.Equal(t, "true", actual.header.Get("Chunksched-Proven"))
		assert.Regexp(t, `^worker-[123]$`, actual.header.Get("Chunksched-Worker"))
	}
	assert.Equal(t, "false", g.send(http.MethodPost, datasetPath+"/query", nil).header.Get("Chunksched-Proven"))
}

func TestEngineQueryRequiresAgreementByDefault(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	postWithForgers := func(forgers ...*fakecluster.Worker) answer {
		cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
			if slices.Contains(forgers, worker) {
				fault.Alter = func([]byte) []byte { return []byte(worker.Name) }
			}
			return fault
		})
		return g.send(http.MethodPost, datasetPath+"/query", strings.NewReader("count"))
	}
	for range 10 {
		requireBody(t, postWithForgers(cluster.Workers[0]), http.StatusOK, []byte("1 0 10 count\n"))
	}
	requireProblem(t, postWithForgers(cluster.Workers[:2]...), http.StatusBadGateway, "no_agreement")
}
