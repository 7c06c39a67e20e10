package router

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"
)

// OpenFunc opens one chunk, normally with an Open method of a Query.
type OpenFunc func(ctx context.Context, chunk *Chunk) (*Reader, error)

// pendingOpen is an OpenFunc call. The fields after done are valid once it is closed.
type pendingOpen struct {
	chunk *Chunk
	// round and windowSize are those of the window at its start.
	round, windowSize int
	reservedBytes     int64
	startedAt         time.Time

	done    chan struct{}
	endedAt time.Time
	reader  *Reader
	err     error
}

// readAhead is the queue of chunks that are open or being opened.
type readAhead struct {
	ctx context.Context
	// queueCtx and cancel are set with the first goroutine.
	queueCtx context.Context
	cancel   context.CancelFunc
	open     OpenFunc
	yield    func(*Reader, error) bool
	queue    []*pendingOpen

	window windowController
	// unreservedCount elements of queue have no reservedBytes, and the others have that sum.
	unreservedCount int
	reservedBytes   int64
	// isEngine describes the latest Reader.
	isEngine bool
}

// OpenInOrder yields a Reader for each chunk, exactly once and in order. It opens from 4
// to 256 chunks ahead concurrently, as far as that shortens the loop's waits.
// It closes each Reader when the loop body returns.
// An error is the last value. A chunk that was unavailable or
// overloaded before the loop reached it is opened a second time.
func OpenInOrder(ctx context.Context, chunks iter.Seq[*Chunk], open OpenFunc) iter.Seq2[*Reader, error] {
	return func(yield func(*Reader, error) bool) {
		sequence := readAhead{ctx: ctx, open: open, yield: yield, window: windowController{size: minWindowSize}}
		defer sequence.closeRemaining()
		// Each chunk is held back by one iteration, so that a query of a single
		// chunk, the common case, starts no goroutine here.
		var previous *Chunk
		for chunk := range chunks {
			if previous != nil && !sequence.addChunk(previous) {
				return
			}
			previous = chunk
		}
		switch {
		case previous == nil:
		case len(sequence.queue) == 0:
			sequence.yieldReader(open(ctx, previous))
		default:
			running := sequence.addChunk(previous)
			for running && len(sequence.queue) > 0 {
				running = sequence.yieldOldest()
			}
		}
	}
}

// addChunk yields the oldest chunks until the window has room, and starts to open the chunk.
// Like the yield methods, it returns false once the iteration has ended.
func (r *readAhead) addChunk(chunk *Chunk) bool {
	if r.cancel == nil {
		r.queueCtx, r.cancel = context.WithCancel(r.ctx)
		r.window.roundStart = time.Now()
	}
	pending := &pendingOpen{chunk: chunk, done: make(chan struct{})}
	for len(r.queue) >= r.window.size || !r.tryReserveMemory(pending) {
		if !r.yieldOldest() {
			return false
		}
	}
	pending.round, pending.windowSize, pending.startedAt = r.window.round, r.window.size, time.Now()
	ctx, open := r.queueCtx, r.open
	go func() {
		defer close(pending.done)
		pending.reader, pending.err = open(ctx, chunk)
		pending.endedAt = time.Now()
	}()
	r.queue = append(r.queue, pending)
	return true
}

func (r *readAhead) tryReserveMemory(pending *pendingOpen) bool {
	if r.unreservedCount < minWindowSize {
		r.unreservedCount++
		return true
	}
	byteCount := estimateUnreadMemory(pending.chunk, r.isEngine)
	if !tryReserveReadAhead(byteCount, r.reservedBytes) {
		return false
	}
	pending.reservedBytes = byteCount
	r.reservedBytes += byteCount
	return true
}

// removeOldest returns once that open has ended.
func (r *readAhead) removeOldest() *pendingOpen {
	oldest := r.queue[0]
	<-oldest.done
	r.queue[0], r.queue = nil, r.queue[1:]
	if oldest.reservedBytes == 0 {
		r.unreservedCount--
	}
	r.reservedBytes -= oldest.reservedBytes
	readAheadBytes.Add(-oldest.reservedBytes)
	return oldest
}

func (r *readAhead) yieldOldest() bool {
	reachedAt := time.Now()
	oldest := r.removeOldest()
	wait := oldest.endedAt.Sub(reachedAt)
	if errors.Is(oldest.err, ErrOverloaded) && max(r.window.size, oldest.windowSize) > minWindowSize {
		return r.restartWindow(oldest)
	}
	// The replicas may have recovered while the earlier chunks were read.
	if wait <= 0 && (errors.Is(oldest.err, ErrUnavailable) || errors.Is(oldest.err, ErrOverloaded)) {
		return r.yieldReader(r.open(r.ctx, oldest.chunk))
	}
	sample := openSample{latency: oldest.endedAt.Sub(oldest.startedAt), wait: max(wait, 0), idle: max(-wait, 0)}
	r.window.recordOpen(oldest.round, sample, len(r.queue)+1, time.Now())
	return r.yieldReader(oldest.reader, oldest.err)
}

// restartWindow opens refused and the queued chunks again in a smaller window, because
// the window itself may have used up the replicas' capacity.
func (r *readAhead) restartWindow(refused *pendingOpen) bool {
	abandoned := slices.Insert(slices.Clone(r.queue), 0, refused)
	r.closeRemaining()
	r.window.stayBelow(refused.windowSize)
	for _, pending := range abandoned {
		if !r.addChunk(pending.chunk) {
			return false
		}
	}
	return true
}

func (r *readAhead) yieldReader(reader *Reader, err error) bool {
	if err != nil {
		r.yield(nil, err)
		return false
	}
	defer reader.Close()
	r.isEngine = !reader.isProven
	return r.yield(reader, nil)
}

func (r *readAhead) closeRemaining() {
	if r.cancel != nil {
		r.cancel()
		r.cancel = nil
	}
	for len(r.queue) > 0 {
		if pending := r.removeOldest(); pending.err == nil {
			pending.reader.Close()
		}
	}
}
