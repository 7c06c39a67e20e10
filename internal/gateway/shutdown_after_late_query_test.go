package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestStoppedGatewayReleasesTheExpiredSnapshotOfItsLastQuery(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "1h"})
	cluster.PutChunks(0, unbufferedKeyCount)
	number, replacedAt := cluster.Snapshot().Number(), cluster.PutChunks(0, unbufferedKeyCount)
	// The subtest's cleanup stops the gateway.
	t.Run("running", func(t *testing.T) {
		g := startGateway(t, cluster)
		running := startUnreadQuery(t, fmt.Sprintf("%s%s/rows?snapshot=%d", g.url, datasetPath, number))
		defer running.Body.Close()
		expiredAt := cluster.Publish(&pb.SnapshotDelta{HistoryStart: replacedAt, ExpiredVersions: []uint64{1}})
		g.waitUntil(func() bool { return cluster.LastReport.Load().GetApplied() >= expiredAt })
		require.Equal(t, number, cluster.LastReport.Load().GetOldestReadable())
	})
	require.NotEqual(t, number, cluster.LastReport.Load().GetOldestReadable(), "the leader keeps the expired copies for another retention")
}
