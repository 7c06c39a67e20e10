package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
)

// Query is one pinned snapshot. Workers keep its chunks until Deadline, unless
// it is stale. It is safe for concurrent use, and needs no release.
type Query struct {
	pin
	restart         restartState
	isAnswerStarted atomic.Bool
}

type pin struct {
	router   *Router
	snapshot *Snapshot
	stale    bool
	// allowStale also applies to the restarts.
	allowStale bool
	deadline   time.Duration
	// rank is the start of the query, which a restart keeps.
	rank time.Duration
	// asOf is the argument of IncludeReplicasOf, or zero.
	asOf uint64
	// cache is nil if the router has none, or after BypassCache.
	cache *blockcache.Cache
}

// Pin starts a query on the router's current snapshot. If minSnapshot is not
// zero, it first waits for that number, for at most one cycle plus the time to leave
// a silent scheduler. It fails with ErrNotReady, ErrStale, ErrSnapshotBehind, ErrSnapshotLost or the error of ctx.
func (r *Router) Pin(ctx context.Context, minSnapshot uint64) (*Query, error) {
	return r.pinSnapshot(ctx, minSnapshot, false)
}

// PinAllowingStale is Pin without ErrStale, for callers that prefer data that may have been
// corrected or deleted since to no answer. They should pass on Query.IsStale.
func (r *Router) PinAllowingStale(ctx context.Context, minSnapshot uint64) (*Query, error) {
	return r.pinSnapshot(ctx, minSnapshot, true)
}

func (r *Router) pinSnapshot(ctx context.Context, minSnapshot uint64, allowStale bool) (*Query, error) {
	view := r.published.Load()
	if minSnapshot > 0 && (view.Snapshot == nil || view.Snapshot.Number() < minSnapshot) {
		settings := r.selector.Snapshot().Settings()
		waitCtx, cancel := context.WithTimeout(ctx, settings.Cycle+max(settings.HeartbeatInterval, controlstream.MinPingInterval))
		defer cancel()
		_, err := r.WaitForSnapshot(waitCtx, minSnapshot)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		view = r.published.Load()
	}
	if view.Snapshot == nil {
		return nil, errNoSnapshot
	}
	if !view.Snapshot.HasDatasets() {
		return nil, fmt.Errorf("%w: the cluster has no dataset, so it is new, or its schedulers have lost their disks", ErrNotReady)
	}
	now := r.getTime()
	isStale := r.isStale(view.View, now)
	if isStale && !allowStale {
		return nil, newStaleError(view.Snapshot)
	}
	if number := view.Snapshot.Number(); number < minSnapshot {
		return nil, fmt.Errorf("%w: it has snapshot %d, expected at least %d", ErrSnapshotBehind, number, minSnapshot)
	}
	if view.IsLostNumber(minSnapshot) {
		return nil, fmt.Errorf("%w %d: discard what was read from it, and start again from snapshot %d", ErrSnapshotLost, minSnapshot, view.Snapshot.Number())
	}
	return &Query{pin: pin{
		router: r, snapshot: view.Snapshot, stale: isStale, allowStale: allowStale, cache: r.cache,
		rank: now, deadline: now + view.Snapshot.Settings().MaxQueryDuration,
	}}, nil
}

// MaxQueryDuration returns the setting max_query_duration of the newest snapshot.
func (r *Router) MaxQueryDuration() time.Duration {
	return r.selector.Snapshot().Settings().MaxQueryDuration
}

// Snapshot returns the pinned snapshot.
func (q *Query) Snapshot() *Snapshot { return q.snapshot }

// IncludeReplicasOf lets the reads also use the replicas that the earlier snapshot number listed.
// It is for the chunks of Snapshot.ChunksAsOf, and must precede all reads.
func (q *Query) IncludeReplicasOf(number uint64) { q.asOf = number }

// RetainSnapshot makes workers keep the chunks of the earlier snapshot number until Deadline or the call of release, even
// if their retention ends sooner, provided that the router reaches the schedulers. isRetained is false if number has left the history.
func (q *Query) RetainSnapshot(number uint64) (release func(), isRetained bool) {
	if !q.snapshot.HasHistory(number) {
		return func() {}, false
	}
	return q.router.selector.RecordHistoryRead(number, q.deadline)
}

// RetainChunk is RetainSnapshot for one chunk of the pinned snapshot, which can outlast the history at an accepted loss.
func (q *Query) RetainChunk(chunk *Chunk) (release func()) {
	if chunk.ReplacedAt == 0 {
		return func() {}
	}
	release, _ = q.router.selector.RecordHistoryRead(chunk.ReplacedAt-1, q.deadline)
	return release
}

// IsStale reports whether, at Pin, the router could not tell that the snapshot
// had been the newest within the grace window. Only PinAllowingStale returns such a query.
func (q *Query) IsStale() bool { return q.stale }

// Deadline returns the query's start plus max_query_duration. Reads then fail with ErrQueryTimeout.
func (q *Query) Deadline() time.Time { return q.router.startedAt.Add(q.deadline) }

// CheckDeadline returns ErrQueryTimeout once Deadline has passed.
func (q *Query) CheckDeadline() error {
	if q.router.getTime() >= q.deadline {
		return q.newTimeoutError()
	}
	return nil
}

func (q *Query) newReadRequest(chunk *Chunk) gatewaycore.ReadRequest {
	return gatewaycore.ReadRequest{Snapshot: q.snapshot, Chunk: chunk, AsOf: q.asOf, Deadline: q.deadline, Seed: rand.Uint64(), Stale: q.stale}
}

// RankReplicas returns the workers that hold a chunk of the pinned snapshot, in
// the order in which to try them: healthy ones first, drawn by load and latency.
// It is for callers that reach workers by a protocol of their own. For a chunk that is in parts,
// it waits for whole copies at two operators, at most until Deadline.
func (q *Query) RankReplicas(chunk *Chunk) ([]*Worker, error) {
	if err := q.checkChunk(chunk); err != nil {
		return nil, err
	}
	if err := q.awaitWholeCopies(context.Background(), chunk, agreementQuorum); err != nil {
		return nil, err
	}
	q.router.reads.countRead(chunk.Version)
	return q.rankReplicas(chunk), nil
}

// rankReplicas includes the repairs and the whole copies since the pinned snapshot.
func (q *Query) rankReplicas(chunk *Chunk) []*Worker {
	return q.router.selector.RankReplicas(q.newReadRequest(chunk), q.router.getTime())
}

// checkChunk refuses a chunk of another snapshot, whose replicas the pinned one may not know.
func (q *Query) checkChunk(chunk *Chunk) error {
	if chunk == nil {
		return fmt.Errorf("%w: chunk is nil", ErrRejected)
	}
	hasUnknownReplica := slices.ContainsFunc(chunk.Replicas, func(id uint32) bool { return q.snapshot.Worker(id) == nil })
	if hasUnknownReplica || q.snapshot.Dataset(chunk.Dataset()) == nil {
		return fmt.Errorf("%w: version %d does not come from the pinned snapshot %d", ErrRejected, chunk.Version, q.snapshot.Number())
	}
	return nil
}
