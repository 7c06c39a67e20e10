package gateway_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// About 48 such filters fill one client's share of the buffers.
var longFilterPath = datasetPath + "/rows?where=key:0" + strings.Repeat(",0", 15000)

func TestLongFiltersWaitForMemoryUntilTheQueueTimeout(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{QueueTimeout: time.Minute}).waitUntilCurrent()
	resumeAt := time.Now().Add(3 * time.Second)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Delay: max(time.Until(resumeAt), 0)}
	})
	var requests sync.WaitGroup
	for range 80 {
		requests.Go(func() { assert.Equal(t, string(cluster.FormatAnswer(0, 1)), string(g.get(longFilterPath).body)) })
	}
	requests.Wait()
}

func TestParsedFiltersOfConcurrentQueriesAreLimited(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "5s"})
	cluster.PutChunks(0, 10)
	g, path := launchGateway(t, cluster, gateway.Config{QueueTimeout: time.Second}).waitUntilCurrent(), longFilterPath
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
