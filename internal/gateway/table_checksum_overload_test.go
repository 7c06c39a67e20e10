package gateway_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

func TestChecksumOfALargeZipTableOutlastsALongOverload(t *testing.T) {
	t.Parallel()
	// overloadDuration exceeds the timeout of one call of FetchChecksum.
	const overloadDuration = 5500 * time.Millisecond
	cluster := fakecluster.New(t, nil)
	cluster.PutTables(0, 1, map[string]string{"logs.jsonl": strings.Repeat(`{"key":0,"amount":100}`+"\n", 100_000)})
	g := startGateway(t, cluster)
	url := g.listChunks("table=logs").Chunks[0].URL
	getFirstRequestTime := sync.OnceValue(time.Now)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if time.Since(getFirstRequestTime()) < overloadDuration {
			return fakecluster.Fault{Status: workerapi.StatusOverloaded}
		}
		return fakecluster.Fault{}
	})
	response := g.get(url, "Range", "bytes=0-99")
	assert.Equal(t, http.StatusPartialContent, response.status, string(response.body))
}
