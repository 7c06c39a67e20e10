package router_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

func TestWarmRouterNeedsNoHandshakeForShortOrLongReads(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"})
	r := launchRouter(t, cluster, router.Config{})
	expectedCount := float64(2 * len(cluster.Workers))
	isWarm := func() bool {
		return r.CheckReady() == nil && r.getCounter("worker_handshakes_total", "") == expectedCount
	}
	require.Eventually(t, isWarm, waitTimeout, pollInterval)
	for range 5 {
		require.NoError(t, r.readRows(r.pinNewest()))
		r.requireCorrectAnswer(true)
	}
	assert.Equal(t, expectedCount, r.getCounter("worker_handshakes_total", ""))
}
