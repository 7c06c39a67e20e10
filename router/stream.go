package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

// replicaStream reads an answer from one replica at a time.
type replicaStream struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context

	read     *gatewaycore.Read
	attempts []*attempt
	// group is set with the first background attempt.
	group    attemptGroup
	failures map[string]failure
	// transfer receives the answer of the attempt that has won.
	transfer transfer
	// replacement has won against the slow transfer, which ends with errSlowWorker.
	replacement *attempt
	workerName  string
	// latestWorker is that of the latest transfer.
	latestWorker *Worker

	// offset counts the bytes returned.
	offset int64
	// rowsResumeOffset is the corresponding offset in the file of a rows answer.
	rowsResumeOffset int64
	// err is returned by every further Read.
	err error
}

// openStream returns once a worker has started to answer.
func (q *Query) openStream(ctx context.Context, chunk *Chunk, target readTarget) (*replicaStream, error) {
	s := &replicaStream{query: q, chunk: chunk, target: target, ctx: ctx}
	q.router.reads.countRead(chunk.Version)
	if chunk.IsPart() && target.countWholeRead != nil {
		target.countWholeRead()
	}
	request := q.newReadRequest(s.chunk)
	request.IsAnswerStarted, request.Size = &q.isAnswerStarted, target.estimateSize(chunk)
	if request.PreferredWorkerID = target.preferredWorkerID; target.mayRedirect {
		// Gateways then draw the same holder for one block, and each holder that they ask sends a copy.
		request.Seed = uint64(target.from)
	}
	request.IsUnconfirmed = target.recording != nil && target.recording.isUnconfirmed
	if s.target.kind == kindEngine {
		request.Engine, request.Operator, request.IsEligible = true, s.target.operator, s.target.isEligible
		request.HasRefused = func(worker *Worker) bool { return !errors.Is(s.failures[worker.Name].cause, ErrEngineFailed) }
	}
	if q.router.pool.IsDialBudgetLow() {
		request.IsConnected = s.isConnected
	}
	s.read = q.router.selector.StartRead(request, s, q.router.getTime())
	s.awaitFirstAnswer()
	if s.read.WasRefused() {
		q.router.reads.addDemand(chunk.Version, gatewaycore.Demand{RefusalCount: 1})
	}
	return s, s.err
}

func (s *replicaStream) getWorkerName() string { return s.workerName }

// getConnection returns that of an engine's transfer, or nil after its end.
func (s *replicaStream) getConnection() (connection *workerclient.Connection) {
	if s.transfer.attempt != nil {
		connection, _ = s.transfer.attempt.connection.(*workerclient.Connection)
	}
	return connection
}

func (s *replicaStream) closeStream() {
	s.transfer.release()
	if s.replacement != nil {
		s.replacement.releaseConnection()
	}
}

func (s *replicaStream) Read(buffer []byte) (int, error) {
	for s.err == nil {
		byteCount, err := s.transfer.readAnswer(buffer)
		// A voter's bytes reach the caller only through its agreementStream, and shared ones through a cachedStream.
		if s.offset == 0 && byteCount > 0 && s.target.operator == "" && !s.target.isShared && !s.query.tryStartAnswer() {
			s.err = gatewaycore.ErrRestart
			break
		}
		s.offset += int64(byteCount)
		switch {
		case err == io.EOF: //nolint:errorlint // A wrapped EOF is a broken connection.
			s.closeStream()
			s.read.Complete(s.query.router.getTime())
			s.err = io.EOF
			return byteCount, io.EOF
		case byteCount > 0 || err == nil:
			// The transfer repeats its error at the next Read.
			return byteCount, nil
		}
		s.resumeAnswer(err)
	}
	return 0, s.err
}

// resumeAnswer replaces the transfer after its failure, or sets s.err.
func (s *replicaStream) resumeAnswer(err error) {
	router, worker, refusedSize := s.query.router, s.transfer.attempt.worker, s.transfer.refusedSize
	hasProgressed := s.replacement == nil && s.recordProgress()
	s.transfer.release()
	now := router.getTime()
	s.err = cmp.Or(s.err, s.checkQueryEnd(now))
	if s.err != nil {
		return
	}
	if s.target.kind == kindEngine && s.offset > 0 {
		// Another engine need not repeat the bytes so far, so the engineStream decides.
		s.err = fmt.Errorf("%w: version %d: worker %s: the answer broke at offset %d: %s", ErrEngineFailed, s.chunk.Version, worker.Name, s.offset, err.Error())
		return
	}
	router.metrics.resumes.Inc()
	if s.replacement != nil {
		s.startTransfer(s.replacement)
		s.replacement = nil
		return
	}
	if errors.Is(err, errBufferRefused) {
		s.resumeWithBuffer(refusedSize)
		return
	}
	outcome := classifyTransferError(err)
	if outcome == gatewaycore.InvalidProof && (s.target.recording == nil || !s.target.recording.isUnconfirmed) {
		router.logInvalidProof(worker, s.chunk, err)
	}
	s.recordFailure(worker, ErrUnavailable, fmt.Sprintf("the answer broke at offset %d: %v", s.offset, err))
	s.read.FailTransfer(outcome, hasProgressed, now)
	s.awaitAnswer()
}

// resumeWithBuffer waits for size bytes of memory while the stream holds none, and then
// requests the incomplete row again, or sets s.err.
func (s *replicaStream) resumeWithBuffer(size int) {
	account := memorybudget.GetAccount(s.ctx)
	if s.err = account.ResizeBuffer(0, size); s.err != nil {
		return
	}
	s.read.RestartTransfer(s.query.router.getTime())
	s.awaitAnswer()
	if s.err != nil {
		_ = account.ResizeBuffer(size, 0) // A smaller size is never refused.
		return
	}
	s.transfer.bufferSize = size
}

// recordProgress reports whether the transfer has delivered bytes, after which new attempts then start.
func (s *replicaStream) recordProgress() bool {
	hasProgressed := s.getResumeOffset() > s.transfer.startOffset
	if hasProgressed {
		s.rowsResumeOffset = s.transfer.getRowsResumeOffset()
	}
	return hasProgressed
}

// findReplacement runs inside a read of the transfer. It returns nil if no faster replica has
// answered, so that the transfer continues, and an incomplete row is not lost.
func (s *replicaStream) findReplacement(now time.Duration) error {
	s.recordProgress()
	s.read.ReplaceSlowWinner(now)
	s.awaitAnswer()
	if s.replacement != nil {
		return errSlowWorker
	}
	return s.err
}

func classifyTransferError(err error) gatewaycore.Outcome {
	switch {
	case errors.Is(err, proof.ErrInvalid):
		return gatewaycore.InvalidProof
	case errors.Is(err, errUnreadResponse):
		return gatewaycore.Overloaded
	}
	return gatewaycore.Broken
}

// checkQueryEnd returns an error once the query's deadline has passed or the caller has cancelled it.
func (s *replicaStream) checkQueryEnd(now time.Duration) error {
	if now >= s.query.deadline {
		return s.query.newTimeoutError()
	}
	return s.ctx.Err()
}

func (q *Query) newTimeoutError() error {
	return fmt.Errorf("%w of %s", ErrQueryTimeout, q.snapshot.Settings().MaxQueryDuration)
}
