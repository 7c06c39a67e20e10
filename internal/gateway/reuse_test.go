package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// Cancelled, hedged and broken reads share their pooled connections and buffers
// with other queries, and must leave no byte in them.
func TestCancelledQueriesDoNotAffectOthers(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkKeys = 6, 4000
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(buildBounds(chunkCount, chunkKeys)...)
	g := startGateway(t, cluster)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) (fault fakecluster.Fault) {
		switch rand.N(10) {
		case 0:
			fault.BreakAfter = 1 + rand.N(100_000)
		case 1:
			fault.Delay = rand.N(20 * time.Millisecond)
		}
		return fault
	})
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for index := range 40 {
				from := rand.Int64N(chunkCount * chunkKeys)
				to := min(from+1+rand.Int64N(1<<rand.N(15)), chunkCount*chunkKeys)
				expected := cluster.FormatAnswer(from, to)
				if index%2 == 0 {
					actual := g.getRows(from, to)
					assert.True(t, actual.err == nil && bytes.Equal(expected, actual.body), "keys [%d, %d): status %d, error %v", from, to, actual.status, actual.err)
					continue
				}
				body, err := g.getRowsWithTimeout(from, to, rand.N(5*time.Millisecond))
				assert.True(t, bytes.HasPrefix(expected, body) && (err != nil || len(body) == len(expected)), "keys [%d, %d): %d bytes, error %v", from, to, len(body), err)
			}
		})
	}
	clients.Wait()
}

func (g *testGateway) getRowsWithTimeout(from, to int64, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(g.t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s/rows?from=%d&to=%d", g.url, datasetPath, from, to), nil)
	if err != nil {
		return nil, err
	}
	response, err := g.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
