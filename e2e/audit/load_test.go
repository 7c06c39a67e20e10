package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

// The parameters of a cluster under open-loop load. Its capacity does not bind.
const (
	loadWorkerCount, loadCapacityBytes = 12, 200_000_000
	loadMaxQuery                       = 10 * time.Second
	chunkCount                         = datasetKeys / slotKeys
)

// loadMemoryLimit is the size at which the test's own process collects garbage under load.
const loadMemoryLimit = 2 << 30

// startLoadCluster returns a cluster with engines and one chunk in each slot.
func startLoadCluster(t *testing.T) *cluster {
	c := startCluster(t, fmt.Sprintf("--workers %d --capacity %dB --set max_query_duration=%s", loadWorkerCount, loadCapacityBytes, loadMaxQuery))
	c.history.MaxQuery, c.history.CapacityBytes = loadMaxQuery, loadCapacityBytes
	engine := httptest.NewServer(http.HandlerFunc(serveEngineQuery))
	t.Cleanup(engine.Close)
	for _, worker := range c.workers {
		worker.Command = append(worker.Command, "--engine-url", engine.URL)
	}
	c.injectFault(faultKill, 0, c.workers...)
	if *gatewayCPUs != "" {
		for _, gateway := range c.gateways {
			gateway.Command = append([]string{"taskset", "-c", *gatewayCPUs}, gateway.Command...)
		}
		c.injectFault(faultKill, 0, c.gateways...)
	}
	c.runCommand("dataset create events --replicas %d", replicaFloor)
	for from := int64(0); from < datasetKeys; from += slotKeys {
		c.submitChange(c.prepareSlot(from), time.Second)
	}
	c.resolveChanges()
	c.correctSlot(c.ctx, 0)
	return c
}

func (c *cluster) prepareSlot(from int64) publication {
	return c.prepareChange(&submission{From: from, To: from + slotKeys}, from+slotKeys)
}

func (c *cluster) correctSlot(ctx context.Context, from int64) {
	p := c.prepareSlot(from)
	c.recordServed(p, c.waitWithAPI(ctx, p, c.submitChange(p, time.Second)))
}

// recordLoad returns the history of a cluster that gets queries and corrections during the scenario.
func recordLoad(t *testing.T, seed uint64, queriesPerSecond float64, scenario loadScenario) *history {
	const publisherCount = 4
	c, random := startLoadCluster(t), rand.New(rand.NewPCG(seed, 2))
	if scenario.prepare != nil {
		scenario.prepare(c)
	}
	// On saturated cores, a collection of the backlog's goroutines blocks the clients for over a
	// second, which the rules would count as the gateways' delay.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(loadMemoryLimit))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	observerCtx, stopObservers := context.WithCancel(c.ctx)
	c.startObservers(observerCtx)
	ctx, stopClients := context.WithCancel(c.ctx)
	var clients sync.WaitGroup
	for range publisherCount {
		random := forkRandom(random)
		clients.Go(func() {
			for sleepFor(ctx, time.Duration(random.IntN(1000))*time.Millisecond) {
				c.correctSlot(ctx, random.Int64N(chunkCount)*slotKeys)
			}
		})
	}
	start, queryRandom := c.getTime(), forkRandom(random)
	clients.Go(func() { c.runOpenLoop(ctx, queryRandom, queriesPerSecond, false) })
	scenario.injectFaults(c, random)
	stopClients()
	end := c.getTime()
	clients.Wait()
	c.resolveChanges()
	stopObservers()
	c.readers.Wait()
	c.history.Load = interval{start, end}
	return &c.history
}
