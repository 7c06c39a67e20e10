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

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
)

const (
	// agreementQuorum is the number of operators that must send the same bytes.
	agreementQuorum = 2
	// agreementBlockSize is the unit of comparison, and all that is buffered of each answer.
	agreementBlockSize = 32 << 10
)

// agreementStream returns the blocks of an engine's answer on which two operators agree.
// It asks a further operator whenever those asked so far fail, differ or are slow.
type agreementStream struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context
	cancel context.CancelFunc

	unaskedOperators []string
	// timeouts runs across blocks, so that a voter cannot evade it by sending each just in time.
	timeouts *time.Ticker
	// A voter is the goroutine that reads one operator's answer. voterCount counts those
	// that have neither failed nor differed.
	voters     sync.WaitGroup
	voterCount int
	votes      chan vote
	// failures are the errors of voters, and dissenters the workers whose answers lacked a quorum.
	failures   []error
	dissenters []string

	// accepted is the latest block with a quorum. Read consumes its data.
	accepted    vote
	firstWorker string
	err         error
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
	id, previous        blockID
	data                []byte
	worker, contentType string
	err                 error
	// proceed has room for one value, which makes the voter read its next block.
	proceed chan struct{}
}

// openAgreement returns once the first block has a quorum.
func (q *Query) openAgreement(ctx context.Context, chunk *Chunk, target readTarget) (*Reader, error) {
	s := &agreementStream{query: q, chunk: chunk, target: target, votes: make(chan vote)}
	for _, worker := range q.router.selector.RankReplicas(q.newReadRequest(chunk), q.router.getTime()) {
		if worker.Operator != "" && !slices.Contains(s.unaskedOperators, worker.Operator) {
			s.unaskedOperators = append(s.unaskedOperators, worker.Operator)
		}
	}
	if len(s.unaskedOperators) < agreementQuorum {
		return nil, fmt.Errorf("%w: version %d has replicas at only %d known operators", ErrNoAgreement, chunk.Version, len(s.unaskedOperators))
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
	s.firstWorker = s.accepted.worker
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
	for {
		hasPendingVoter := s.voterCount > len(unmatched) && s.voterCount >= agreementQuorum
		if !hasPendingVoter && len(s.unaskedOperators) == 0 && s.voterCount == len(unmatched) {
			return s.newError(unmatched)
		}
		if !hasPendingVoter {
			s.startVoter()
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-s.timeouts.C:
			s.startVoter()
		case next := <-s.votes:
			match := slices.IndexFunc(unmatched, func(other vote) bool { return other.id == next.id })
			switch {
			case errors.Is(next.err, gatewaycore.ErrRestart) || errors.Is(next.err, ErrQueryTimeout):
				return next.err
			case next.err != nil:
				s.voterCount--
				s.failures = append(s.failures, next.err)
			case next.id.number <= s.accepted.id.number && !next.id.isLast:
				// The voter has started late, or is slow.
				next.proceed <- struct{}{}
			case next.previous != s.accepted.id:
				s.dismissVoters(next)
			case match < 0:
				unmatched = append(unmatched, next)
			default:
				s.accepted = next
				next.proceed <- struct{}{}
				unmatched[match].proceed <- struct{}{}
				s.dismissVoters(slices.Delete(unmatched, match, match+1)...)
				return nil
			}
		}
	}
}

func (s *agreementStream) dismissVoters(dissents ...vote) {
	for _, dissent := range dissents {
		close(dissent.proceed)
		s.voterCount--
		s.dissenters = append(s.dissenters, dissent.worker)
	}
}

// newError returns a voter's own error if no engine has answered at all, so that an
// invalid query fails as it does without agreement.
func (s *agreementStream) newError(unmatched []vote) error {
	s.dismissVoters(unmatched...)
	if len(s.dissenters) == 0 {
		return s.failures[0]
	}
	details := []string{"no other operator confirms the answers of the workers " + strings.Join(s.dissenters, ", ")}
	for _, err := range s.failures {
		details = append(details, err.Error())
	}
	return fmt.Errorf("%w: version %d: %s", ErrNoAgreement, s.chunk.Version, strings.Join(details, "; "))
}

// startVoter has no effect if every operator has been asked.
func (s *agreementStream) startVoter() {
	if len(s.unaskedOperators) == 0 {
		return
	}
	target := s.target
	target.operator, s.unaskedOperators = s.unaskedOperators[0], s.unaskedOperators[1:]
	s.voterCount++
	s.voters.Go(func() { s.runVoter(target) })
}

func (s *agreementStream) runVoter(target readTarget) {
	stream, err := s.query.openStream(s.ctx, s.chunk, target)
	if err != nil {
		s.submitVote(vote{err: err})
		return
	}
	defer stream.closeStream()
	next, digest := vote{contentType: stream.transfer.attempt.response.ContentType, proceed: make(chan struct{}, 1)}, sha256.New()
	fmt.Fprintln(digest, next.contentType)
	for {
		next.data, next.err = io.ReadAll(io.LimitReader(stream, agreementBlockSize))
		digest.Write(next.data)
		next.worker, next.previous = stream.workerName, next.id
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
