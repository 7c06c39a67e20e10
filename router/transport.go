package router

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	// idleTimeout closes the connections that a burst has added, and those through other nodes.
	idleTimeout   = 90 * time.Second
	sweepInterval = 10 * time.Second
)

func getTarget(worker *Worker, isShort bool) workerclient.Target {
	return workerclient.Target{Name: worker.Name, Address: worker.Address, IsShort: isShort}
}

func (s *replicaStream) isConnected(worker *Worker) bool {
	return s.query.router.pool.IsConnected(getTarget(worker, s.isShort()))
}

// IsVersionBlocked predicts that a read of the version would wait, because none of its replicas is answering.
func (r *Router) IsVersionBlocked(version uint64) bool {
	return r.selector.IsVersionBlocked(version, r.getTime())
}

// newProbe returns an attempt that asks for the worker's health endpoint. The request and its answer each fill a packet.
func newProbe(worker *Worker) *attempt {
	padding := []httpcodec.Field{{Name: workerapi.PaddingField, Value: strings.Repeat("0", workerapi.PaddingSize)}}
	return &attempt{worker: worker, request: httpcodec.Request{Method: http.MethodGet, URI: workerapi.ProbePath, Fields: padding}}
}

// sweepConnections closes expired idle connections, and deletes obsolete TLS sessions, until ctx ends.
func (r *Router) sweepConnections(ctx context.Context) {
	for ctxtime.Sleep(ctx, sweepInterval) {
		r.pool.CloseExpired(idleTimeout)
		r.deleteObsoleteSessions()
	}
}

// deleteObsoleteSessions frees the TLS sessions, of about 5 kB each, of the workers that the snapshot no longer has.
func (r *Router) deleteObsoleteSessions() {
	current := r.published.Load().Snapshot
	if current == nil {
		return
	}
	isMember := map[string]bool{}
	for worker := range current.Workers() {
		isMember[worker.Name] = true
	}
	for name := range r.stalledPaths.Range {
		if !isMember[name.(string)] {
			r.stalledPaths.Delete(name)
		}
	}
	r.credentials.DeleteSessions(pki.RoleWorker, func(name string) bool { return !isMember[name] })
}

// probeWorker reports whether the worker's own paths work.
func (r *Router) probeWorker(ctx context.Context, worker *Worker) bool {
	isReachable := r.runProbe(ctx, r.pool, worker)
	if isReachable {
		r.stalledPaths.Delete(worker.Name)
	}
	return isReachable
}

// runProbe reports whether the worker's health endpoint sends a whole answer with status 200.
func (r *Router) runProbe(ctx context.Context, pool *workerclient.Pool, worker *Worker) bool {
	probe := newProbe(worker)
	ctx, cancel := context.WithTimeout(ctx, r.selector.Snapshot().Settings().SilenceTimeout())
	defer cancel()
	hasFinished := probe.runExchange(ctx, pool)
	if !hasFinished || probe.response == nil {
		return false
	}
	defer probe.releaseConnection()
	probe.drainBody(ctx)
	return probe.response.StatusCode == http.StatusOK && ctx.Err() == nil
}
