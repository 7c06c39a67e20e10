package router

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

// This file decides what the silence of a request means. A worker that answers a probe is still working on the request.
// If it answers only through a forwarder, this gateway's link to it has failed, or drops large packets.

var errStalledPath = errors.New("it answers only through other nodes")

// pathCheck is shared by the requests that are silent at about the same time.
type pathCheck struct {
	// done is closed once isStalled is set.
	done      chan struct{}
	isStalled bool
}

// startPathCheck returns the worker's running check, one that has ended within a heartbeat interval, or else a new one.
func (r *Router) startPathCheck(worker *Worker) *pathCheck {
	check := &pathCheck{done: make(chan struct{})}
	if earlier, found := r.pathChecks.LoadOrStore(worker.Name, check); found {
		return earlier.(*pathCheck)
	}
	go func() {
		check.isStalled = r.checkPath(worker)
		close(check.done)
		time.AfterFunc(r.selector.Snapshot().Settings().HeartbeatInterval, func() { r.pathChecks.Delete(worker.Name) })
	}()
	return check
}

// checkPath reports whether only a forwarder reaches the worker. Reads then take a detour until probeWorker succeeds.
func (r *Router) checkPath(worker *Worker) (isStalled bool) {
	if !r.probeWorker(r.runCtx, worker) {
		startedAt := time.Now()
		if !r.probeThroughForwarders(worker) {
			return false
		}
		// The first probe may have met a pause of either process, or congestion, that has ended since.
		ctx, cancel := context.WithTimeout(r.runCtx, connectStallTimeout+2*time.Since(startedAt))
		defer cancel()
		isStalled = !r.probeWorker(ctx, worker)
	}
	r.selector.RecordResponse(worker.ID, r.getTime())
	if isStalled {
		r.selector.RecordDialTimeout(worker.ID, r.getTime())
		if _, wasStalled := r.stalledPaths.Swap(worker.Name, true); !wasStalled {
			r.pool.CloseWorker(worker.Name)
		}
	}
	return isStalled
}

// probeThroughForwarders uses a pool that keeps no connection.
func (r *Router) probeThroughForwarders(worker *Worker) bool {
	return r.runProbe(r.runCtx, workerclient.NewPool(0, func(target workerclient.Target) (*workerclient.Connection, error) {
		ctx, cancel := context.WithTimeout(r.runCtx, r.selector.Snapshot().Settings().SilenceTimeout())
		defer cancel()
		return r.dialForwarders(ctx, target, worker)
	}), worker)
}

// runWatched runs wait, and meanwhile checks the path of the attempt after each silence timeout. If that path
// is stalled, it calls abort, which must interrupt wait, and returns errStalledPath. A nil receiver checks nothing.
// An engine's request has onStalledPath instead: the link may recover, and only that connection can deliver the computed answer.
func (r *Router) runWatched(started *attempt, abort func(), wait func() error) error {
	if r == nil {
		return wait()
	}
	var (
		mutex                sync.Mutex
		timer                *time.Timer
		hasEnded, hasAborted bool
	)
	worker, isForwarded, interval := started.worker, started.isDetour, r.selector.Snapshot().Settings().SilenceTimeout()
	if connection, isDedicated := started.connection.(*workerclient.Connection); isDedicated {
		isForwarded = connection.IsForwarded
	}
	mutex.Lock()
	timer = time.AfterFunc(interval, func() {
		check := r.startPathCheck(worker)
		<-check.done
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case hasEnded:
		case !check.isStalled || isForwarded:
			timer.Reset(interval)
		case started.onStalledPath != nil:
			started.onStalledPath(worker)
			timer.Reset(interval)
		default:
			hasAborted = true
			abort()
		}
	})
	mutex.Unlock()
	err := wait()
	mutex.Lock()
	defer mutex.Unlock()
	hasEnded = true
	timer.Stop()
	if hasAborted {
		return errStalledPath
	}
	return err
}
