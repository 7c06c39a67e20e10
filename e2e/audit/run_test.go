package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// recordRun returns the history of one cluster. The seed fixes the choices, but not the timing.
func recordRun(t *testing.T, seed uint64, roundCount int) *history {
	c, random := startCluster(t, ""), rand.New(rand.NewPCG(seed, 0))
	c.runCommand("dataset create events --replicas %d", replicaFloor)
	c.startProxy()
	ctx, stopReaders := context.WithCancel(c.ctx)
	c.startObservers(ctx)
	for from := int64(0); from < datasetKeys; from += groupKeys {
		c.submitChange(c.prepareGroup(random, from, false), time.Second)
	}
	c.resolveChanges()
	for _, kind := range []string{readRows, readRows, readRows, readListing, readListing, "slow", "slow"} {
		random := forkRandom(random)
		c.readers.Go(func() { c.runReader(ctx, random, kind) })
	}
	for range 2 {
		random := forkRandom(random)
		c.readers.Go(func() { c.runRawReader(ctx, random) })
	}
	c.correctUnreachableChunk(random)

	c.runWithPublishers(random, func() {
		var faults sync.WaitGroup
		for _, runFaults := range []func(*rand.Rand){c.runWorkerFaults, c.runSchedulerFaults, c.runGatewayAndOriginFaults} {
			random := forkRandom(random)
			faults.Go(func() {
				for range roundCount {
					runFaults(random)
				}
			})
		}
		sleepFor(c.ctx, time.Duration(roundCount)*12*time.Second)
		c.lowerRetention()
		c.drainWorker(c.workers[random.IntN(workerCount)])
		faults.Wait()
	})
	outdated := c.deleteAfterFailedChange()
	c.compactLogs()
	c.injectFault(faultKill, 0, c.schedulers...)
	c.rerunChanges(outdated)
	c.waitUntilConverged()
	c.publishBehindIsolatedGateway(random)
	c.loseSchedulerDisks()
	// With every process restarted, only the archive and the workers' disks know of the first recovery.
	c.loseSchedulerDisks(slices.Concat(c.gateways, c.workers)...)
	c.runCommand("resume deletions")
	c.rerunChanges(outdated)
	c.revertFirstGroup(random)
	c.runWithPublishers(random, func() { sleepFor(c.ctx, 3*time.Second) })
	c.waitUntilConverged()
	stopReaders()
	c.readers.Wait()
	return &c.history
}

func (c *cluster) runWithPublishers(random *rand.Rand, run func()) {
	const publisherCount = 4
	ctx, stop := context.WithCancel(c.ctx)
	var publishers sync.WaitGroup
	for range publisherCount {
		random := forkRandom(random)
		publishers.Go(func() { c.runPublisher(ctx, random) })
	}
	rerunRandom := forkRandom(random)
	publishers.Go(func() { c.runRerunner(ctx, rerunRandom) })
	run()
	stop()
	publishers.Wait()
	c.resolveChanges()
}

// correctUnreachableChunk pauses every replica of a chunk, and corrects it while queries wait for it.
// It repeats that until a gateway has restarted a query.
func (c *cluster) correctUnreachableChunk(random *rand.Rand) {
	c.waitUntil("a query has restarted on a newer snapshot", func() bool {
		s := c.takeSample()
		if s == nil {
			return false
		}
		target := s.Chunks[random.IntN(len(s.Chunks))]
		var holders []*node
		for _, name := range target.Replicas {
			holders = append(holders, findNode(c.workers, name))
		}
		c.recordFault(faultPause, holders, func() {
			// Otherwise a repair makes the old version readable before the correction is visible.
			paths, _ := filepath.Glob(filepath.Join(c.origin.DataDirectory, "objects", fmt.Sprintf("*-%d.jsonl", target.Start)))
			for _, path := range paths {
				c.checkError(os.Rename(path, path+".hidden"))
				defer func() { c.checkError(os.Rename(path+".hidden", path)) }()
			}
			for _, holder := range holders {
				c.signalNode(holder, syscall.SIGSTOP)
				defer c.signalNode(holder, syscall.SIGCONT)
			}
			p := c.prepareChange(&submission{From: target.Start, To: target.End}, target.End)
			// The leader can count the replaced rows neither in the hidden object nor at the paused holders.
			p.request["allowShrink"] = true
			id := c.submitChange(p, time.Second)
			ctx, cancel := context.WithTimeout(c.ctx, 2*initialMaxQuery)
			var waiter sync.WaitGroup
			waiter.Go(func() { c.waitWithAPI(ctx, p, id); cancel() })
			for sleepFor(ctx, cycle) {
				r := &read{Gateway: c.gateways[random.IntN(gatewayCount)].Name, From: target.Start - random.Int64N(2), To: target.End + random.Int64N(2), AllowGaps: true}
				c.readers.Go(func() { c.readRows(r, 0) })
			}
			waiter.Wait()
			sleepFor(c.ctx, heartbeatInterval)
		})
		return c.sumMetric("chunksched_gateway_query_restarts_total", c.gateways...) > 0
	})
}

