package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/fathom-archive/chunksched/internal/gateway/gatewaycore"
)

// This file reads a chunk that workers hold only in parts. Its whole copies have the
// same bytes, so a read uses those as soon as the newest snapshot lists them.

// openProven opens the bytes or the rows of a chunk, from its replicas or its parts.
func (q *Query) openProven(ctx context.Context, chunk *Chunk, target readTarget) (answerStream, error) {
	parts := q.snapshot.Parts(chunk)
	if parts == nil || hasWholeCopies(q.router.selector.Snapshot(), chunk) {
		return q.openStream(ctx, chunk, target)
	}
	q.router.reads.countRead(chunk.Version)
	selected, targets := selectParts(parts, target)
	if len(selected) == 1 {
		return q.openPart(ctx, chunk, selected[0], targets[selected[0]])
	}
	joined := &joinedStream{remainingCount: len(selected)}
	joined.next, joined.stop = iter.Pull2(OpenInOrder(ctx, slices.Values(selected), func(ctx context.Context, part *Chunk) (*Reader, error) {
		stream, err := q.openPart(ctx, chunk, part, targets[part])
		return &Reader{stream: stream, isProven: true}, err
	}))
	if joined.advanceToNextPart(); joined.err != nil {
		joined.closeStream()
		return nil, joined.err
	}
	return joined, nil
}

func hasWholeCopies(newest *Snapshot, chunk *Chunk) bool {
	current := newest.Version(chunk.Version)
	return current != nil && len(current.Replicas) > 0 && newest.Parts(current) == nil
}

// partTarget names the same piece of an answer in a part and in its whole chunk.
type partTarget struct{ inPart, inWhole readTarget }

// selectParts returns the parts that overlap target, and at least one.
func selectParts(parts []*Chunk, target readTarget) (selected []*Chunk, targets map[*Chunk]partTarget) {
	targets = map[*Chunk]partTarget{}
	var offset int64
	for _, part := range parts {
		start, end, shift := part.Start, part.End, int64(0)
		if target.kind == kindBytes {
			start, end, shift = offset, offset+part.Size, offset
		}
		offset += part.Size
		piece := partTarget{target, target}
		piece.inWhole.from, piece.inWhole.to = max(target.from, start), min(target.to, end)
		piece.inPart.from, piece.inPart.to = piece.inWhole.from-shift, piece.inWhole.to-shift
		if piece.inWhole.from < piece.inWhole.to {
			selected, targets[part] = append(selected, part), piece
		}
	}
	if selected == nil {
		// No key of target is in the chunk, so any part proves the empty answer.
		selected, targets[parts[0]] = parts[:1], partTarget{target, target}
	}
	return selected, targets
}

// partStream reads one piece of an answer. Retired parts are not repaired, so it continues on
// a whole copy if the holders of its part fail.
type partStream struct {
	answerStream
	query  *Query
	ctx    context.Context
	whole  *Chunk
	target readTarget
	// offset counts the bytes returned.
	offset     int64
	readsWhole bool
	err        error
}

func (q *Query) openPart(ctx context.Context, whole, part *Chunk, target partTarget) (answerStream, error) {
	if hasWholeCopies(q.router.selector.Snapshot(), whole) {
		return q.openStream(ctx, whole, target.inWhole)
	}
	stream, err := q.openStream(ctx, part, target.inPart)
	s := &partStream{answerStream: stream, query: q, ctx: ctx, whole: whole, target: target.inWhole}
	if err != nil {
		err = s.switchToWholeCopy(err)
	}
	return s, err
}

func (s *partStream) Read(buffer []byte) (int, error) {
	for s.err == nil {
		byteCount, err := s.answerStream.Read(buffer)
		s.offset += int64(byteCount)
		if err == nil || err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return byteCount, err
		}
		s.closeStream()
		s.err = s.switchToWholeCopy(err)
		if byteCount > 0 {
			return byteCount, nil
		}
	}
	return 0, s.err
}

