package worker

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file tells the core which copies are missing, unreadable, or readable again.

const (
	reviewInterval = 500 * time.Millisecond
	// inspectionHeartbeats is the interval between inspections of all copies, in heartbeat intervals.
	inspectionHeartbeats = 15
)

func (w *worker) inspectCopies() {
	inspectedAt := time.Now()
	for range ctxtime.Tick(w.ctx, reviewInterval) {
		if time.Since(inspectedAt) >= inspectionHeartbeats*w.settings.Load().HeartbeatInterval {
			w.store.InspectCopies(w.reportCorruption)
			inspectedAt = time.Now()
		}
		var unreadable []chunkstore.Verdict
		for _, verdict := range w.store.ReviewCopies(w.ctx) {
			switch {
			case verdict.Err == nil:
				w.logger.Info("a copy is intact after an I/O error", "version", verdict.Version)
				recovered := w.describeCopy(verdict.Copy)
				w.runEvent(func(now time.Duration) { w.core.CopyRecovered(recovered, now) })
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

// reportUnreadable returns true if the copy has outlasted every query that could need it.
func (w *worker) reportUnreadable(verdict chunkstore.Verdict) (isDeletionDue bool) {
	w.runEvent(func(now time.Duration) {
		if w.store.IsUnreadable(verdict.Version) && w.core.CopyUnreadable(verdict.Version, now) {
			w.logger.Error("a copy is unreadable, and no longer counts as a replica", "version", verdict.Version, "error", verdict.Err)
		}
		if errors.Is(verdict.Err, fs.ErrNotExist) {
			// Any other missing file is corruption, so this is a dangling link to an adopted file.
			w.core.ReleaseUnreadableCharge(verdict.Version, now)
		}
	})
	return time.Since(verdict.FailedAt) > w.settings.Load().Retention()
}

func (w *worker) discardReplaceableCopies(unreadable []chunkstore.Verdict) {
	timeout := w.settings.Load().SilenceTimeout()
	if len(unreadable) == 0 || time.Since(w.sourcesCheckedAt) < timeout {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, timeout)
	defer cancel()
	for _, verdict := range unreadable {
		var isBlockingRepair bool
		w.runEvent(func(time.Duration) {
			status := w.core.GetStatus()
			isBlockingRepair = nodeprotocol.GetCopyCharge(status.Spec, verdict.Size) > status.Spec.Capacity-status.UsedBytes && !errors.Is(verdict.Err, fs.ErrNotExist)
		})
		if w.store.CheckInodes(verdict.Version) != nil || !w.fetcher.isReplaceable(ctx, verdict.Copy, isBlockingRepair) {
			continue
		}
		w.runEvent(func(now time.Duration) {
			// Without contact, the answer may be that of an outdated scheduler or an empty cluster.
			if status := w.core.GetStatus(); w.store.IsUnreadable(verdict.Version) && status.DiskError == "" && status.InContact {
				w.discardCopy(verdict.Version, verdict.Err, now)
			}
		})
	}
	w.sourcesCheckedAt = time.Now()
}

// isReplaceable reports whether the version has left the catalog, or has its floor on other, unquarantined workers.
// The origin does not count, because only a download shows that its object is intact.
// With isBlockingRepair, no download fits beside held, and this worker may be needed for the floor's last replica.
func (f *fetcher) isReplaceable(ctx context.Context, held chunkstore.Copy, isBlockingRepair bool) bool {
	holders, err := f.schedulers.GetChunkPeers(ctx, held.Version)
	if err != nil {
		return connect.CodeOf(err) == connect.CodeNotFound
	}
	requiredCount := int(holders.ReplicaFloor)
	if isBlockingRepair {
		requiredCount--
	}
	trusted := slices.DeleteFunc(f.listPeers(holders), (*pb.RoutingWorker).GetQuarantined)
	return requiredCount > 0 && len(trusted) >= requiredCount
}