func (c *cluster) lowerRetention() {
	loweredAt := c.getTime()
	c.runCommand("config set grace_window=%s max_query_duration=%s", loweredGraceWindow, loweredMaxQuery)
	snapshot := c.getStatus().Snapshot
	c.updateHistory(func(h *history) { h.LoweredAt, h.LoweredSnapshot = loweredAt, snapshot })
}

func (c *cluster) drainWorker(worker *node) {
	c.runCommand("node drain %s", worker.Name)
	c.waitUntil(worker.Name+" is drained", func() bool {
		var nodes nodeList
		c.callUntilAnswered("ListNodes", object{}, &nodes)
		for _, listed := range nodes.Workers {
			if listed.Name == worker.Name && listed.ReplicaCount > 0 {
				return false
			}
		}
		return true
	})
	// A drained worker that dies is removed, and cannot be undrained. It rejoins by itself.
	c.callUntilAnswered("DrainNode", object{"name": worker.Name, "undrain": true, "callId": time.Now().String()}, &struct{}{})
}

// publishBehindIsolatedGateway makes a change that a gateway misses, and waits until the
// lease of the isolated gateway has expired. Deletions are paused, so the workers still hold the old chunks.
func (c *cluster) publishBehindIsolatedGateway(random *rand.Rand) {
	gateway := c.gateways[0]
	c.runCommand("pause deletions")
	publishGroup := func() uint64 {
		p := c.prepareGroup(random, 0, false)
		c.submitChange(p, time.Second)
		c.resolveChanges()
		return p.Final.Snapshot
	}
	readGroup := func(minSnapshot uint64) *read {
		r := &read{Gateway: gateway.Name, To: 1, MinSnapshot: minSnapshot, RequiresLease: true}
		c.readRows(r, 0)
		return r
	}
	snapshot := publishGroup()
	c.waitUntil(gateway.Name+" serves the change", func() bool { return readGroup(snapshot).IsComplete })
	c.recordFault(faultIsolate, []*node{gateway}, func() {
		c.proxy.setBlocked(true)
		publishGroup()
		sleepFor(c.ctx, initialGraceWindow+heartbeatInterval)
		c.waitUntil("the isolated gateway refuses a query", func() bool { return readGroup(0).Code == "stale_snapshot" })
		c.proxy.setBlocked(false)
	})
}

// loseSchedulerDisks also kills otherNodes, and starts them once the schedulers have sealed the archive.
func (c *cluster) loseSchedulerDisks(otherNodes ...*node) {
	nodes := slices.Concat(otherNodes, c.schedulers)
	c.recordFault(faultKill, nodes, func() {
		for _, n := range nodes {
			c.killNode(n)
		}
		c.runRecovery(otherNodes)
	})
}

func (c *cluster) runRecovery(stoppedNodes []*node) {
	start := c.getTime()
	for _, scheduler := range c.schedulers {
		c.replaceDisk(scheduler, faultEmptyDisk)
		c.startNode(scheduler)
	}
	c.waitUntilReady(c.schedulers...)
	for _, n := range stoppedNodes {
		c.startNode(n)
	}
	var status clusterStatus
	c.waitUntil("the recovery has ended", func() bool {
		status = c.getStatus()
		return !status.Restoring
	})
	c.waitUntilReady(c.workers...)
	c.waitUntil("every chunk has its floor", func() bool { return c.getStatus().ChunksBelowFloor == 0 })
	c.updateHistory(func(h *history) {
		assert.Greater(c.t, status.RecoveryCount, len(h.Recoveries), "the number of seals")
		h.Recoveries, h.RecoveredSnapshots = append(h.Recoveries, interval{start, c.getTime()}), append(h.RecoveredSnapshots, status.Snapshot)
	})
}
