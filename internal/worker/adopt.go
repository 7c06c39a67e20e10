package worker

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxOfferHeartbeats is the longest interval between two searches for the
// versions of the local files, in heartbeat intervals.
const maxOfferHeartbeats = 16

var errNoLocalFile = errors.New("no file of the adopt directory has this SHA-256")

func (w *worker) adoptFile(version uint64, order *pb.DownloadOrder) error {
	found, err := w.adopter.Adopt(w.ctx, version, order)
	if err != nil {
		return err
	}
	if !found {
		return errNoLocalFile
	}
	w.metrics.adoptedBytes.Add(float64(order.Chunk.Size))
	return nil
}

// offerLocalFiles hashes the adopt directory, and turns the files that belong to
// a version into copies without an entry, which the planner prefers to downloads.
// It offers a file once, so that a copy that the scheduler drops stays dropped.
func (w *worker) offerLocalFiles() {
	listing := w.adopter.GetListing()
	if listing.UnreadableCount > 0 {
		w.logger.Warn("cannot read part of the adopt directory; its chunks will be downloaded", "unreadable", listing.UnreadableCount, "first_error", listing.FirstError)
	}
	unoffered := map[string]bool{}
	lastOfferAt := time.Now()
	w.adopter.HashFiles(w.ctx, func(sha256 string) {
		unoffered[sha256] = true
		if time.Since(lastOfferAt) >= w.settings.Load().HeartbeatInterval {
			w.offerHashes(unoffered)
			lastOfferAt = time.Now()
		}
	})
	w.logger.Info("hashed the adopt directory", "directory", w.config.AdoptDirectory, "files", listing.ReadableFileCount, "unreadable", listing.UnreadableCount)
	for heartbeatCount := 1; len(unoffered) > 0; {
		delay := w.settings.Load().Cycle
		offeredBelow, canOffer := w.offerHashes(unoffered)
		if offeredBelow > 0 {
			w.runEvent(func(time.Duration) { w.core.SetOfferedBelow(offeredBelow) })
		}
		if canOffer {
			delay = time.Duration(heartbeatCount) * w.settings.Load().HeartbeatInterval
			heartbeatCount = min(2*heartbeatCount, maxOfferHeartbeats)
		}
		if !ctxtime.Sleep(w.ctx, delay) {
			return
		}
	}
	w.runEvent(func(time.Duration) { w.core.SetOfferedBelow(math.MaxUint64) })
}

// offerHashes removes the hashes that it has offered. Its search covers the versions
// below offeredBelow. canOffer is false while the worker is out of contact or draining.
func (w *worker) offerHashes(unoffered map[string]bool) (offeredBelow uint64, canOffer bool) {
	if status := w.getStatus(false); !status.InContact || status.Leaving || status.Draining {
		return 0, false
	}
	offeredBelow = math.MaxUint64
	for hashes := range slices.Chunk(slices.Sorted(maps.Keys(unoffered)), nodeprotocol.MaxReportEntries) {
		response, err := w.schedulers.FindVersionsByHash(w.ctx, hashes)
		if err != nil {
			w.logger.Warn("cannot look up the files of the adopt directory; retrying", "error", err)
			return 0, true
		}
		offeredBelow = min(offeredBelow, response.LastVersion+1)
		for _, found := range response.Versions {
			if found.Order.GetChunk() == nil {
				continue
			}
			w.runEvent(func(now time.Duration) {
				if w.store.HasCopy(found.Version) || w.core.AdoptLocalFile(found.Version, found.Order, now) {
					delete(unoffered, strings.ToLower(found.Order.Chunk.Sha256))
				}
			})
		}
	}
	return offeredBelow, true
}
