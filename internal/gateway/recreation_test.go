package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var formerKeyFields = []*pb.FormerKeyField{{Name: "key", Since: 1}}

func TestExactSnapshotOutlastsARecreation(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	deleted := cluster.DeleteChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", CreatedAt: deleted + 1, FormerKeyFields: formerKeyFields}}})
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	requireBody(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", old)), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	requireProblem(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", deleted)), http.StatusNotFound, "unknown_dataset")
}

func TestExactSnapshotOutlastsARecreationWithAnotherKeyField(t *testing.T) {
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	deleted := cluster.DeleteChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "version", CreatedAt: deleted + 1, FormerKeyFields: formerKeyFields}}})
	g := startGateway(t, cluster)
	actual := g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", old))
	require.Equal(t, string(fakecluster.FormatRows(1, 0, 10)), string(actual.body))
	for _, filter := range []string{"", "&where=version:1"} {
		requireBody(t, g.get(fmt.Sprint(datasetPath, "/rows?from=3&to=5&snapshot=", old, filter)), http.StatusOK, fakecluster.FormatRows(1, 3, 5))
	}
}
