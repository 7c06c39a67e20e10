package router

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

var (
	errSlowWorker     = errors.New("the worker is much slower than another replica")
	errBufferRefused  = errors.New("no memory is free for a long row")
	errRevokedWorker  = errors.New("the worker is revoked")
	errUnreadResponse = errors.New("the worker ended a response that the caller was slow to read")
)

var (
	byteVerifiers = sync.Pool{New: func() any { return new(proof.Verifier) }}
	rowVerifiers  = sync.Pool{New: func() any { return new(rows.Verifier) }}
)

// transfer turns the response body of one attempt into the answer from startOffset on.
type transfer struct {
	stream      *replicaStream
	attempt     *attempt
	startOffset int64
	isStarted   bool
	// pendingSize is the number of bytes that a running readAnswer is about to return.
	pendingSize int64
	body        responseBody
	// One verifier is set unless an engine answers.
	byteVerifier *proof.Verifier
	rowVerifier  *rows.Verifier
	// bufferSize is the reserved memory of rowVerifier, and refusedSize what it needed at errBufferRefused.
	bufferSize, refusedSize int
	// answer is that verifier, or else body.
	answer io.Reader
	// err is returned by every further readAnswer.
	err error
}

func (s *replicaStream) startTransfer(winner *attempt) {
	if s.offset == 0 {
		s.workerName = winner.worker.Name
	}
	s.latestWorker = winner.worker
	s.transfer = transfer{stream: s, attempt: winner, startOffset: s.offset, body: responseBody{stream: s, attempt: winner, readAt: s.query.router.getTime()}}
}

// startReading takes a verifier only at the first read, because a query keeps many streams open ahead.
func (t *transfer) startReading() {
	s, target := t.stream, &t.stream.target
	s.read.StartTransfer(s.query.router.getTime())
	t.isStarted = true
	if target.recording != nil {
		if t.err = target.recording.startAnswer(t); t.err != nil {
			s.err = t.err
		}
	}
	switch target.kind {
	case kindEngine:
		t.answer = &t.body
	case kindBytes:
		t.byteVerifier = byteVerifiers.Get().(*proof.Verifier)
		t.byteVerifier.Reset(&t.body, s.chunk.Root, s.chunk.Size, target.from+s.offset, target.to)
		t.answer = t.byteVerifier
	default:
		t.rowVerifier = rowVerifiers.Get().(*rows.Verifier)
		t.rowVerifier.Reset(&t.body, rows.Query{
			Root: s.chunk.Root, Size: s.chunk.Size, KeyField: target.keyField, From: target.from, To: target.to, ResumeOffset: s.rowsResumeOffset,
			Memory: t,
		})
		t.answer = t.rowVerifier
	}
}

// readAnswer fills buffer from a verifier, which returns one frame at a time, so that the
// caller writes in large units and gets io.EOF together with the last bytes.
func (t *transfer) readAnswer(buffer []byte) (byteCount int, err error) {
	if !t.isStarted {
		t.startReading()
	}
	for t.err == nil && byteCount < len(buffer) {
		var count int
		t.pendingSize = int64(byteCount)
		count, t.err = t.answer.Read(buffer[byteCount:])
		t.pendingSize = 0
		if t.stream.replacement != nil {
			// The replacement's answer starts before these bytes.
			count, t.err = 0, errSlowWorker
		}
		byteCount += count
		if t.stream.target.kind == kindEngine {
			break
		}
	}
	return byteCount, t.err
}

// ReserveBuffer implements rows.MemoryLimit. It never waits, because transfers that hold one
// buffer while they wait for a larger one would deadlock. See resumeWithBuffer.
func (t *transfer) ReserveBuffer(size int) error {
	if size > 0 && size <= t.bufferSize {
		return nil
	}
	if !memorybudget.GetAccount(t.stream.ctx).TryResizeBuffer(t.bufferSize, size) {
		t.refusedSize = size
		return errBufferRefused
	}
	t.bufferSize = size
	return nil
}

func (t *transfer) getRowsResumeOffset() int64 {
	if t.rowVerifier == nil {
		return 0
	}
	return t.rowVerifier.GetResumeOffset()
}

// release returns the connection and the verifier. A second call has no effect.
func (t *transfer) release() {
	if t.attempt != nil {
		t.attempt.releaseConnection()
		if s := t.stream; s.offset > t.startOffset && s.target.kind != kindEngine {
			s.query.router.served.addBytes(t.attempt.worker, s.offset-t.startOffset)
			s.query.router.reads.addDemand(s.chunk.Version, gatewaycore.Demand{ByteCount: uint64(s.offset - t.startOffset)})
		}
	}
	if t.byteVerifier != nil {
		byteVerifiers.Put(t.byteVerifier)
	}
	if t.rowVerifier != nil {
		// This frees the buffer of a long line.
		t.rowVerifier.Reset(nil, rows.Query{})
		rowVerifiers.Put(t.rowVerifier)
	}
	if t.bufferSize > 0 {
		_ = t.ReserveBuffer(0) // A smaller size is never refused.
	}
	*t = transfer{}
}

