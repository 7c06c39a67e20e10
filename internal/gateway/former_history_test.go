package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestQueryOfAVersionOutsideTheHistoryIsReported(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	versionURL := g.listChunks("").Chunks[0].URL
	replacedAt := cluster.PutChunks(0, 10)
	// A recovery ends the history, and retains the version.
	cluster.Publish(&pb.SnapshotDelta{HistoryStart: replacedAt + 1})
	g.waitUntilCurrent()
	requireBody(t, g.get(versionURL), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	expiredAt := cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{1}})
	require.Eventually(t, func() bool { return cluster.LastReport.Load().GetApplied() >= expiredAt }, time.Minute, 10*time.Millisecond)
	require.Equal(t, replacedAt-1, cluster.LastReport.Load().GetOldestReadable())
}
