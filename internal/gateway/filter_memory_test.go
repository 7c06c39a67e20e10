package gateway_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestParsedFiltersOfConcurrentQueriesAreLimited(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutChunks(0, 10)
	g, path := startGateway(t, cluster), datasetPath+"/rows?where=key:0"+strings.Repeat(",0", 15000)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Delay: 3 * time.Second} })
	var requests sync.WaitGroup
	var isRefused atomic.Bool
	deadline := time.Now().Add(waitTimeout)
	for range 80 {
		requests.Go(func() {
			for !isRefused.Load() && time.Now().Before(deadline) {
				if result := g.get(path); result.status == http.StatusTooManyRequests && strings.Contains(string(result.body), "for buffers") {
					isRefused.Store(true)
				}
			}
		})
	}
	requests.Wait()
	assert.True(t, isRefused.Load(), "no request was refused for its memory")
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{} })
	g.waitUntil(func() bool { return g.get(path).status == http.StatusOK })
	requireBody(t, g.get(path), http.StatusOK, cluster.FormatAnswer(0, 1))
}
