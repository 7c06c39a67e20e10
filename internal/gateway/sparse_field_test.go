package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestFilterResumesAfterTheLastRowWithASparseField(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutTables(0, 10, map[string]string{"logs.jsonl": "{\"key\":1,\"old\":7}\n{\"key\":2}\n"})
	g := startGateway(t, cluster)
	query := client.Query{Dataset: fakecluster.Dataset, Table: "logs", To: 10, Fields: []string{"key", "old"}}
	whole, snapshot, err := g.newClient().ReadRows(t.Context(), query)
	require.NoError(t, err)
	query.From, query.Snapshot, query.AllowUnknownFields = 2, snapshot, true
	rest, _, err := g.newClient().ReadRows(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, string(whole), "{\"key\":1,\"old\":7}\n"+string(rest))
	requireProblem(t, g.get(datasetPath+"/rows?table=logs&from=2&fields=key,old"), http.StatusBadRequest, "unknown_field")
}
