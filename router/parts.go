package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
)

// This file reads a chunk whose parts the pinned snapshot has. Its whole copies have the same bytes, so a
// read prefers those as soon as the newest snapshot lists them, and changes to the other form if one fails.

// openProven opens the bytes or the rows of a chunk, from its replicas or its parts.
func (q *Query) openProven(ctx context.Context, chunk *Chunk, target readTarget) (answerStream, error) {
	if q.snapshot.RetainedParts(chunk) == nil {
		return q.openBlocks(ctx, chunk, target)
	}
	if q.snapshot.Parts(chunk) != nil && !q.canVerifyWholeCopies(chunk) {
		target.countWholeRead = sync.OnceFunc(func() { q.router.reads.countRead(chunk.Version) })
		return q.openParts(ctx, chunk, target, true)
	}
	stream, err := q.openBlocks(ctx, chunk, target)
	return newFallbackStream(stream, err, func(error) (answerStream, error) { return q.openParts(ctx, chunk, target, false) })
}

func (q *Query) openParts(ctx context.Context, chunk *Chunk, target readTarget, mayReadWhole bool) (answerStream, error) {
	selected, targets := selectParts(q.snapshot.RetainedParts(chunk), target)
	openPart := func(ctx context.Context, part *Chunk) (answerStream, error) {
		if mayReadWhole {
			return q.openPiece(ctx, chunk, part, targets[part])
		}
		return q.openBlocks(ctx, part, targets[part].inPart)
	}
	if len(selected) == 1 {
		return openPart(ctx, selected[0])
	}
	joined := &joinedStream{remainingCount: len(selected)}
	joined.next, joined.stop = iter.Pull2(OpenInOrder(ctx, slices.Values(selected), func(ctx context.Context, part *Chunk) (*Reader, error) {
		stream, err := openPart(ctx, part)
		return &Reader{stream: stream, isProven: true}, err
	}))
	if joined.advanceToNextPart(); joined.err != nil {
		joined.closeStream()
		return nil, joined.err
	}
	return joined, nil
}

// hasWholeCopies reports whether newest lists the floor of whole copies.
func hasWholeCopies(newest *Snapshot, chunk *Chunk) bool {
	current := newest.Version(chunk.Version)
	return current != nil && len(current.Replicas) > 0 && newest.Parts(current) == nil
}

// isRootReplaced reports whether the root of chunk, which its parts do not prove, has been found wrong since.
func isRootReplaced(newest *Snapshot, chunk *Chunk) bool {
	current := newest.Version(chunk.Version)
	return current != nil && current.Root != chunk.Root
}

// canVerifyWholeCopies is hasWholeCopies for a read that needs a Merkle proof under the pinned root.
func (q *Query) canVerifyWholeCopies(chunk *Chunk) bool {
	newest := q.router.selector.Snapshot()
	return hasWholeCopies(newest, chunk) && !isRootReplaced(newest, chunk)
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

// openPiece opens the piece of an answer that one part has. Retired parts are not repaired, and whole copies can be lost too.
func (q *Query) openPiece(ctx context.Context, whole, part *Chunk, target partTarget) (answerStream, error) {
	if q.canVerifyWholeCopies(whole) {
		stream, err := q.openBlocks(ctx, whole, target.inWhole)
		return newFallbackStream(stream, err, func(error) (answerStream, error) { return q.openBlocks(ctx, part, target.inPart) })
	}
	stream, err := q.openBlocks(ctx, part, target.inPart)
	return newFallbackStream(stream, err, func(cause error) (answerStream, error) {
		if len(q.rankReplicas(whole)) == 0 || isRootReplaced(q.router.selector.Snapshot(), whole) {
			return nil, fmt.Errorf("%w (a part of version %d)", cause, whole.Version)
		}
		return q.openBlocks(ctx, whole, target.inWhole)
	})
}

// fallbackStream continues an answer on the chunk's other form, if the holders of the first fail.
type fallbackStream struct {
	answerStream
	// openFallback is nil once it was called.
	openFallback func(cause error) (answerStream, error)
	// offset counts the bytes returned.
	offset int64
	err    error
}

// newFallbackStream takes the results of opening the first form.
func newFallbackStream(first answerStream, err error, openFallback func(cause error) (answerStream, error)) (answerStream, error) {
	s := &fallbackStream{answerStream: first, openFallback: openFallback}
	if err != nil {
		err = s.switchToFallback(err)
	}
	return s, err
}

func (s *fallbackStream) Read(buffer []byte) (int, error) {
	for s.err == nil {
		byteCount, err := s.answerStream.Read(buffer)
		s.offset += int64(byteCount)
		if err == nil || err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return byteCount, err
		}
		s.closeStream()
		s.err = s.switchToFallback(err)
		if byteCount > 0 {
			return byteCount, nil
		}
	}
	return 0, s.err
}

// switchToFallback returns the cause unless the other form can take over.
func (s *fallbackStream) switchToFallback(cause error) error {
	openFallback := s.openFallback
	if s.openFallback = nil; openFallback == nil || !errors.Is(cause, ErrUnavailable) && !errors.Is(cause, ErrOverloaded) {
		return cause
	}
	stream, err := openFallback(cause)
	if err != nil {
		return err
	}
	s.answerStream = stream
	if skipped, err := io.CopyN(io.Discard, stream, s.offset); err == io.EOF { //nolint:errorlint // As in Read.
		return fmt.Errorf("%w: the parts and the whole copies differ: one answer ends after %d bytes, and the other had %d", ErrUnavailable, skipped, s.offset)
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
