package gateway_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// BenchmarkProxy measures the client, the gateway and the fake workers together.
func BenchmarkProxy(b *testing.B) {
	const chunkCount, chunkKeys = 8, 65536
	cluster := fakecluster.New(b, map[string]string{"heartbeat_interval": "2s"})
	cluster.PutChunks(buildBounds(chunkCount, chunkKeys)...)
	g := startGateway(b, cluster)
	for _, rowCount := range []int64{64, chunkKeys} {
		size := rowCount * fakecluster.RowSize
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			b.SetBytes(size)
			b.SetParallelism(8)
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					from := rand.N[int64](chunkCount) * chunkKeys
					response, err := g.client.Get(fmt.Sprintf("%s%s/rows?from=%d&to=%d", g.url, datasetPath, from, from+rowCount))
					if err != nil {
						b.Error(err)
						return
					}
					received, err := io.Copy(io.Discard, response.Body)
					response.Body.Close()
					if err != nil || received != size || response.StatusCode != http.StatusOK {
						b.Errorf("received %d bytes with status %d, expected %d: %v", received, response.StatusCode, size, err)
					}
				}
			})
		})
	}
}
