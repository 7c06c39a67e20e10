package worker

import (
	"context"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func (w *worker) createQueryServer(uploadLimit float64) (err error) {
	w.queryServer, err = queryserver.New(queryserver.Config{
		Store: w.store, UploadLimit: uploadLimit, QueryCapacity: w.config.QueryCapacity, EngineURL: w.config.EngineURL,
		OnCorrupt: w.reportCorruption, GetCaller: getCaller, WaitPeerBudget: w.waitPeerBudget, FinishPeerUpload: w.finishPeerUpload,
		GetMaxQueryDuration: func() time.Duration {
			return max(w.settings.Load().MaxQueryDuration, w.queryDuration.getRemainder(time.Now()))
		},
	})
	return err
}

func getCaller(request *http.Request) pki.Identity {
	identity, _ := pki.GetIdentity(request.Context())
	return identity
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
