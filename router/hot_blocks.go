package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/blockowner"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// This file fetches hot blocks through their owners (journal/hot-blocks.md). A version is hot while it is new, and
// after a worker has redirected a read of it. Other reads go to the workers at once.

const (
	// A version stays hot for hotDuration after a redirect, and for one to two times that after its publication.
	hotDuration = 10 * time.Second
	// maxRedirectedVersions bounds the memory for redirects.
	maxRedirectedVersions = 1024
	// A hot chunk of up to maxWholeBlockSize bytes is one block, so that reads of different ranges share it.
	maxWholeBlockSize = 256 << 10
)

// The values of the label of metrics.ownerFetches.
const ownerSucceeded, ownerFailed, ownerForged = "succeeded", "failed", "forged"

var errRedirected = errors.New("a worker has redirected the read to the block's owner")

// blockSharing has the zero value in a router that shares no blocks.
type blockSharing struct {
	// The other fields of a router that shares blocks are set before client.
	client  atomic.Pointer[blockowner.Client]
	address string
	// redirects maps a version to the time until which it is hot.
	redirects *lru.Cache[uint64, time.Duration]
	// Versions that are visible from a later snapshot than newAfter are new, until newUntil.
	newAfter atomic.Uint64
	newUntil atomic.Int64
	// Router.mutex guards these. sampledNumber precedes all snapshots since sampledAt.
	latestNumber, sampledNumber uint64
	sampledAt                   time.Duration
}

// observeSnapshot requires Router.mutex, and precedes the queries of the snapshot.
func (b *blockSharing) observeSnapshot(next *Snapshot, now time.Duration) {
	if next == nil {
		return
	}
	if age := now - b.sampledAt; age >= hotDuration || b.latestNumber == 0 {
		previousNumber := cmp.Or(b.latestNumber, next.Number())
		if age >= 2*hotDuration || b.latestNumber == 0 {
			b.sampledNumber = previousNumber
		}
		b.newAfter.Store(b.sampledNumber)
		b.sampledNumber, b.sampledAt = previousNumber, now
		b.newUntil.Store(int64(now + 2*hotDuration))
	}
	b.latestNumber = next.Number()
}

func (b *blockSharing) countOwners() int {
	if client := b.client.Load(); client != nil {
		return client.CountOwners()
	}
	return 0
}

func (b *blockSharing) canUseOwner(size int64) bool {
	return size <= blockowner.MaxBlockSize && b.countOwners() > 0
}

func (b *blockSharing) recordRedirect(chunk *Chunk, now time.Duration) {
	b.redirects.Add(chunk.Version, now+hotDuration)
}

// isHot is false without an owner.
func (b *blockSharing) isHot(chunk *Chunk, now time.Duration) bool {
	if b.client.Load() == nil {
		return false
	}
	isNew := chunk.VisibleFrom > b.newAfter.Load() && now < time.Duration(b.newUntil.Load())
	if !isNew {
		if hotUntil, _ := b.redirects.Peek(chunk.Version); now >= hotUntil {
			return false
		}
	}
	return b.countOwners() > 0
}

func getWholeRange(chunk *Chunk, target readTarget) blockcache.Range {
	if target.kind == kindRows {
		return blockcache.Range{From: min(chunk.Start, target.from), To: max(chunk.End, target.to)}
	}
	return blockcache.Range{To: chunk.Size}
}

// openBlock opens a part of a fetch, at its owner if it is hot and that succeeds, and else at a worker.
func (q *Query) openBlock(ctx context.Context, chunk *Chunk, target readTarget) (blockcache.Stream, error) {
	r := q.router
	if target.preferredWorkerID != 0 || !r.sharing.canUseOwner(target.estimateSize(chunk)) {
		return q.openReader(ctx, chunk, target)
	}
	if !r.sharing.isHot(chunk, r.getTime()) {
		redirectable := target
		redirectable.mayRedirect = true
		if stream, err := q.openReader(ctx, chunk, redirectable); !errors.Is(err, errRedirected) {
			return stream, err
		}
		r.sharing.recordRedirect(chunk, r.getTime())
	}
	block := blockowner.Block{
		Key:     blockowner.Key{Version: chunk.Version, Root: chunk.Root, Size: chunk.Size, From: target.from, To: target.to},
		Holders: slices.Clone(chunk.Replicas), ExpectedSize: target.estimateSize(chunk),
	}
	if target.kind == kindRows {
		block.KeyField = cmp.Or(target.keyField, rows.DefaultKeyField)
	}
	fetchCtx, cancel := context.WithDeadline(ctx, q.Deadline())
	defer cancel()
	content, err := r.sharing.client.Load().FetchBlock(fetchCtx, block)
	switch {
	case err == nil:
		r.metrics.ownerFetches.WithLabelValues(ownerSucceeded).Inc()
		r.reads.addDemand(chunk.Version, gatewaycore.Demand{HitCount: 1})
		return &ownerStream{content, cmp.Or(q.snapshot.Worker(content.WorkerID), &Worker{}).Name}, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, proof.ErrInvalid):
		r.metrics.ownerFetches.WithLabelValues(ownerForged).Inc()
		r.invalidProofLog.Do(func() {
			r.logger.Warn("a gateway's block failed verification", "version", chunk.Version, "error", err)
		})
	default:
		r.metrics.ownerFetches.WithLabelValues(ownerFailed).Inc()
	}
	return q.openReader(ctx, chunk, target)
}

// ownerStream implements blockcache.Stream.
type ownerStream struct {
	*blockowner.Content
	workerName string
}

func (s *ownerStream) WorkerName() string { return s.workerName }
