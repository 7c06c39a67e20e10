package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// requireDamagedTableIsRefused publishes rowCount rows, of which the first differs from the table's checksum.
func requireDamagedTableIsRefused(t *testing.T, rowCount int) {
	var file bytes.Buffer
	rows := strings.Repeat(`{"key":0,"amount":100}`+"\n", rowCount)
	require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": rows, "traces.jsonl": rows})))
	cluster := fakecluster.New(t, nil)
	cluster.PutObject(0, 1, format.Zip, bytes.Replace(file.Bytes(), []byte(":100}"), []byte(":900}"), 1))
	g := startGateway(t, cluster)
	requireBody(t, g.get(datasetPath+"/rows?table=traces"), http.StatusOK, []byte(rows))
	for _, path := range []string{datasetPath + "/rows?table=logs", g.listChunks("table=logs").Chunks[0].URL} {
		result := g.get(path)
		require.False(t, bytes.Contains(result.body, []byte(`"amount":900`)), "the damaged row was served")
		requireProblem(t, result, http.StatusUnprocessableEntity, "unsupported_data")
	}
}

func TestPublishedZipTableWithAWrongChecksumIsRefused(t *testing.T) {
	requireDamagedTableIsRefused(t, 1)
}

func TestLargePublishedZipTableWithAWrongChecksumIsRefused(t *testing.T) {
	requireDamagedTableIsRefused(t, 50_000)
}
