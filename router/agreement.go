package router

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

const (
	// agreementQuorum is the number of operators that must send the same bytes.
	agreementQuorum = 2
	// agreementBlockSize is the unit of comparison, and all that is buffered of each answer.
	agreementBlockSize = 32 << 10
	// skipAgreementAdvice ends the error about an unconfirmed answer.
	skipAgreementAdvice = "to accept one worker's unverified answer, set require_agreement=false, or SkipAgreement in package router"
)

// agreementStream returns the blocks of an engine's answer on which two operators agree.
// It asks a further operator whenever those asked so far fail, differ or are slow, and then those that have failed.
type agreementStream struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context
	cancel context.CancelFunc

	// requests has the latest request to each operator.
	requests map[string]operatorRequest
	// timeouts runs across blocks, so that a voter cannot evade it by sending each just in time.
	timeouts *time.Ticker
	// A voter is the goroutine that reads one operator's answer. votingOperators are those
	// that have neither failed nor differed.
	voters          sync.WaitGroup
	votingOperators []string
	votes           chan vote
	// failures are those of the latest requests, the oldest first, and dissenters the workers whose answers lacked a quorum.
	failures   []voterFailure
	dissenters []string

	// accepted is the latest block with a quorum. Read consumes its data.
	accepted    vote
	firstWorker string
	err         error
}

type operatorRequest struct {
	// acceptedNumber is that of the accepted block at the time of the request.
	acceptedNumber int
	// isRepeat means that the previous request had the same acceptedNumber.
	isRepeat bool
	// hasUsedRetry means that one such repeat was made without voterFailure.hasExtraRetry.
	hasUsedRetry bool
}

type voterFailure struct {
	operator string
	err      error
	failedAt time.Time
	// hasExtraRetry means that another operator's long computation has failed since.
	hasExtraRetry bool
}

// blockID identifies an answer up to and including one block.
type blockID struct {
	// number counts from 1.
	number int
	digest [sha256.Size]byte
	isLast bool
}

// vote is one block of one operator's answer, or its failure.
type vote struct {
	id, previous          blockID
	data                  []byte
	operator, contentType string
	worker                *Worker
	err                   error
	// proceed has room for one value, which makes the voter read its next block.
	proceed chan struct{}
}