// responseBody reads a worker's response, and fails if the worker stalls or trickles.
type responseBody struct {
	stream       *replicaStream
	attempt      *attempt
	receivedSize int64
	// creditedSize is the number of bytes of an incomplete TLS record that have counted as progress.
	creditedSize int
	// silentTime is the sum of the waits since the last progress.
	silentTime time.Duration
	// unreadTime is the sum of the times between waits for the worker, of which the last ended at readAt.
	unreadTime, readAt time.Duration
	// err is returned by every further Read, because io.ReadFull drops one that comes with bytes.
	err error
}

func (b *responseBody) Read(buffer []byte) (byteCount int, err error) {
	for b.err == nil && byteCount == 0 && len(buffer) > 0 {
		if b.attempt.connection.HasBufferedBody() {
			byteCount, b.err = b.attempt.connection.Read(buffer)
			b.stream.read.CountBufferedBytes(b.deductCredit(byteCount))
		} else {
			byteCount, b.err = b.awaitBytes(buffer)
		}
	}
	b.receivedSize += int64(byteCount)
	if recorded := b.stream.target.recording; recorded != nil {
		recorded.answer = append(recorded.answer, buffer[:byteCount]...)
	}
	return byteCount, b.err
}

// deductCredit returns how many of byteCount bytes of the body have not counted as progress before.
func (b *responseBody) deductCredit(byteCount int) int {
	creditedCount := min(byteCount, b.creditedSize)
	b.creditedSize -= creditedCount
	return byteCount - creditedCount
}

// awaitBytes measures only the time that it waits for the worker, so the time that a slow caller
// spends between reads is never a stall. It returns zero and nil if the wait must continue.
func (b *responseBody) awaitBytes(buffer []byte) (byteCount int, err error) {
	// The body of a frame is always buffered.
	s, router, connection := b.stream, b.stream.query.router, b.attempt.connection.(*workerclient.Connection)
	startedAt := router.getTime()
	if err := s.checkQueryEnd(startedAt); err != nil {
		return 0, err
	}
	if router.selector.Snapshot().IsRevoked(b.attempt.worker.Name) {
		return 0, errRevokedWorker
	}
	timeout, socketCount := s.read.StallTimeout(), connection.GetReceivedCount()
	connection.AbortOnCancel(s.ctx)
	if s.target.kind == kindEngine {
		// An engine's first byte comes with the header. It may then compute for any time between two writes.
		deadline := s.query.deadline
		if b.receivedSize == 0 {
			// A read of an HTTP chunk waits until buffer is full, which a slow link may not achieve within timeout.
			deadline, buffer = min(deadline, startedAt+timeout), buffer[:1]
		}
		connection.SetDeadline(router.startedAt.Add(deadline))
		err = router.runWatched(b.attempt, connection.Abort, func() (err error) {
			byteCount, err = connection.Read(buffer)
			return err
		})
	} else {
		connection.SetDeadline(router.startedAt.Add(min(s.query.deadline, startedAt+timeout)))
		byteCount, err = connection.Read(buffer)
	}
	now, progressSize := router.getTime(), b.deductCredit(byteCount)
	b.unreadTime, b.readAt = b.unreadTime+startedAt-b.readAt, now
	if errors.Is(err, os.ErrDeadlineExceeded) {
		if err := s.checkQueryEnd(now); err != nil {
			return byteCount, err
		}
		// The limit keeps a worker from passing off padding as progress.
		credit := min(int(connection.GetReceivedCount()-socketCount), workerclient.MaxRecordSize-b.creditedSize)
		b.creditedSize, progressSize, err = b.creditedSize+credit, progressSize+credit, nil
		if credit == 0 {
			router.startPathCheck(b.attempt.worker)
			if b.silentTime += timeout; s.read.IsStalled(b.silentTime) {
				return byteCount, fmt.Errorf("no data for %s", b.silentTime)
			}
		}
	}
	if progressSize > 0 {
		b.silentTime = 0
	}
	if err != nil && err != io.EOF && b.unreadTime >= workerapi.MinPreemptedStall/2 { //nolint:errorlint // A wrapped EOF is a broken connection.
		return byteCount, fmt.Errorf("%w: %w", errUnreadResponse, err)
	}
	if err != nil || s.target.kind == kindEngine {
		return byteCount, err
	}
	remaining := b.attempt.response.ContentLength - b.receivedSize - int64(byteCount)
	if s.read.ObserveTransfer(progressSize, now-startedAt, remaining, now) {
		return byteCount, s.findReplacement(now)
	}
	return byteCount, nil
}
