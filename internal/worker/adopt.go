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

// localOffers records which of the local files' hashes, and which versions, have been offered.
type localOffers struct {
	byHash    map[string]bool
	byVersion map[uint64]bool
}

func (o localOffers) listHashes(includesOffered bool) []string {
	hashes := slices.DeleteFunc(slices.Collect(maps.Keys(o.byHash)), func(hash string) bool { return o.byHash[hash] && !includesOffered })
	slices.Sort(hashes)
	return hashes
}

// offerLocalFiles hashes the adopt directory, and turns the files that belong to
// a version into copies without an entry, which the planner prefers to downloads.
// It offers a file once for each version, so that a copy that the scheduler drops stays
// dropped. Only a migration, whose import may be repeated, searches for a file's further versions.
func (w *worker) offerLocalFiles() {
	listing := w.adopter.GetListing()
	if listing.UnreadableCount > 0 {
		w.logger.Warn("cannot read part of the adopt directory; its chunks will be downloaded", "unreadable", listing.UnreadableCount, "first_error", listing.FirstError)
	}
	offers := localOffers{byHash: map[string]bool{}, byVersion: map[uint64]bool{}}
	lastOfferAt := time.Now()
	w.adopter.HashFiles(w.ctx, func(sha256 string) {
		offers.byHash[sha256] = false
		if time.Since(lastOfferAt) >= w.settings.Load().HeartbeatInterval {
			w.offerHashes(offers, offers.listHashes(false))
			lastOfferAt = time.Now()
		}
	})
	w.logger.Info("hashed the adopt directory", "directory", w.config.AdoptDirectory, "files", listing.ReadableFileCount, "unreadable", listing.UnreadableCount)
	// The first search covers every hash, because the worker is not reconciled without its offeredBelow.
	hasSearched := false
	for heartbeatCount := 1; len(offers.byHash) > 0; {
		delay := w.settings.Load().Cycle
		offeredBelow, canOffer := w.offerHashes(offers, offers.listHashes(!hasSearched || w.settings.Load().Migrating))
		if offeredBelow > 0 {
			hasSearched = true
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

// offerHashes records in offers what it has offered. Its search covers the versions
// below offeredBelow. canOffer is false without hashes, and while the worker is out of contact or draining.
func (w *worker) offerHashes(offers localOffers, allHashes []string) (offeredBelow uint64, canOffer bool) {
	if len(allHashes) == 0 {
		return 0, false
	}
	if status := w.getStatus(false); !status.InContact || status.Leaving || status.Draining {
		return 0, false
	}
	offeredBelow = math.MaxUint64
	for hashes := range slices.Chunk(allHashes, nodeprotocol.MaxReportEntries) {
		response, err := w.schedulers.FindVersionsByHash(w.ctx, hashes)
		if err != nil {
			w.logger.Warn("cannot look up the files of the adopt directory; retrying", "error", err)
			return 0, true
		}
		offeredBelow = min(offeredBelow, response.LastVersion+1)
		for _, found := range response.Versions {
			if found.Order.GetChunk() == nil || offers.byVersion[found.Version] {
				continue
			}
			w.runEvent(func(now time.Duration) {
				if w.store.HasCopy(found.Version) || w.core.AdoptLocalFile(found.Version, found.Order, now) {
					offers.byHash[strings.ToLower(found.Order.Chunk.Sha256)], offers.byVersion[found.Version] = true, true
				}
			})
		}
	}
	return offeredBelow, true
}
