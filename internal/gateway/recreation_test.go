package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExactSnapshotOutlastsARecreation(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	deleted := cluster.DeleteChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", CreatedAt: deleted + 1, KeyFieldSince: 1}}})
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	requireBody(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", old)), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	requireProblem(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", deleted)), http.StatusNotFound, "unknown_dataset")
}

func TestExactSnapshotOutlastsARecreationWithAnotherKeyField(t *testing.T) {
	testenv.ExpectFailure(t, "unknown_dataset")
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	deleted := cluster.DeleteChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "version", CreatedAt: deleted + 1}}})
	actual := startGateway(t, cluster).get(fmt.Sprint(datasetPath, "/rows?snapshot=", old))
	require.Equal(t, string(fakecluster.FormatRows(1, 0, 10)), string(actual.body))
}