// openAgreement returns once the first block has a quorum.
func (q *Query) openAgreement(ctx context.Context, chunk *Chunk, target readTarget) (*Reader, error) {
	s := &agreementStream{query: q, chunk: chunk, target: target, votes: make(chan vote), requests: map[string]operatorRequest{}}
	if operatorCount := len(s.listUnaskedOperators()); operatorCount < agreementQuorum {
		cause := ErrNoAgreement
		if len(s.rankReplicas()) < int(q.snapshot.Dataset(chunk.Dataset()).Replicas) {
			// A retry can succeed after the repair.
			cause = ErrUnavailable
		}
		return nil, fmt.Errorf("%w: version %d has replicas at only %d known operators; %s", cause, chunk.Version, operatorCount, skipAgreementAdvice)
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.timeouts = time.NewTicker(q.snapshot.Settings().SilenceTimeout())
	for range agreementQuorum {
		s.startVoter()
	}
	if err := s.acceptNextBlock(); err != nil {
		s.closeStream()
		return nil, err
	}
	s.firstWorker = s.accepted.worker.Name
	return &Reader{stream: s, size: -1, contentType: s.accepted.contentType}, nil
}

func (s *agreementStream) getWorkerName() string { return s.firstWorker }

func (s *agreementStream) closeStream() {
	s.timeouts.Stop()
	s.cancel()
	s.voters.Wait()
}

func (s *agreementStream) Read(buffer []byte) (int, error) {
	if len(s.accepted.data) == 0 && !s.accepted.id.isLast && s.err == nil {
		s.err = s.acceptNextBlock()
	}
	if len(s.accepted.data) > 0 && !s.query.tryStartAnswer() {
		return 0, gatewaycore.ErrRestart
	}
	count := copy(buffer, s.accepted.data)
	s.accepted.data = s.accepted.data[count:]
	if len(s.accepted.data) == 0 && s.accepted.id.isLast {
		return count, io.EOF
	}
	return count, s.err
}

// acceptNextBlock collects votes until a successor of s.accepted has a quorum.
func (s *agreementStream) acceptNextBlock() error {
	// unmatched holds votes for the successor that all differ.
	var unmatched []vote
	startedAt := time.Now()
	for {
		if len(s.votingOperators) == len(unmatched) || len(s.votingOperators) < agreementQuorum {
			s.startVoter()
		}
		if len(s.votingOperators) == len(unmatched) {
			if err := s.recoverFromFailure(unmatched); err != nil {
				return err
			}
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-s.timeouts.C:
			switch hasStarted := s.startVoter(); {
			case hasStarted:
			case !s.canReachQuorum(unmatched) && s.tryRestart():
				return gatewaycore.ErrRestart
			case s.hasTimedOut(unmatched, time.Since(startedAt)):
				if err := s.recoverFromFailure(unmatched); err != nil {
					return err
				}
			}
		case next := <-s.votes:
			match := slices.IndexFunc(unmatched, func(other vote) bool { return other.id == next.id })
			switch {
			case errors.Is(next.err, gatewaycore.ErrRestart) || errors.Is(next.err, ErrQueryTimeout):
				return next.err
			case next.err != nil:
				s.recordVoterFailure(next, time.Since(startedAt))
			case next.id.number <= s.accepted.id.number && !next.id.isLast:
				// The voter has started late, or is slow.
				next.proceed <- struct{}{}
			case next.previous != s.accepted.id:
				s.dismissOutvotedVoters(next)
			case match < 0:
				unmatched = append(unmatched, next)
			default:
				s.accepted = next
				next.proceed <- struct{}{}
				unmatched[match].proceed <- struct{}{}
				s.dismissOutvotedVoters(slices.Delete(unmatched, match, match+1)...)
				return nil
			}
		}
	}
}

// recoverFromFailure returns nil if a further operator has joined the chunk's parts, and has been asked.
func (s *agreementStream) recoverFromFailure(unmatched []vote) error {
	cause := s.newError(unmatched)
	if !errors.Is(cause, ErrRejected) && s.ctx.Err() == nil && s.tryRestart() {
		return gatewaycore.ErrRestart
	}
	askedCount := countOperators(s.rankReplicas()) - len(s.listUnaskedOperators())
	if err := s.query.awaitFurtherOperator(s.ctx, s.chunk, askedCount, cause); err != nil {
		return err
	}
	if !s.startVoter() {
		return cause
	}
	return nil
}

// tryRestart reports whether the query starts again, because a later snapshot has replaced the version.
func (s *agreementStream) tryRestart() bool {
	newest := s.query.router.selector.Snapshot()
	return newest.Number() > s.query.snapshot.Number() && isReplaced(newest, s.chunk) && s.query.restart.trySettle(stateRestarting)
}

// canReachQuorum reports whether the next vote can match another without the return of a worker.
func (s *agreementStream) canReachQuorum(unmatched []vote) bool {
	return s.countComputingOperators(unmatched)+min(len(unmatched), 1) >= agreementQuorum
}

// countComputingOperators counts the voters that have a running worker, and no vote in unmatched.
func (s *agreementStream) countComputingOperators(unmatched []vote) int {
	return countOperators(slices.DeleteFunc(s.rankReplicas(), func(worker *Worker) bool {
		hasVoted := slices.ContainsFunc(unmatched, func(other vote) bool { return other.operator == worker.Operator })
		return hasVoted || !s.isRunning(worker) || !slices.Contains(s.votingOperators, worker.Operator)
	}))
}

// recordVoterFailure takes the elapsed wait for the current block. In a rolling restart, the earlier holders have
// returned when the next one fails. Each operator grants extra retries once for each block, which bounds the requests.
func (s *agreementStream) recordVoterFailure(failed vote, elapsed time.Duration) {
	request := s.requests[failed.operator]
	isFirstFailure := !request.isRepeat || s.accepted.id.number > request.acceptedNumber
	if isFirstFailure && elapsed >= s.query.snapshot.Settings().SilenceTimeout() {
		for index := range s.failures {
			s.failures[index].hasExtraRetry = true
		}
	}
	s.removeVoter(failed.operator)
	s.failures = append(s.failures, voterFailure{operator: failed.operator, err: failed.err, failedAt: time.Now()})
}

// hasTimedOut reports whether to stop waiting for the voters that have no vote in unmatched.
// An engine may compute for any time, but a paused worker must not hold a query that the others have answered.
func (s *agreementStream) hasTimedOut(unmatched []vote, elapsed time.Duration) bool {
	settings := s.query.snapshot.Settings()
	if len(s.votingOperators) < agreementQuorum {
		// The last vote can only select the error.
		return elapsed >= settings.HeartbeatInterval
	}
	return len(unmatched)+len(s.failures) >= agreementQuorum && elapsed >= settings.AttemptTimeout() && s.countComputingOperators(unmatched) == 0
}

func (s *agreementStream) isRunning(worker *Worker) bool {
	return s.query.router.selector.IsRunning(worker, s.query.router.getTime())
}

func (s *agreementStream) rankReplicas() []*Worker { return s.query.rankReplicas(s.chunk) }

func (s *agreementStream) listUnaskedOperators() (operators []string) {
	for _, worker := range s.rankReplicas() {
		if _, wasAsked := s.requests[worker.Operator]; worker.Operator != "" && !wasAsked && !slices.Contains(operators, worker.Operator) {
			operators = append(operators, worker.Operator)
		}
	}
	return operators
}

func (s *agreementStream) removeVoter(operator string) {
	s.votingOperators = slices.DeleteFunc(s.votingOperators, func(other string) bool { return other == operator })
}

// dismissOutvotedVoters takes votes that contradict a quorum.
func (s *agreementStream) dismissOutvotedVoters(dissents ...vote) {
	for _, dissent := range dissents {
		close(dissent.proceed)
		s.removeVoter(dissent.operator)
		s.dissenters = append(s.dissenters, dissent.worker.Name)
		s.query.router.selector.RecordOutvotedWorker(dissent.worker.ID, s.chunk.Version)
	}
}

// newError returns a voter's own error if no engine has answered at all, so that an invalid
// query fails as it does without agreement, or if a retry can supply the missing answer.
func (s *agreementStream) newError(unmatched []vote) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	dissenters := slices.Clone(s.dissenters)
	for _, dissent := range unmatched {
		dissenters = append(dissenters, dissent.worker.Name)
	}
	var failureDetails []string
	var causes []error
	for _, entry := range s.failures {
		failureDetails, causes = append(failureDetails, entry.err.Error()), append(causes, entry.err)
	}
	cause := chooseCause(causes)
	isTransient := errors.Is(cause, ErrOverloaded) || errors.Is(cause, ErrUnavailable)
	if len(dissenters) > 0 {
		failureDetails = append(failureDetails, skipAgreementAdvice)
	}
	if len(dissenters) == 0 || len(dissenters) == 1 && isTransient {
		return fmt.Errorf("%w: %s", cause, strings.ReplaceAll(strings.Join(failureDetails, "; "), cause.Error()+": ", ""))
	}
	return fmt.Errorf("%w: version %d: no other operator confirms the answers of the workers %s; %s",
		ErrNoAgreement, s.chunk.Version, strings.Join(dissenters, ", "), strings.Join(failureDetails, "; "))
}

