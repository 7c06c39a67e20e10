package router_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

var cachingConfig = router.Config{CacheSize: router.DefaultCacheSize}

func TestForgedBlockIsNeverCached(t *testing.T) {
	for name, fault := range listForgeries() {
		t.Run(name, func(t *testing.T) {
			r := startRouter(t, nil, cachingConfig)
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fault })
			for _, asRows := range []bool{true, fault.Alter == nil} {
				answer, err := r.readAnswer(asRows)
				require.ErrorContains(t, err, "invalid proof")
				assert.True(t, bytes.HasPrefix(expectedRows, answer))
			}
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault { return fakecluster.Fault{} })
			for range 2 {
				r.requireCorrectAnswer(true)
				r.requireCorrectAnswer(false)
			}
			assert.EqualValues(t, 2, r.getCounter("cache_reads_total", "hit"))
		})
	}
}

func TestSharedFetchResumesOnOtherReplicas(t *testing.T) {
	for _, asRows := range []bool{true, false} {
		t.Run(fmt.Sprint("rows=", asRows), func(t *testing.T) {
			r := startRouter(t, nil, cachingConfig)
			r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
				return fakecluster.Fault{BreakAfter: 40000}
			})
			var readers sync.WaitGroup
			for range 8 {
				readers.Go(func() {
					answer, err := r.readAnswer(asRows)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(expectedRows, answer))
				})
			}
			readers.Wait()
			assert.Positive(t, r.getCounter("read_resumes_total", ""))
		})
	}
}

func TestCancelledReaderLeavesItsMissToOthers(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "1m", "repair_delay": "10m"}, cachingConfig)
	release := make(chan struct{})
	r.cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		<-release
		return fakecluster.Fault{}
	})
	waitForReads := func(result string, count float64) {
		hasCount := func() bool { return r.getCounter("cache_reads_total", result) == count }
		assert.Eventually(t, hasCount, waitTimeout, pollInterval)
	}
	query, chunk := r.pinNewest()
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := make(chan error)
	go func() {
		_, err := query.OpenRows(ctx, chunk, firstKey, endKey)
		cancelled <- err
	}()
	waitForReads("miss", 1)
	var readers sync.WaitGroup
	for range 20 {
		readers.Go(func() {
			answer, err := r.readAnswer(true)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expectedRows, answer))
		})
	}
	waitForReads("merged", 20)
	cancel()
	assert.ErrorIs(t, <-cancelled, context.Canceled)
	close(release)
	readers.Wait()
	assert.EqualValues(t, 1, r.getCounter("read_attempts_total", "first"))
}

func TestHitsAreReportedApartFromReadsAndProbesBypassThem(t *testing.T) {
	r := startRouter(t, map[string]string{"heartbeat_interval": "100ms"}, cachingConfig)
	// A read of a part also counts for its chunk, and a hit must not.
	r.cluster.DeleteChunks(0, 5000)
	r.cluster.PutChunkInParts(0, 2000, 5000)
	require.NoError(t, r.readRows(r.pinNewest()))
	hasOnlyHits := func(report *pb.GatewayReport) bool {
		hasReads := func(reads *pb.VersionReads) bool { return reads.HitCount == 0 || reads.ReadCount > 0 }
		return len(report.GetHotVersions()) > 0 && !slices.ContainsFunc(report.GetHotVersions(), hasReads)
	}
	for deadline := time.Now().Add(waitTimeout); !hasOnlyHits(r.cluster.LastReport.Load()); {
		require.True(t, time.Now().Before(deadline), "no report has only hits")
		require.NoError(t, r.readRows(r.pinNewest()))
		time.Sleep(pollInterval)
	}
	assert.EqualValues(t, 1, r.getCounter("read_attempts_total", "first"))
	query, chunk := r.pinNewest()
	query.BypassCache()
	require.NoError(t, query.RunWithRestart(t.Context(), func(query *router.Query) error { return r.readRows(query, chunk) }))
	assert.EqualValues(t, 2, r.getCounter("read_attempts_total", "first"))
}

func TestPartsBlocksAreNotThoseOfTheirChunk(t *testing.T) {
	r := startRouter(t, nil, cachingConfig)
	r.cluster.DeleteChunks(0, 5000)
	version := r.cluster.PutChunkInParts(0, 2000, 5000)
	expected := r.cluster.FormatAnswer(firstKey, endKey)
	requireAnswer := func(expectedHitCount float64) {
		answer, err := r.readAnswer(false)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, answer))
		require.Equal(t, expectedHitCount, r.getCounter("cache_reads_total", "hit"))
	}
	requireAnswer(0)
	requireAnswer(2)
	r.cluster.JoinParts(version)
	requireAnswer(2)
	requireAnswer(3)
}
