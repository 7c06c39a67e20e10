package router

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file connects to workers before queries need them (journal/lasting-connections.md).

const (
	// maxWarmingDelay bounds how long CheckReady waits for the first connections. Queries never wait for them.
	maxWarmingDelay = 5 * time.Second
	// The first pass connects to 2,000 workers at 100 ms within maxWarmingDelay. Later ones leave the CPU to queries.
	firstWarmingDialCount, laterWarmingDialCount = 192, 4
)

// warmConnections keeps a connection of each kind to the workers that reads prefer, until ctx ends.
func (r *Router) warmConnections(ctx context.Context) {
	if _, err := r.WaitForSnapshot(ctx, 0); err != nil {
		return
	}
	defer time.AfterFunc(maxWarmingDelay, func() { r.isWarm.Store(true) }).Stop()
	r.connectToWorkers(ctx, firstWarmingDialCount)
	r.isWarm.Store(true)
	for ctxtime.Sleep(ctx, sweepInterval) {
		r.connectToWorkers(ctx, laterWarmingDialCount)
	}
}

// connectToWorkers omits other sites, which reads rarely use, and relayed workers, whose connections occupy a relay.
func (r *Router) connectToWorkers(ctx context.Context, dialCount int) {
	var workers []*Worker
	for worker := range r.selector.Snapshot().Workers() {
		if worker.Liveness == pb.Liveness_LIVENESS_ALIVE && !worker.IsRelayed() && !r.selector.IsRemote(worker) {
			workers = append(workers, worker)
		}
	}
	// Gateways that start together must not reach the same worker together.
	rand.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	var dials errgroup.Group
	dials.SetLimit(dialCount)
	for _, isShort := range []bool{true, false} {
		for _, worker := range workers {
			if target := getTarget(worker, isShort); ctx.Err() == nil && !r.pool.IsConnected(target) {
				dials.Go(func() error { r.pool.WarmConnection(ctx, target); return nil })
			}
		}
	}
	_ = dials.Wait() // No function fails.
}
