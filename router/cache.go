package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// This file puts the cache of verified blocks between a query and the replicas (journal/block-cache.md).

// Values of Config.CacheSize.
const (
	DefaultCacheSize = 256 << 20
	// NoCache makes every read reach a worker.
	NoCache = -1
)

// BypassCache makes every read of the query reach a worker, as a probe of the cluster needs. It must precede all reads.
func (q *Query) BypassCache() { q.cache = nil }

// GetParsed returns the value that AddParsed has stored for the chunk under name, if the cache still has it.
func GetParsed[Value any](q *Query, chunk *Chunk, name string) (value Value, isCached bool) {
	if q.cache != nil {
		value, isCached = q.cache.GetValue(getValueKey(chunk, name)).(Value)
	}
	return value, isCached
}

// AddParsed caches a value that was computed from the chunk's bytes, such as a footer, and that occupies size bytes.
// Queries share it, so nobody may modify it.
func AddParsed(q *Query, chunk *Chunk, name string, value any, size int64) {
	if q.cache != nil {
		q.cache.AddValue(getValueKey(chunk, name), value, size)
	}
}

func getValueKey(chunk *Chunk, name string) blockcache.ValueKey {
	return blockcache.ValueKey{Version: chunk.Version, Root: chunk.Root, Name: name}
}

func getBlockKey(chunk *Chunk, target readTarget) blockcache.Key {
	key := blockcache.Key{Root: chunk.Root, SHA256: chunk.SHA256, Size: chunk.Size}
	if target.kind == kindRows {
		key.KeyField = cmp.Or(target.keyField, rows.DefaultKeyField)
	}
	return key
}

// CachedRows has the fields Data, which nobody may modify, and WorkerName. Its method Release must be called.
type CachedRows = blockcache.Hit

// FindCachedRows is OpenRows without a copy or a wait. It returns false unless one block of the cache has the rows.
// It is not for the queries of RunWithRestart.
func (q *Query) FindCachedRows(chunk *Chunk, from, to int64) (hit CachedRows, isFound bool) {
	// Until a chunk's parts are gone, openProven chooses which root proves its rows.
	if q.cache == nil || from >= to || q.checkChunk(chunk) != nil || q.snapshot.RetainedParts(chunk) != nil ||
		q.CheckDeadline() != nil {
		return hit, false
	}
	key := getBlockKey(chunk, readTarget{kind: kindRows, keyField: q.snapshot.GetKeyField(chunk)})
	if hit, isFound = q.cache.FindHit(key, from, to); isFound {
		q.router.reads.addDemand(chunk.Version, gatewaycore.Demand{HitCount: 1})
	}
	return hit, isFound
}

// openBlocks opens bytes or rows that the root of chunk, which may be a part, proves.
func (q *Query) openBlocks(ctx context.Context, chunk *Chunk, target readTarget) (answerStream, error) {
	if q.cache == nil || target.from == target.to {
		return q.openStream(ctx, chunk, target)
	}
	request := blockcache.Request{
		Key:  getBlockKey(chunk, target),
		From: target.from, To: target.to, BytesPerKey: 1, Source: &blockSource{q, chunk, target},
	}
	if target.kind == kindRows {
		request.BytesPerKey = getBytesPerKey(chunk)
	}
	if chunk.Size <= maxWholeBlockSize && q.router.sharing.isHot(chunk, q.router.getTime()) {
		request.Extent = getWholeRange(chunk, target)
	}
	reader, err := q.cache.Open(ctx, request)
	if err != nil {
		return nil, err
	}
	if reader.IsHit() {
		q.router.reads.addDemand(chunk.Version, gatewaycore.Demand{HitCount: 1})
	}
	return &cachedStream{query: q, reader: reader}, nil
}

// getBytesPerKey assumes that the chunk's bytes are spread evenly over its keys.
func getBytesPerKey(chunk *Chunk) float64 {
	// The unsigned difference cannot overflow.
	return float64(chunk.Size) / float64(uint64(chunk.End-chunk.Start))
}

// cachedStream is the answerStream of a blockcache.Reader.
type cachedStream struct {
	query     *Query
	reader    *blockcache.Reader
	isStarted bool
}

func (s *cachedStream) getWorkerName() string { return s.reader.WorkerName() }

func (s *cachedStream) closeStream() { s.reader.Close() }

func (s *cachedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.reader.Read(buffer)
	if !s.isStarted && byteCount > 0 {
		if s.isStarted = s.query.tryStartAnswer(); !s.isStarted {
			return 0, gatewaycore.ErrRestart
		}
	}
	return byteCount, err
}

// blockSource implements blockcache.Source.
type blockSource struct {
	query  *Query
	chunk  *Chunk
	target readTarget
}

func (s *blockSource) OpenStream(ctx context.Context, from, to int64, isShared bool) (blockcache.Stream, error) {
	target := s.target
	target.from, target.to, target.isShared = from, to, isShared
	if isShared {
		return s.query.openSpread(ctx, s.chunk, target)
	}
	return s.query.openReader(ctx, s.chunk, target)
}

func (q *Query) openReader(ctx context.Context, chunk *Chunk, target readTarget) (blockcache.Stream, error) {
	stream, err := q.openStream(ctx, chunk, target)
	if err != nil {
		return nil, err
	}
	return workerStream{stream}, nil
}

// workerStream implements blockcache.Stream and blockcache.BufferedStream.
type workerStream struct{ *replicaStream }

func (s workerStream) WorkerName() string { return s.workerName }

func (s workerStream) IsBuffered() bool { return s.transfer.attempt.isShort }

func (s workerStream) Close() error {
	s.closeStream()
	return nil
}

// CanShare compares the versions, because a revert gives the same root other replicas.
func (s *blockSource) CanShare(other blockcache.Source) bool {
	owner := other.(*blockSource)
	return owner.chunk.Version == s.chunk.Version && owner.query.asOf == s.query.asOf
}

// SharesFailure excludes the deadline and the restart of the other query. A started answer waits longer for capacity.
func (s *blockSource) SharesFailure(other blockcache.Source, err error) bool {
	waitsLonger := s.query.isAnswerStarted.Load() && !other.(*blockSource).query.isAnswerStarted.Load()
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotRows) || errors.Is(err, ErrOverloaded) && !waitsLonger
}

func (s *blockSource) GetDeadline() time.Time { return s.query.Deadline() }

func (s *blockSource) NewTimeoutError() error { return s.query.newTimeoutError() }
