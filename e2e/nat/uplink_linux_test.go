package nat

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturatedDirectWorkerRefusesReads(t *testing.T) {
	runInHub(t, func(hub *host) { requireRefusalBySaturatedWorker(hub, false) })
}

func TestSaturatedRelayedWorkerRefusesReads(t *testing.T) {
	runInHub(t, func(hub *host) { requireRefusalBySaturatedWorker(hub, true) })
}

// requireRefusalBySaturatedWorker keeps over 3 s of the uplink in flight. The worker has no upload limit.
func requireRefusalBySaturatedWorker(hub *host, isRelayed bool) {
	const readerCount, maxReadCount = 60, 120
	c := startCluster(hub, "pause_rebalance=true")
	gateway := c.startGateway(hub, "relay", "--relay-listen :7403")
	machine, router := hub.addHome(linkModel{20 * time.Millisecond, 2e6}.createLink)
	flags := ""
	if !isRelayed {
		router.runScript("nft add rule ip nat inbound tcp dport 7401 dnat to %s", machine.address)
		flags = "--listen :7401 --advertise-address " + router.address
	}
	c.startWorker(machine, "home", flags)
	c.waitForWorkers(1)
	require.Equal(hub.t, isRelayed, len(c.listWorkers()[0].listRelays()) > 0)
	c.waitForGateways(gateway)
	c.createWorkload("events", 1, 1).checkAllChunks(gateway)

	var readers sync.WaitGroup
	var readCount atomic.Int64
	for range readerCount {
		readers.Go(func() {
			for readCount.Add(1) <= maxReadCount {
				// A refused read may fail.
				_ = gateway.fetch(fmt.Sprint("/v1/datasets/events/rows?from=0&to=", rowsPerChunk), io.Discard)
			}
		})
		// Reads that start together also end together, and the next ones then find no backlog.
		time.Sleep(50 * time.Millisecond)
	}
	readers.Wait()
	refusalCount := gateway.getMetric(`chunksched_gateway_read_outcomes_total{outcome="overloaded"}`)
	hub.t.Logf("%.0f refusals", refusalCount)
	require.Positive(hub.t, refusalCount, "the worker has refused no read")
}
