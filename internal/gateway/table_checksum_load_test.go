package gateway_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// readRangeAfterRefusals requests 100 bytes of a large table. The workers answer the first
// refusalCount requests with status. It reports whether the gateway has needed more than that range.
func readRangeAfterRefusals(t *testing.T, status int, refusalCount int64) (hasReadTable bool) {
	rows := strings.Repeat(`{"key":0,"amount":100}`+"\n", 100_000)
	cluster := fakecluster.New(t, nil)
	cluster.PutTables(0, 1, map[string]string{"logs.jsonl": rows})
	g := startGateway(t, cluster)
	url := g.listChunks("table=logs").Chunks[0].URL
	var readCount atomic.Int64
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if readCount.Add(1) <= refusalCount {
			return fakecluster.Fault{Status: status}
		}
		// No longer answer would deliver its first verified block.
		return fakecluster.Fault{BreakAfter: 8 << 10}
	})
	response := g.get(url, "Range", "bytes=0-99")
	return response.status != http.StatusPartialContent || string(response.body) != rows[:100]
}

func TestOverloadedWorkersCauseNoDownloadOfALargeZipTable(t *testing.T) {
	assert.False(t, readRangeAfterRefusals(t, workerapi.StatusOverloaded, 3), "the range needs the whole table")
}
