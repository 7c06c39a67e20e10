package gateway_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestPublishedZipTableWithAWrongChecksumIsRefused(t *testing.T) {
	testenv.ExpectFailure(t, "the damaged row was served")
	var file bytes.Buffer
	require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": `{"key":0,"amount":100}` + "\n"})))
	cluster := fakecluster.New(t, nil)
	cluster.PutObject(0, 1, format.Zip, bytes.Replace(file.Bytes(), []byte(":100}"), []byte(":900}"), 1))
	result := startGateway(t, cluster).get(datasetPath + "/rows?table=logs")
	require.NotContains(t, string(result.body), `"amount":900`, "the damaged row was served")
	requireProblem(t, result, http.StatusUnprocessableEntity, "unsupported_data")
}
