package worker

import (
	"context"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

// ServeHTTP serves a request that has passed authorization.
func (w *worker) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == workerapi.MissedChangePath {
		w.relayChallenge(writer, request)
		return
	}
	w.queryServer.ServeHTTP(writer, request)
}

func (w *worker) createQueryServer(uploadLimit float64) (err error) {
	w.queryServer, err = queryserver.New(queryserver.Config{
		Store: w.store, UploadLimit: uploadLimit, QueryCapacity: w.config.QueryCapacity, EngineURL: w.config.EngineURL,
		IsRefused: w.isRefused, OnCorrupt: w.reportCorruption, GetCaller: getCaller, WaitPeerBudget: w.waitPeerBudget, FinishPeerUpload: w.finishPeerUpload,
		GetMaxQueryDuration: func() time.Duration { return w.settings.Load().MaxQueryDuration },
		GetContactAge:       w.getContactAge,
	})
	return err
}

func (w *worker) getContactAge() time.Duration {
	heartbeatAt := time.Duration(w.lastHeartbeatAt.Load())
	if heartbeatAt == 0 {
		return timeline.Never
	}
	return time.Since(w.startedAt) - heartbeatAt
}

func getCaller(request *http.Request) pki.Identity {
	identity, _ := pki.GetIdentity(request.Context())
	return identity
}

func (w *worker) isRefused(version uint64, query workerapi.StaleQuery) bool {
	w.waitForFirstAssignment()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.core.IsRefused(version, query, time.Since(w.startedAt))
}

// waitForFirstAssignment delays a stale query after the start, because that assignment names the
// versions that were replaced while the worker was down. Reads must continue without schedulers,
// so the wait ends once all have failed, and before the gateway's attempt times out.
func (w *worker) waitForFirstAssignment() {
	const minTimeout, pollInterval = time.Second, 10 * time.Millisecond
	for !w.hasReceivedAssignment.Load() {
		uptime := time.Since(w.startedAt)
		isIsolated := w.stream.Err() != nil && w.stream.HaveAllSchedulersFailed()
		hasTimedOut := uptime >= minTimeout && (isIsolated || uptime >= w.settings.Load().AttemptTimeout()/2)
		if hasTimedOut || !ctxtime.Sleep(w.ctx, pollInterval) {
			return
		}
	}
}

func (w *worker) finishPeerUpload(byteCount int) {
	w.runEvent(func(now time.Duration) { w.core.FinishUpload(int64(byteCount), now) })
}

// waitPeerBudget charges the bytes as outstanding, until finishPeerUpload.
func (w *worker) waitPeerBudget(ctx context.Context, maxByteCount int) (int, error) {
	for {
		var granted int64
		var retryAt time.Duration
		w.runEvent(func(now time.Duration) { granted, retryAt = w.core.ChargeUpload(int64(maxByteCount), now) })
		if granted > 0 {
			return int(granted), nil
		}
		if err := w.ctx.Err(); err != nil {
			return 0, err
		}
		if !ctxtime.Sleep(ctx, retryAt-time.Since(w.startedAt)) {
			return 0, ctx.Err()
		}
	}
}
