package router

import (
	"context"
	"errors"
	"iter"
)

// readAheadChunks is the number of chunks that OpenInOrder keeps open. Their
// bytes wait in socket buffers, under TCP flow control.
const readAheadChunks = 4

// OpenFunc opens one chunk, normally with an Open method of a Query.
type OpenFunc func(ctx context.Context, chunk *Chunk) (*Reader, error)

// pendingOpen is an OpenFunc call. reader and err are valid once done is closed.
type pendingOpen struct {
	chunk  *Chunk
	done   chan struct{}
	reader *Reader
	err    error
}

// readAhead is the queue of chunks that are open or being opened.
type readAhead struct {
	ctx context.Context
	// cancel is set with the first goroutine.
	cancel context.CancelFunc
	open   OpenFunc
	yield  func(*Reader, error) bool
	queue  []*pendingOpen
}

// OpenInOrder yields a Reader for each chunk, exactly once and in order, and
// opens a few chunks ahead concurrently.
// It closes each Reader when the loop body returns.
// An error is the last value. A chunk that was unavailable or
// overloaded before the loop reached it is opened a second time.
func OpenInOrder(ctx context.Context, chunks iter.Seq[*Chunk], open OpenFunc) iter.Seq2[*Reader, error] {
	return func(yield func(*Reader, error) bool) {
		window := readAhead{ctx: ctx, open: open, yield: yield}
		defer window.closeRemaining()
		// Each chunk is held back by one iteration, so that a query of a single
		// chunk, the common case, starts no goroutine here.
		var previous *Chunk
		for chunk := range chunks {
			if previous != nil && !window.addChunk(previous) {
				return
			}
			previous = chunk
		}
		switch {
		case previous == nil:
		case len(window.queue) == 0:
			window.yieldReader(open(ctx, previous))
		default:
			running := window.addChunk(previous)
			for running && len(window.queue) > 0 {
				running = window.yieldOldest()
			}
		}
	}
}

// addChunk starts to open the chunk, and yields the oldest if the queue is full.
// Like the yield methods, it returns false once the iteration has ended.
func (w *readAhead) addChunk(chunk *Chunk) bool {
	pending := &pendingOpen{chunk: chunk, done: make(chan struct{})}
	if w.cancel == nil {
		w.ctx, w.cancel = context.WithCancel(w.ctx)
	}
	ctx, open := w.ctx, w.open
	go func() {
		defer close(pending.done)
		pending.reader, pending.err = open(ctx, chunk)
	}()
	w.queue = append(w.queue, pending)
	return len(w.queue) < readAheadChunks || w.yieldOldest()
}

func (w *readAhead) yieldOldest() bool {
	oldest := w.queue[0]
	w.queue = w.queue[1:]
	select {
	case <-oldest.done:
		// The replicas may have recovered while the earlier chunks were read.
		if errors.Is(oldest.err, ErrUnavailable) || errors.Is(oldest.err, ErrOverloaded) {
			return w.yieldReader(w.open(w.ctx, oldest.chunk))
		}
	default:
		<-oldest.done
	}
	return w.yieldReader(oldest.reader, oldest.err)
}

func (w *readAhead) yieldReader(reader *Reader, err error) bool {
	if err != nil {
		w.yield(nil, err)
		return false
	}
	defer reader.Close()
	return w.yield(reader, nil)
}

func (w *readAhead) closeRemaining() {
	if w.cancel != nil {
		w.cancel()
	}
	for _, pending := range w.queue {
		<-pending.done
		if pending.err == nil {
			pending.reader.Close()
		}
	}
}
