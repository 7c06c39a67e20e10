package gateway_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestLargeZipTableIsServedWhateverTheWorkersStateAsItsChecksum(t *testing.T) {
	rows := strings.Repeat(`{"key":0,"amount":100}`+"\n", 100_000)
	for name, test := range map[string]struct {
		// fault applies to the first faultCount reads, which ask for the checksum.
		fault      fakecluster.Fault
		faultCount int64
	}{
		"a release without checksums": {fakecluster.Fault{Status: http.StatusBadRequest}, 3},
		"a false checksum":            {fakecluster.Fault{Alter: func(data []byte) []byte { return make([]byte, len(data)) }}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.New(t, nil)
			cluster.PutTables(0, 1, map[string]string{"logs.jsonl": rows})
			g := startGateway(t, cluster)
			url := g.listChunks("table=logs").Chunks[0].URL
			var readCount atomic.Int64
			cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				if readCount.Add(1) <= test.faultCount {
					return test.fault
				}
				return fakecluster.Fault{}
			})
			requireBody(t, g.get(url, "Range", "bytes=0-99"), http.StatusPartialContent, []byte(rows[:100]))
			assert.Greater(t, readCount.Load(), test.faultCount+1, "the gateway has not read the table")
		})
	}
}

func TestRangeOfALargeZipTableNeedsNoDownloadOfTheTable(t *testing.T) {
	rows := strings.Repeat(`{"key":0,"amount":100}`+"\n", 100_000)
	cluster := fakecluster.New(t, nil)
	cluster.PutTables(0, 1, map[string]string{"logs.jsonl": rows})
	g := startGateway(t, cluster)
	url := g.listChunks("table=logs").Chunks[0].URL
	// No longer answer would deliver its first verified block.
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{BreakAfter: 8 << 10} })
	requireBody(t, g.get(url, "Range", "bytes=0-99"), http.StatusPartialContent, []byte(rows[:100]))
}
