package router_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

// largeKeyCount gives 6.4 MB, which an unmeasured worker is expected to need 0.6 s for.
const largeKeyCount = 100_000

// startSpreading does not run the test in parallel, because the memory for segments belongs to the process.
func startSpreading(t *testing.T, keyCount int64) *testRouter {
	r := startRouterOf(t, fakecluster.New(t, withoutTimeouts), cachingConfig)
	r.cluster.PutChunks(0, keyCount)
	t.Cleanup(func() {
		assert.Eventually(t, func() bool { return router.GetReadAheadBytes() == 0 }, waitTimeout, pollInterval)
	})
	return r
}

func TestLargeReadUsesAllReplicasAtOnce(t *testing.T) {
	for _, asRows := range []bool{true, false} {
		r := startSpreading(t, largeKeyCount)
		var arrivals sync.WaitGroup
		arrivals.Add(len(r.cluster.Workers))
		r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
			if worker.ReadCount.Load() == 1 {
				arrivals.Done()
				arrivals.Wait()
			}
			return fakecluster.Fault{}
		})
		r.assertRows(asRows, 7, largeKeyCount-9)
		assert.EqualValues(t, 3, r.getCounter("read_attempts_total", ""))
	}
}

func TestSpreadReadIsCompleteAfterFaultsAndInSeveralRounds(t *testing.T) {
	for name, fault := range map[string]fakecluster.Fault{
		"break": {BreakAfter: 700_001}, "refusal": {Status: http.StatusTooManyRequests}, "omission": {DroppedLastRows: 1},
	} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 5 * largeKeyCount
			r := startSpreading(t, keyCount)
			r.cluster.SetFaults(func(worker *fakecluster.Worker, _ uint64) fakecluster.Fault {
				if worker == r.cluster.Workers[1] {
					return fault
				}
				return fakecluster.Fault{}
			})
			r.assertRows(true, 0, keyCount)
			assert.Positive(t, r.getCounter("read_attempts_total", "retry"))
		})
	}
}

func TestFailedSegmentFailsTheRead(t *testing.T) {
	r := startSpreading(t, largeKeyCount)
	var readCount atomic.Int64
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		if readCount.Add(1) > 2 {
			return fakecluster.Fault{Status: http.StatusNotFound}
		}
		return fakecluster.Fault{}
	})
	query, chunk := r.pinNewest()
	answer, err := readAll(query.OpenRows(t.Context(), chunk, 0, largeKeyCount))
	require.ErrorIs(t, err, router.ErrUnavailable)
	assert.True(t, bytes.HasPrefix(fakecluster.FormatRows(chunk.Version, 0, largeKeyCount), answer))
}

func TestAbandonedSpreadReadReleasesItsMemory(t *testing.T) {
	r := startSpreading(t, largeKeyCount)
	query, chunk := r.pinNewest()
	reader, err := query.OpenRows(t.Context(), chunk, 0, largeKeyCount)
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.CopyN(io.Discard, reader, 100)
	require.NoError(t, err)
	assert.Positive(t, router.GetReadAheadBytes())
}

func TestLargeHotReadsShareTheirSegments(t *testing.T) {
	routers, owners := connectSite(t, withoutTimeouts, 3)
	announceOwners(routers, owners...)
	routers[0].cluster.PutChunks(0, largeKeyCount)
	for _, r := range routers {
		r.assertRows(true, 0, largeKeyCount)
	}
	assert.EqualValues(t, 7, countWorkerReads(routers[0].cluster), "each of 7 segments is read once")
}

func TestRedirectedLargeReadGoesThroughOwners(t *testing.T) {
	cluster := fakecluster.New(t, withoutTimeouts)
	cluster.PutChunks(0, largeKeyCount)
	routers, owners := connectSiteOf(t, cluster, 2)
	announceOwners(routers, owners...)
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{Redirects: true} })
	routers[0].assertRows(true, 0, largeKeyCount)
	assert.EqualValues(t, 7, routers[0].getCounter("cache_owner_fetches_total", "succeeded"))
	assert.Zero(t, routers[0].CountEjectedWorkers())
}
