package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// retireOnlyWorkingReplica unlists worker 1 for version 1, and makes the other workers refuse it.
func retireOnlyWorkingReplica(cluster *fakecluster.Cluster) {
	chunk := cluster.Snapshot().Version(1)
	cluster.Publish(&pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{{
		Version: 1, Dataset: fakecluster.Dataset, Start: chunk.Start, End: chunk.End, Size: chunk.Size,
		Replicas: []uint32{2, 3}, VisibleFrom: chunk.VisibleFrom, Sha256: chunk.SHA256[:], Root: chunk.Root[:], Format: chunk.Format,
	}}})
	cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) (fault fakecluster.Fault) {
		if worker != cluster.Workers[0] {
			fault.Status = workerapi.StatusNotHeld
		}
		return fault
	})
}

func requireRowsOfSnapshot(t *testing.T, g *testGateway, number uint64) {
	actual := g.waitUntilCurrent().get(fmt.Sprint(datasetPath, "/rows?snapshot=", number))
	require.Equal(t, http.StatusOK, actual.status, "the retired replica was not tried: %s", actual.body)
	requireBody(t, actual, http.StatusOK, fakecluster.FormatRows(1, 0, 10))
}

func TestExactSnapshotReadsFromItsRetiredReplica(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	number := cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	retireOnlyWorkingReplica(cluster)
	requireRowsOfSnapshot(t, g, number)
}

func TestNewGatewayReadsAnExactSnapshotFromItsRetiredReplica(t *testing.T) {
	cluster := fakecluster.New(t, nil)
	number := cluster.PutChunks(0, 10)
	retireOnlyWorkingReplica(cluster)
	requireRowsOfSnapshot(t, startGateway(t, cluster), number)
}
