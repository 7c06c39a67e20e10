package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/fathom-archive/chunksched/internal/gatewaycore"
)

// Reader streams one chunk's part of an answer. If the worker fails or stalls,
// Read continues on another replica at the same offset. A Reader is not safe for
// concurrent use, and must be closed.
type Reader struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	// ctx is the caller's context, limited to the query's deadline.
	ctx    context.Context
	cancel context.CancelFunc

	read     *gatewaycore.Read
	attempts []*attempt
	results  chan *attempt
	failures map[string]failure
	// winner is the attempt being streamed, which started at the offset resumedAt.
	winner    *attempt
	resumedAt int64
	// winnerErr is an error that came with bytes, and is handled by the next Read.
	winnerErr  error
	stallTimer *time.Timer

	// offset counts the bytes returned. size is negative while it is unknown.
	offset, size int64
	contentType  string
	// err is returned by every further Read.
	err error
}

func (q *Query) openReader(ctx context.Context, chunk *Chunk, target readTarget) (*Reader, error) {
	if err := q.checkChunk(chunk); err != nil {
		return nil, err
	}
	r := &Reader{query: q, chunk: chunk, target: target, size: -1, results: make(chan *attempt)}
	if target.suffix == "" {
		r.size = target.to - target.from
	}
	r.ctx, r.cancel = context.WithDeadlineCause(ctx, q.Deadline(), ErrQueryTimeout)
	q.router.reads.countRead(chunk.Version)
	request := q.newReadRequest(chunk)
	request.Engine = target.engine != nil
	r.read = q.router.selector.StartRead(request, (*readDriver)(r), q.router.getTime())
	if r.awaitAnswer(); r.err != nil {
		r.cancel()
		return nil, r.err
	}
	r.contentType = r.winner.response.Header.Get("Content-Type")
	if !request.Engine {
		r.size = r.winner.response.ContentLength
	}
	return r, nil
}

// Size returns the length of the whole answer in bytes, or -1 for an engine's answer.
func (r *Reader) Size() int64 { return r.size }

// ContentType returns the media type that the worker gave the answer.
func (r *Reader) ContentType() string { return r.contentType }

// Read implements io.Reader. It returns io.EOF only after the complete answer.
func (r *Reader) Read(buffer []byte) (int, error) {
	for r.err == nil {
		byteCount, err := r.readFromWinner(buffer)
		r.offset += int64(byteCount)
		switch {
		case r.offset == r.size || r.size < 0 && err == io.EOF: //nolint:errorlint // A wrapped EOF is a broken connection.
			r.err = io.EOF
			return byteCount, io.EOF
		case byteCount > 0 || err == nil:
			r.winnerErr = err
			return byteCount, nil
		}
		r.resumeAnswer(err)
	}
	return 0, r.err
}

// readFromWinner runs the stall timer only while it waits for the worker, so
// the time that a slow caller spends between reads is never a stall.
func (r *Reader) readFromWinner(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	if r.winnerErr != nil {
		return 0, r.winnerErr
	}
	if r.query.router.selector.Snapshot().IsRevoked(r.winner.worker.Name) {
		return 0, errors.New("the worker is revoked")
	}
	if r.target.engine != nil {
		// An engine may compute for any time between two writes.
		return r.winner.response.Body.Read(buffer)
	}
	timeout := r.read.StallTimeout()
	if r.stallTimer == nil {
		r.stallTimer = time.AfterFunc(timeout, r.winner.cancel)
	} else {
		r.stallTimer.Reset(timeout)
	}
	byteCount, err := r.winner.response.Body.Read(buffer)
	if stalled := !r.stallTimer.Stop(); stalled && err != nil {
		err = fmt.Errorf("no data for %s", timeout)
	}
	return byteCount, err
}

// resumeAnswer replaces the winner after its failure, or sets r.err.
func (r *Reader) resumeAnswer(cause error) {
	broken := r.winner
	broken.releaseResources()
	r.winner, r.winnerErr, r.stallTimer = nil, nil, nil
	if r.ctx.Err() != nil {
		r.err = r.getContextError()
		return
	}
	detail := fmt.Sprintf("the answer broke at offset %d: %v", r.offset, cause)
	if r.target.engine != nil && r.offset > 0 {
		r.err = fmt.Errorf("%w: version %d: worker %s: %s", ErrEngineFailed, r.chunk.Version, broken.worker.Name, detail)
		return
	}
	r.query.router.metrics.resumes.Inc()
	r.recordFailure(broken.worker, ErrUnavailable, detail)
	r.read.Resume(r.offset > r.resumedAt, r.query.router.getTime())
	r.awaitAnswer()
}

func (r *Reader) getContextError() error {
	if errors.Is(context.Cause(r.ctx), ErrQueryTimeout) {
		return r.newTimeoutError()
	}
	return r.ctx.Err()
}

func (r *Reader) newTimeoutError() error {
	return fmt.Errorf("%w of %s", ErrQueryTimeout, r.query.snapshot.Settings().MaxQueryDuration)
}

// Close abandons the rest of the answer. It always returns nil.
func (r *Reader) Close() error {
	if r.winner != nil {
		r.winner.releaseResources()
	}
	r.cancel()
	r.winner, r.err = nil, fs.ErrClosed
	return nil
}
