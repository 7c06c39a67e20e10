package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

const singleReplicaScans = `
duration: 10s
workers: [{count: 6, capacity: 100kB, download_budget: 1kB/s}]
datasets: [{name: events, chunks: 12, chunk_size: 1kB, replicas: 1}]
queries: {rate: 20/s, long_fraction: 1, long_chunks: 3, long_duration: 1s}
`

// interceptScan calls inject as a scan starts whose first two chunks are on different workers.
func (c *testCluster) interceptScan(inject func(scan *query, first *workerHost)) {
	c.isSatisfiable = true
	c.observeQuery = func(scan *query) {
		c.measureOutage(scan)
		if len(scan.chunks) > 1 && scan.chunks[0].Replicas[0] != scan.chunks[1].Replicas[0] {
			c.observeQuery = c.measureOutage
			inject(scan, scan.attempts[0].host)
		}
	}
}

func TestRequestToRestartedWorkerIsRepeatedAtOnce(t *testing.T) {
	c, hasBytes := startTestCluster(t, singleReplicaScans, Options{}), false
	c.interceptScan(func(scan *query, first *workerHost) {
		first.crash()
		first.start()
		c.runAfter(time.Second, func() { hasBytes = scan.hasBytes })
	})
	require.NoError(t, c.finish())
	assert.True(t, hasBytes)
}

func TestOutageDuringAReadDoesNotExcuseItsLateStart(t *testing.T) {
	c := startTestCluster(t, singleReplicaScans, Options{})
	c.isSatisfiable = true
	late := &query{
		s: c.simulation, snapshot: c.checker.newest, chunks: []*snapshot.Chunk{{}},
		readStartedAt: c.now, deadline: c.now, outageTime: time.Minute,
	}
	require.ErrorContains(t, c.checkFailedRead(late, c.workers[0], gatewaycore.ErrDeadline), "could have answered")
	late.priorOutageTime = late.outageTime
	assert.NoError(t, c.checkFailedRead(late, c.workers[0], gatewaycore.ErrDeadline))
}

func TestOnlyAnOutageExcusesALateScan(t *testing.T) {
	for name, isOutage := range map[string]bool{"outage": true, "unexplained delay": false} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, singleReplicaScans, Options{})
			c.interceptScan(func(scan *query, first *workerHost) {
				// The first read has already copied the deadline, so only the second misses it.
				first.process.pausedUntil = c.now + 600*time.Millisecond // A repair takes longer.
				scan.deadline = first.process.pausedUntil
				if isOutage {
					first.unreachableUntil = first.process.pausedUntil
				}
			})
			if err := c.finish(); isOutage {
				require.NoError(t, err)
				assert.Len(t, c.delayedQueries, 1)
			} else {
				assert.ErrorContains(t, err, "could have answered")
			}
		})
	}
}
