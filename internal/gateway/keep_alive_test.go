package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// startGatewayWithASlowLastChunk returns the rows of a dataset whose answer is silent for over 6 s before its last chunk.
func startGatewayWithASlowLastChunk(t *testing.T) (g *testGateway, rows []byte) {
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 70000)
	content := []byte(encodeRevision(t, 70000, 70500, 2))
	cluster.PutObject(70000, 70500, format.Parquet, content)
	g = startGateway(t, cluster)
	complete := startGateway(t, cluster).getRows(0, 70500)
	require.NoError(t, complete.err)
	require.Equal(t, 70500, bytes.Count(complete.body, []byte("\n")))
	slowVersion := g.listChunks("").Chunks[1].Version
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) fakecluster.Fault {
		if version != slowVersion {
			return fakecluster.Fault{}
		}
		return fakecluster.Fault{TrickleInterval: 100 * time.Millisecond, TrickleSize: len(content) / 70}
	})
	return g, complete.body
}

func TestClientOutlastsASilenceBetweenRows(t *testing.T) {
	t.Parallel()
	g, expected := startGatewayWithASlowLastChunk(t)
	reader, err := client.New(client.Config{Gateways: []string{g.url}, AttemptTimeout: 400 * time.Millisecond})
	require.NoError(t, err)
	defer reader.Close()
	answer, err := reader.QueryRows(t.Context(), client.Query{Dataset: fakecluster.Dataset})
	require.NoError(t, err)
	defer answer.Close()
	rows, err := io.ReadAll(answer)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, rows))
}

func TestSilentAnswerHasKeepAliveMarkersOnlyOnRequest(t *testing.T) {
	t.Parallel()
	const keepAliveMarker, endMarker = "\x1e{\"status\":102}", "\x1e{\"status\":200}"
	for name, testCase := range map[string]struct {
		headers                  []string
		hasMarkers, isCompressed bool
		suffix                   string
	}{
		"requested":     {headers: []string{"Chunksched-Keep-Alive", "0", "Chunksched-End-Marker", "true"}, hasMarkers: true, suffix: endMarker},
		"compressed":    {headers: []string{"Chunksched-Keep-Alive", "100", "Chunksched-End-Marker", "true", "Accept-Encoding", "zstd"}, hasMarkers: true, isCompressed: true, suffix: endMarker},
		"not requested": {headers: []string{"Chunksched-End-Marker", "true"}, suffix: endMarker},
		"no end marker": {headers: []string{"Chunksched-Keep-Alive", "100"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, rows := startGatewayWithASlowLastChunk(t)
			actual := g.get(datasetPath+"/rows", testCase.headers...)
			if testCase.isCompressed {
				decoder, err := zstd.NewReader(nil)
				require.NoError(t, err)
				defer decoder.Close()
				actual.body, err = decoder.DecodeAll(actual.body, nil)
				require.NoError(t, err)
			}
			assert.Equal(t, testCase.hasMarkers, bytes.Contains(actual.body, []byte(keepAliveMarker)))
			assert.True(t, bytes.HasSuffix(actual.body, []byte(testCase.suffix)))
			actual.body = bytes.ReplaceAll(actual.body, []byte(keepAliveMarker), nil)
			requireBody(t, actual, http.StatusOK, append(rows, testCase.suffix...))
			requireProblem(t, g.get(datasetPath+"/rows", "Chunksched-Keep-Alive", "soon"), http.StatusBadRequest, "invalid_parameter")
		})
	}
}
