package worker

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
	chunkstore "github.com/fathom-archive/chunksched/internal/worker/store"
)

// This file tells the core which copies are missing, unreadable, or readable again.

const (
	reviewInterval = 500 * time.Millisecond
	// inspectionHeartbeats is the interval between inspections of all copies, in heartbeat intervals.
	inspectionHeartbeats = 15
)

func (w *worker) inspectCopies() {
	for inspectedAt := time.Now(); ctxtime.Sleep(w.ctx, reviewInterval); {
		if time.Since(inspectedAt) >= inspectionHeartbeats*w.settings.Load().HeartbeatInterval {
			w.store.InspectCopies(w.reportCorruption)
			inspectedAt = time.Now()
		}
		var unreadable []chunkstore.Verdict
		for _, verdict := range w.store.ReviewCopies(w.ctx) {
			switch {
			case verdict.Err == nil:
				w.logger.Info("a copy is intact after an I/O error", "version", verdict.Version)
				w.runEvent(func(now time.Duration) { w.core.CopyRecovered(w.describeCopy(verdict.Copy), now) })
			case errors.Is(verdict.Err, chunkstore.ErrCorrupt):
				w.reportCorruption(verdict.Version, verdict.Err)
			case w.reportUnreadable(verdict):
				unreadable = append(unreadable, verdict)
			}
		}
		w.discardReplaceableCopies(unreadable)
	}
}

func (w *worker) describeCopy(held chunkstore.Copy) workercore.Copy {
	return workercore.Copy{Version: held.Version, Size: held.Size, SHA256: w.store.GetSHA256(held.Version)}
}

// reportUnreadable returns true if the copy obstructs its own download, or has outlasted every query that could need it.
func (w *worker) reportUnreadable(verdict chunkstore.Verdict) (isDeletionDue bool) {
	w.runEvent(func(now time.Duration) {
		if w.store.IsUnreadable(verdict.Version) && w.core.CopyUnreadable(verdict.Version, now) {
			w.logger.Error("a copy is unreadable, and no longer counts as a replica", "version", verdict.Version, "error", verdict.Err)
		}
		isDeletionDue = w.core.IsAssigned(verdict.Version)
	})
	return isDeletionDue || time.Since(verdict.FailedAt) > w.settings.Load().Retention()
}

func (w *worker) discardReplaceableCopies(unreadable []chunkstore.Verdict) {
	timeout := w.settings.Load().SilenceTimeout()
	if len(unreadable) == 0 || time.Since(w.sourcesCheckedAt) < timeout {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, timeout)
	defer cancel()
	for _, verdict := range unreadable {
		canDiscard := w.store.CheckInodes(verdict.Version) == nil && w.fetcher.isReplaceable(ctx, verdict.Copy)
		w.runEvent(func(now time.Duration) {
			switch {
			case !w.store.IsUnreadable(verdict.Version):
			case canDiscard && w.core.GetStatus().DiskError == "":
				w.discardCopy(verdict.Version, verdict.Err, now)
			default:
				w.core.FailObstructedDownload(verdict.Version, verdict.Err.Error(), now)
			}
		})
	}
	w.sourcesCheckedAt = time.Now()
}

// isReplaceable reports whether the version has left the catalog, or the origin or another worker has it.
func (f *fetcher) isReplaceable(ctx context.Context, held chunkstore.Copy) bool {
	sources, err := f.schedulers.GetChunkSources(ctx, held.Version, 0)
	if err != nil || held.Size == 0 {
		return connect.CodeOf(err) == connect.CodeNotFound || held.Size == 0
	}
	canRead := func(client *origin.Client, url string) bool {
		body, err := client.OpenRange(ctx, url, origin.Range{Length: 1, ObjectSize: held.Size})
		return err == nil && body.Close() == nil
	}
	for _, peer := range f.listPeers(sources) {
		if canRead(f.peers, "https://"+peer.Address+workerapi.GetVersionPath(held.Version)) {
			return true
		}
	}
	return canRead(f.origin, sources.GetUrl())
}
