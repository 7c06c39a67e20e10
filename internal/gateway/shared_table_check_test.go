package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestConcurrentRangesShareOneCheckOfAZipTable(t *testing.T) {
	const requestCount = 24
	for amount, expectedStatus := range map[string]int{":100}": http.StatusPartialContent, ":900}": http.StatusUnprocessableEntity} {
		var file bytes.Buffer
		require.NoError(t, format.PackTables(&file, formattest.BuildDirectory(map[string]string{"logs.jsonl": strings.Repeat(`{"key":0,"amount":100}`+"\n", 1000)})))
		cluster := fakecluster.New(t, nil)
		cluster.PutObject(0, 1, format.Zip, bytes.Replace(file.Bytes(), []byte(":100}"), []byte(amount), 1))
		g := startGateway(t, cluster)
		url := g.listChunks("table=logs").Chunks[0].URL
		for _, worker := range cluster.Workers {
			worker.ReadCount.Store(0)
		}
		cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
			return fakecluster.Fault{Delay: 30 * time.Millisecond}
		})
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() { assert.Equal(t, expectedStatus, g.get(url, "Range", "bytes=0-99").status) })
		}
		requests.Wait()
		// No range of a damaged table is read, so all reads belong to its check.
		if expectedStatus == http.StatusUnprocessableEntity {
			var readCount int64
			for _, worker := range cluster.Workers {
				readCount += worker.ReadCount.Load()
			}
			assert.Less(t, readCount, int64(requestCount/2))
		}
	}
}