// switchToWholeCopy returns the cause unless a whole copy can take over.
func (s *partStream) switchToWholeCopy(cause error) error {
	if s.readsWhole || !errors.Is(cause, ErrUnavailable) && !errors.Is(cause, ErrOverloaded) {
		return cause
	}
	if !hasWholeCopies(s.query.router.selector.Snapshot(), s.whole) {
		return fmt.Errorf("%w (a part of version %d)", cause, s.whole.Version)
	}
	stream, err := s.query.openStream(s.ctx, s.whole, s.target)
	if err != nil {
		return err
	}
	s.answerStream, s.readsWhole = stream, true
	if skipped, err := io.CopyN(io.Discard, stream, s.offset); err == io.EOF { //nolint:errorlint // As in Read.
		return fmt.Errorf("%w: version %d has %d bytes of an answer of which its part had %d", ErrUnavailable, s.whole.Version, skipped, s.offset)
	} else if err != nil {
		return err
	}
	return nil
}

// joinedStream concatenates the answers of several parts.
type joinedStream struct {
	next           func() (*Reader, error, bool)
	stop           func()
	first, current *Reader
	// remainingCount parts follow current.
	remainingCount int
	err            error
}

// advanceToNextPart requires a remaining part.
func (s *joinedStream) advanceToNextPart() {
	s.current, s.err, _ = s.next()
	s.remainingCount--
	if s.first == nil {
		s.first = s.current
	}
}

func (s *joinedStream) getWorkerName() string { return s.first.WorkerName() }

func (s *joinedStream) closeStream() { s.stop() }

func (s *joinedStream) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 && s.err == nil {
		byteCount, s.err = s.current.Read(buffer)
		if s.err == io.EOF && s.remainingCount > 0 { //nolint:errorlint // A wrapped EOF is a broken connection.
			s.advanceToNextPart()
		}
	}
	return byteCount, s.err
}

// AwaitWholeCopies returns once each of chunks that is in parts has whole copies. A caller of OpenEngine for several
// chunks calls it first: a correction cancels the incomplete copies, and a query can restart only before its first byte.
func (q *Query) AwaitWholeCopies(ctx context.Context, chunks iter.Seq[*Chunk]) error {
	for chunk := range chunks {
		if q.snapshot.Parts(chunk) == nil {
			continue
		}
		replicas, err := q.rankWholeCopies(ctx, chunk)
		if err != nil {
			return err
		}
		if len(replicas) == 0 {
			return fmt.Errorf("%w: version %d was replaced before it had a whole copy", ErrUnavailable, chunk.Version)
		}
	}
	return nil
}

func (q *Query) rankWholeCopies(ctx context.Context, chunk *Chunk) ([]*Worker, error) {
	if err := q.checkChunk(chunk); err != nil {
		return nil, err
	}
	if err := q.awaitWholeCopies(ctx, chunk); err != nil {
		return nil, err
	}
	return q.router.selector.RankReplicas(q.newReadRequest(chunk), q.router.getTime()), nil
}

// awaitWholeCopies is for the readers that need a whole file.
func (q *Query) awaitWholeCopies(ctx context.Context, chunk *Chunk) error {
	if q.snapshot.Parts(chunk) == nil {
		return nil
	}
	timeout := fmt.Errorf("%w while it waited for whole copies of version %d", ErrQueryTimeout, chunk.Version)
	ctx, cancel := context.WithDeadlineCause(ctx, q.Deadline(), timeout)
	defer cancel()
	for number := q.snapshot.Number(); ; {
		newest, err := q.router.WaitForSnapshot(ctx, number)
		if err != nil {
			return context.Cause(ctx)
		}
		if hasWholeCopies(newest, chunk) {
			return nil
		}
		// A successor cancels the whole copies that are incomplete.
		if current := newest.Version(chunk.Version); current == nil || current.ReplacedAt != 0 {
			if q.restart.trySettle(stateRestarting) {
				return gatewaycore.ErrRestart
			}
			return nil
		}
		number = newest.Number() + 1
	}
}
