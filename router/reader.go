package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
)

var errSlowWorker = errors.New("the worker is much slower than another replica")

// Reader streams one chunk's part of an answer. If the worker fails, stalls or is
// much slower than others, Read continues on another replica at the same offset. A Reader is not safe for
// concurrent use, and must be closed.
type Reader struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context

	read     *gatewaycore.Read
	attempts []*attempt
	// group is set with the first background attempt.
	group    attemptGroup
	failures map[string]failure
	// winner is the attempt being streamed, which started at the offset resumedAt.
	winner    *attempt
	resumedAt int64
	// winnerErr is an error that came with bytes, and is handled by the next Read.
	winnerErr error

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
	if err := q.router.deferReadAhead(ctx); err != nil {
		return nil, err
	}
	r := &Reader{query: q, chunk: chunk, target: target, size: -1, ctx: ctx}
	if target.suffix == "" {
		r.size = target.to - target.from
	}
	q.router.reads.countRead(chunk.Version)
	request := q.newReadRequest(chunk)
	request.Engine = target.engine != nil
	if q.router.pool.IsDialBudgetLow() {
		request.IsConnected = q.router.isConnected
	}
	r.read = q.router.selector.StartRead(request, (*readDriver)(r), q.router.getTime())
	if r.awaitFirstAnswer(); r.err != nil {
		return nil, r.err
	}
	r.contentType = r.winner.response.ContentType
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
		if r.offset == 0 && byteCount > 0 && !r.query.restart.trySettle(stateCommitted) {
			r.err = gatewaycore.ErrRestart
			break
		}
		r.offset += int64(byteCount)
		switch {
		case r.offset == r.size || r.size < 0 && err == io.EOF: //nolint:errorlint // A wrapped EOF is a broken connection.
			r.winner.releaseConnection()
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

// readFromWinner measures only the time that it waits for the worker, so the
// time that a slow caller spends between reads is never a stall.
func (r *Reader) readFromWinner(buffer []byte) (int, error) {
	router, connection := r.query.router, r.winner.connection
	startedAt := router.getTime()
	switch err := r.checkQueryEnd(startedAt); {
	case err != nil:
		return 0, err
	case r.winnerErr != nil:
		return 0, r.winnerErr
	case router.selector.Snapshot().IsRevoked(r.winner.worker.Name):
		return 0, errors.New("the worker is revoked")
	case connection.HasBufferedBody():
		return connection.Read(buffer)
	}
	// An engine may compute for any time between two writes.
	deadline, timeout := r.query.deadline, r.read.StallTimeout()
	if r.target.engine == nil {
		deadline = min(deadline, startedAt+timeout)
	}
	connection.AbortOnCancel(r.ctx)
	connection.SetDeadline(router.startedAt.Add(deadline))
	byteCount, err := connection.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("no data for %s", timeout)
	}
	if remaining := r.size - r.offset - int64(byteCount); err == nil && remaining > 0 {
		if now := router.getTime(); r.read.ObserveTransfer(byteCount, now-startedAt, remaining, now) {
			err = errSlowWorker
		}
	}
	return byteCount, err
}

// resumeAnswer replaces the winner after its failure, or sets r.err.
func (r *Reader) resumeAnswer(cause error) {
	broken := r.winner
	broken.releaseConnection()
	r.winner, r.winnerErr = nil, nil
	if r.err = r.checkQueryEnd(r.query.router.getTime()); r.err != nil {
		return
	}
	detail := fmt.Sprintf("the answer broke at offset %d: %v", r.offset, cause)
	if r.target.engine != nil && r.offset > 0 {
		r.err = fmt.Errorf("%w: version %d: worker %s: %s", ErrEngineFailed, r.chunk.Version, broken.worker.Name, detail)
		return
	}
	r.query.router.metrics.resumes.Inc()
	if now := r.query.router.getTime(); errors.Is(cause, errSlowWorker) {
		r.read.ReplaceSlowWinner(now)
	} else {
		r.recordFailure(broken.worker, ErrUnavailable, detail)
		r.read.Resume(r.offset > r.resumedAt, now)
	}
	r.awaitAnswer()
}

// checkQueryEnd returns an error once the query's deadline has passed or the caller has cancelled it.
func (r *Reader) checkQueryEnd(now time.Duration) error {
	if now >= r.query.deadline {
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
		r.winner.releaseConnection()
	}
	r.winner, r.err = nil, fs.ErrClosed
	return nil
}
