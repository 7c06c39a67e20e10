package router_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

func TestReportsListASlowWorkerAsServingButNotARefusingOne(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "200ms"}, router.Config{})
	// The delay exceeds a cancelled attempt's grace period, so worker 2 wins no read.
	r.setWorkerFaults(fakecluster.Fault{Status: http.StatusTooManyRequests}, fakecluster.Fault{Delay: time.Second})
	query, chunk := r.pinNewest()
	var serving []uint32
	for deadline := time.Now().Add(waitTimeout); !slices.Contains(serving, 2); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "no report lists worker 2")
		require.NoError(t, r.readRows(query, chunk))
		serving = r.cluster.LastReport.Load().GetServingWorkers().GetWorkers()
		require.NotContains(t, serving, uint32(1))
	}
}
