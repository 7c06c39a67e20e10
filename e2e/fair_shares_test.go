package e2e

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

func TestNeitherOverloadNorAnEmptiedDiskQuarantinesAWorker(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "2", "--set", "heartbeat_interval=300ms", "--set", "repair_delay=2s")
	w.runCommand("dataset create events")
	w.putRows(10, 1)
	workers, gateways := dev.listNodes("worker"), dev.listNodes("gateway")
	for index := range workers {
		killNode(t, workers[index])
		w.startNode(&workers[index], "--query-capacity", "5/s")
		waitUntilNodeIsReady(t, workers[index])
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var clients sync.WaitGroup
	defer clients.Wait()
	// The first gateway sends 16 times the load of the second.
	for index := range 17 {
		clients.Go(func() {
			for ctx.Err() == nil {
				if rows, _, err := fetchRows(gateways[index/16], 10); err == nil {
					assert.Equal(t, buildRows(0, 10, 1), rows)
				}
			}
		})
	}
	paths := workerfiles.ListPaths(workers[0].DataDirectory, "chunks")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, scheduler := range dev.listNodes("scheduler") {
			require.Zero(t, sumMetric(t, scheduler, "quarantined_workers"))
		}
	}
	for _, gateway := range gateways {
		assert.Positive(t, sumMetric(t, gateway, `gateway_test_reads_total`))
	}
	assert.Positive(t, sumMetric(t, gateways[0], `gateway_read_outcomes_total{outcome="overloaded"}`))
}
