package router

import (
	"cmp"
	"context"
	"fmt"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// OpenBytes opens length bytes of a chunk of the pinned snapshot, from offset on.
// Like the other Open methods, it returns once a worker has started to answer,
// and ctx also governs the Reader.
func (q *Query) OpenBytes(ctx context.Context, chunk *Chunk, offset, length int64) (*Reader, error) {
	if err := q.checkChunk(chunk); err != nil {
		return nil, err
	}
	if offset < 0 || length <= 0 || length > chunk.Size-offset {
		return nil, fmt.Errorf("%w: offset %d and length %d are not a range within the %d bytes of version %d", ErrRejected, offset, length, chunk.Size, chunk.Version)
	}
	if err := CheckRoot(chunk); err != nil {
		return nil, err
	}
	stream, err := q.openProven(ctx, chunk, readTarget{kind: kindBytes, from: offset, to: offset + length})
	if err != nil {
		return nil, err
	}
	return &Reader{stream: stream, size: length, contentType: workerapi.BytesContentType, isProven: true}, nil
}

// CheckRoot returns ErrNoRoot for a chunk that was published without a root, until the leader has computed it.
func CheckRoot(chunk *Chunk) error {
	if !chunk.HasRoot() {
		return fmt.Errorf("%w: reads of version %d of [%d, %d) cannot be verified until the leader has hashed its object", ErrNoRoot, chunk.Version, chunk.Start, chunk.End)
	}
	return nil
}

// CheckRowFormat returns ErrNotRows if the snapshot shows that chunk is not JSON Lines.
func CheckRowFormat(chunk *Chunk) error {
	if chunk.Format != pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES && chunk.Format != pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED {
		return fmt.Errorf("%w: version %d of [%d, %d) is not in the JSON Lines format", ErrNotRows, chunk.Version, chunk.Start, chunk.End)
	}
	return nil
}

// OpenRows opens the rows of a JSON Lines chunk whose keys are in [from, to).
func (q *Query) OpenRows(ctx context.Context, chunk *Chunk, from, to int64) (*Reader, error) {
	if err := q.checkKeyRange(chunk, from, to); err != nil {
		return nil, err
	}
	if err := cmp.Or(CheckRowFormat(chunk), CheckRoot(chunk)); err != nil {
		return nil, err
	}
	keyField := q.snapshot.GetKeyField(chunk)
	stream, err := q.openProven(ctx, chunk, readTarget{kind: kindRows, from: from, to: to, keyField: keyField})
	if err != nil {
		return nil, err
	}
	return &Reader{stream: stream, size: -1, contentType: workerapi.RowsContentType, isProven: true}, nil
}

// EngineRequest is what a worker passes to its query engine.
type EngineRequest struct {
	Body []byte
	// ContentType and Accept are optional HTTP header values.
	ContentType, Accept string
	// SkipAgreement accepts the answer of one worker, which that worker can forge. It is for
	// a nondeterministic engine, or a chunk whose replicas have only one operator.
	SkipAgreement bool
}

// OpenEngine opens the answer of a worker's engine for the keys [from, to) of a chunk.
// That answer cannot be proven, so the Reader returns only bytes that the engines of two operators have
// sent, and otherwise fails with ErrNoAgreement. The request may run on several replicas, so it must have
// no side effects. With SkipAgreement, an answer that breaks, or whose worker stops, continues on a replica that repeats
// its bytes, and otherwise Read fails with ErrEngineFailed. For a chunk that is in parts, it first waits for the whole copies that it needs.
func (q *Query) OpenEngine(ctx context.Context, chunk *Chunk, from, to int64, request EngineRequest) (*Reader, error) {
	if err := q.checkKeyRange(chunk, from, to); err != nil {
		return nil, err
	}
	if err := q.awaitWholeCopies(ctx, chunk, request.countOperators()); err != nil {
		return nil, err
	}
	target := readTarget{kind: kindEngine, from: from, to: to, keyField: q.snapshot.GetKeyField(chunk), engine: &request}
	if !request.SkipAgreement {
		return q.openAgreement(ctx, chunk, target)
	}
	stream, err := q.openEngineStream(ctx, chunk, target)
	if err != nil {
		return nil, err
	}
	return &Reader{stream: stream, size: -1, contentType: stream.contentType}, nil
}

func (q *Query) checkKeyRange(chunk *Chunk, from, to int64) error {
	if from > to {
		return fmt.Errorf("%w: from %d is above to %d", ErrRejected, from, to)
	}
	return q.checkChunk(chunk)
}
