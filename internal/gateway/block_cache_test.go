package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/router"
)

var cachingConfig = gateway.Config{CacheSize: router.DefaultCacheSize}

func (g *testGateway) requireCacheReads(missCount, hitCount int) {
	g.t.Helper()
	assert.True(g.t, g.hasMetric(fmt.Sprint(`cache_reads_total{result="miss"} `, missCount)), "expected %d misses", missCount)
	assert.True(g.t, g.hasMetric(fmt.Sprint(`cache_reads_total{result="hit"} `, hitCount)), "expected %d hits", hitCount)
}

func TestHitsFollowCorrectionRevertAndDeletion(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 100)
	g := launchGateway(t, cluster, cachingConfig).waitUntilCurrent()
	requireRows := func(rowVersion uint64) {
		g.waitUntilCurrent()
		requireBody(t, g.getRows(0, 100), http.StatusOK, fakecluster.FormatRows(rowVersion, 0, 100))
		requireBody(t, g.getRows(10, 20), http.StatusOK, fakecluster.FormatRows(rowVersion, 10, 20))
	}
	requireRows(1)
	g.requireCacheReads(1, 1)
	cluster.PutChunks(0, 100)
	requireRows(2)
	g.requireCacheReads(2, 2)
	// A revert has the first root under a new version.
	cluster.PutRowsOf(1, 0, 100)
	requireRows(1)
	g.requireCacheReads(2, 4)
	cluster.DeleteChunks(0, 100)
	requireProblem(t, g.waitUntilCurrent().getRows(10, 20), http.StatusNotFound, "range_gap")
	g.requireCacheReads(2, 4)
}

func TestHitsNeedTheLease(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "1s"})
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, cachingConfig).waitUntilCurrent()
	paths := []string{datasetPath + "/rows?from=0&to=10&", datasetPath + "/snapshots/2/versions/1?"}
	for _, path := range paths {
		requireBody(t, g.get(path+"allow_stale=true"), http.StatusOK, cluster.FormatAnswer(0, 10))
	}
	cluster.Silent.Store(true)
	g.waitUntil(g.isUnready)
	for _, path := range paths {
		requireProblem(t, g.get(path), http.StatusServiceUnavailable, "stale_snapshot")
		assert.Equal(t, "true", g.get(path+"allow_stale=true").header.Get("Chunksched-Stale"))
	}
	g.requireCacheReads(2, 2)
}

func TestNoCacheRequestReachesWorkers(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, cachingConfig).waitUntilCurrent()
	requireBody(t, g.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
	cluster.SetFaults(func(*fakecluster.Worker, uint64) fakecluster.Fault {
		return fakecluster.Fault{Status: http.StatusNotFound}
	})
	requireBody(t, g.getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
	refusal := g.get(datasetPath+"/rows", "Cache-Control", "max-age=0, No-Cache")
	requireProblem(t, refusal, http.StatusServiceUnavailable, "chunk_unavailable")
}

func TestShortPathOfHitsGivesTheSameAnswer(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 1000, 2000)
	config := cachingConfig
	config.CORSOrigin = "*"
	g := launchGateway(t, cluster, config).waitUntilCurrent()
	require.Equal(t, http.StatusOK, g.getRows(0, 2000).status)
	for _, keys := range [][2]string{
		{"0", "1000"}, {"7", "8"}, {"990", "1010"}, {"5", "5"}, {"9", "5"}, {"-1", "5"}, {"1990", "2001"}, {"+1", "5"},
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			// Only the first order of the parameters takes the short path.
			short := g.send(method, datasetPath+"/rows?from="+keys[0]+"&to="+keys[1], nil)
			general := g.send(method, datasetPath+"/rows?to="+keys[1]+"&from="+keys[0], nil)
			short.header.Del("Date")
			general.header.Del("Date")
			assert.Equal(t, general, short, "%s %v", method, keys)
		}
	}
}
