package router_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

func TestIdleRouterReportsOnlyTheWorkerThatFailsTestReads(t *testing.T) {
	for name, fault := range map[string]fakecluster.Fault{
		"claims overload": {Status: workerapi.StatusOverloaded},
		"lacks the copy":  {Status: workerapi.StatusNotHeld},
		"hangs":           {Delay: time.Hour},
		"stalls":          {BreakAfter: 100, Stall: true},
		"forges":          {Alter: bytes.ToUpper},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, map[string]string{"heartbeat_interval": "100ms", "repair_delay": "1s"}, router.Config{})
			r.setWorkerFaults(fault, fakecluster.Fault{Delay: 300 * time.Millisecond})
			r.cluster.RequestsTestReads.Store(true)
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				failures := r.cluster.LastReport.Load().GetFailedTestReads()
				require.Len(t, failures, 1)
				assert.EqualValues(t, 1, failures[0].Worker)
				assert.Positive(t, r.getCounter("test_reads_total", "passed"))
			}, waitTimeout, pollInterval)
		})
	}
}

func TestIdleRouterReportsOnlyTheWorkerThatFailsTestScans(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "100ms", "repair_delay": "1s"}, router.Config{})
	r.cluster.DeclareIndexes(&pb.TableIndexes{Table: "logs", Fields: []string{"address"}})
	r.cluster.PutObject(
		0,
		1<<40,
		format.Zip,
		r.cluster.PackIndexedTables(map[string]string{"logs.jsonl": `{"key":1,"address":"a"}`}),
	)
	r.setWorkerFaults(
		fakecluster.Fault{AlterScan: func(*pb.ScanRequest, func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer {
			return &pb.ScanAnswer{Outcome: pb.ScanOutcome_SCAN_OUTCOME_PAGES}
		}},
	)
	r.cluster.RequestsTestReads.Store(true)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		failures := r.cluster.LastReport.Load().GetFailedTestReads()
		require.Len(t, failures, 1)
		assert.EqualValues(t, 1, failures[0].Worker)
		assert.Positive(t, r.cluster.Workers[1].ScanRequestCount.Load())
	}, waitTimeout, pollInterval)
}

func TestLongRowPassesATestRead(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "100ms"}, router.Config{})
	r.cluster.PutLargeRow(1 << 20)
	r.pinNewest()
	r.cluster.RequestsTestReads.Store(true)
	require.Eventually(t, func() bool { return r.getCounter("test_reads_total", "") >= 10 }, waitTimeout, pollInterval)
	assert.Zero(t, r.getCounter("test_reads_total", "failed"))
}
