package gateway_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// Earlier releases have published all of these files.
func TestPublishedZipServesAllOfItsRowsOrNone(t *testing.T) {
	t.Parallel()
	packRow := func(row string) string {
		var file bytes.Buffer
		require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": row})))
		return file.String()
	}
	cluster := fakecluster.New(t, nil)
	cluster.PutObject(0, 2, format.Zip, []byte(packRow("{\"key\":0}\n")+packRow("{\"key\":1}\n")))
	cluster.PutObject(2, 3, format.Zip, []byte("#!/bin/sh\n"+packRow("{\"key\":2}\n")))
	cluster.PutObject(3, 4, format.Zip, []byte(packRow("{\"key\":3}\n")+string(make([]byte, 100))))
	g := startGateway(t, cluster)
	assert.Contains(t, requireProblem(t, g.get(datasetPath+"/rows?table=logs&to=2"), http.StatusUnprocessableEntity, "unsupported_data"), "concatenation")
	requireBody(t, g.get(datasetPath+"/rows?table=logs&from=2"), http.StatusOK, formatKeys(2, 4, 1))
}
