package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestQueryThatItsClientAbandonsIsCounted(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Delay: time.Hour} })
	connection := g.sendRaw("GET " + datasetPath + "/rows HTTP/1.1\r\nHost: gateway\r\n\r\n")
	g.waitUntil(func() bool { return g.hasMetric("queries_in_flight 1") })
	require.NoError(t, connection.Close())
	g.waitUntil(func() bool { return g.hasMetric("abandoned_requests_total 1") })
}
