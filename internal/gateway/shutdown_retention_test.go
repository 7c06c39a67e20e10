package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestStoppedGatewayReportsNoReadableSnapshot(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	replacedAt := cluster.PutChunks(0, 10)
	// The subtest's cleanup stops the gateway.
	t.Run("running", func(t *testing.T) {
		startGateway(t, cluster).waitUntil(func() bool { return cluster.LastReport.Load().GetOldestReadable() == replacedAt-1 })
	})
	require.Zero(t, cluster.LastReport.Load().GetOldestReadable(), "the leader keeps the replaced copies for another retention")
}