// canRetry allows an operator two requests for each accepted block, besides its extra retries. The second
// is for a worker that has returned while the other engines were computing.
func (s *agreementStream) canRetry(entry voterFailure) bool {
	request := s.requests[entry.operator]
	switch {
	case errors.Is(entry.err, ErrRejected) || errors.Is(entry.err, ErrNoEngine):
		return false
	case s.accepted.id.number > request.acceptedNumber:
		return true
	case errors.Is(entry.err, ErrOverloaded):
		return false
	case !entry.hasExtraRetry && (request.hasUsedRetry || time.Since(entry.failedAt) < s.query.snapshot.Settings().SilenceTimeout()):
		return false
	}
	return slices.ContainsFunc(s.rankReplicas(), func(worker *Worker) bool {
		return worker.Operator == entry.operator && s.isRunning(worker)
	})
}

// startVoter returns false if no operator is left to ask.
func (s *agreementStream) startVoter() bool {
	target, isExtraRetry := s.target, false
	if operators := s.listUnaskedOperators(); len(operators) > 0 {
		target.operator = operators[0]
	} else if index := slices.IndexFunc(s.failures, s.canRetry); index >= 0 {
		target.operator, isExtraRetry = s.failures[index].operator, s.failures[index].hasExtraRetry
		s.failures = slices.Delete(s.failures, index, index+1)
	} else {
		return false
	}
	previous, wasAsked := s.requests[target.operator]
	isRepeat := wasAsked && previous.acceptedNumber == s.accepted.id.number
	s.requests[target.operator] = operatorRequest{acceptedNumber: s.accepted.id.number, isRepeat: isRepeat, hasUsedRetry: isRepeat && (previous.hasUsedRetry || !isExtraRetry)}
	s.votingOperators = append(s.votingOperators, target.operator)
	s.voters.Go(func() { s.runVoter(target) })
	return true
}

func (s *agreementStream) runVoter(target readTarget) {
	stream, err := s.query.openEngineStream(s.ctx, s.chunk, target)
	if err != nil {
		s.submitVote(vote{operator: target.operator, err: err})
		return
	}
	defer stream.closeStream()
	next, digest := vote{operator: target.operator, contentType: stream.contentType, proceed: make(chan struct{}, 1)}, sha256.New()
	fmt.Fprintln(digest, next.contentType)
	for {
		next.data, next.err = io.ReadAll(io.LimitReader(stream, agreementBlockSize))
		digest.Write(next.data)
		next.worker, next.previous = stream.accepted.worker, next.id
		next.id = blockID{number: next.id.number + 1, digest: [sha256.Size]byte(digest.Sum(nil)), isLast: len(next.data) < agreementBlockSize}
		mustProceed := s.submitVote(next)
		if !mustProceed {
			return
		}
	}
}

// submitVote reports whether the voter must read another block.
func (s *agreementStream) submitVote(next vote) (mustProceed bool) {
	select {
	case s.votes <- next:
	case <-s.ctx.Done():
	}
	if next.err != nil || next.id.isLast {
		return false
	}
	select {
	case _, mustProceed = <-next.proceed:
	case <-s.ctx.Done():
	}
	return mustProceed
}
