package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestQueryOfAVersionOutsideTheHistoryIsReported(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, unbufferedKeyCount)
	g := startGateway(t, cluster)
	versionURL := g.listChunks("").Chunks[0].URL
	replacedAt := cluster.PutChunks(0, unbufferedKeyCount)
	// A recovery ends the history, and retains the version.
	cluster.Publish(&pb.SnapshotDelta{HistoryStart: replacedAt + 1})
	g.waitUntilCurrent()
	response := startUnreadQuery(t, versionURL)
	expiredAt := cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{1}})
	require.Eventually(t, func() bool { return cluster.LastReport.Load().GetApplied() >= expiredAt }, time.Minute, 10*time.Millisecond)
	require.Equal(t, replacedAt-1, cluster.LastReport.Load().GetOldestReadable())
	require.NoError(t, response.Body.Close())
	g.waitUntil(func() bool { return cluster.LastReport.Load().GetOldestReadable() >= replacedAt })
}
