package router

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/gateway/gatewaycore"
)

// engineBufferSize is all that is buffered of each source's answer.
const engineBufferSize = 32 << 10

// engineStream returns one engine's answer without agreement. If that answer breaks or is slow, it also asks another
// replica. It continues with whichever source first sends more than the returned prefix, so it never splices two different answers.
type engineStream struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context
	cancel context.CancelFunc

	// first is the stream that has opened the answer. Its goroutine starts at the first Read.
	first       *replicaStream
	firstWorker string
	goroutines  sync.WaitGroup
	blocks      chan engineBlock
	// leader has sent exactly the accepted bytes, and may have failed since.
	leader *engineSource
	// opening, if not nil, has no worker yet. Only one source at a time lacks one, so no two choose the same.
	opening     *engineSource
	sourceCount int
	// excludedWorkers holds the names of the workers that have a request, or whose last one has added no byte.
	excludedWorkers map[string]bool
	failures        []error

	// windowSize bytes have been accepted in windowTime of waiting. After windowLength, their rate is judged.
	windowSize               int64
	windowTime, windowLength time.Duration

	// accepted is the leader's last block. Read consumes its data.
	accepted engineBlock
	err      error
}

// engineSource is one request. Only proceed is shared with its goroutine.
type engineSource struct {
	// digest covers the first offset bytes of its answer.
	digest      hash.Hash
	offset      int64
	contentType string
	// proceed has room for one value, which makes the source read its next block. Closing it ends the source.
	proceed chan struct{}
}

// engineBlock is the result of one read of a source. worker is nil if no replica has answered.
type engineBlock struct {
	source      *engineSource
	worker      *Worker
	contentType string
	data        []byte
	err         error
}

// newEngineStream takes ownership of first, whose context cancel ends.
func newEngineStream(first *replicaStream, cancel context.CancelFunc) *engineStream {
	return &engineStream{
		query: first.query, chunk: first.chunk, target: first.target, ctx: first.ctx, cancel: cancel, first: first, firstWorker: first.workerName,
		blocks: make(chan engineBlock), excludedWorkers: map[string]bool{first.workerName: true}, windowLength: first.query.snapshot.Settings().SilenceTimeout(),
	}
}

func (s *engineStream) getWorkerName() string { return s.firstWorker }

func (s *engineStream) closeStream() {
	if s.leader == nil {
		s.first.closeStream()
	}
	s.cancel()
	s.goroutines.Wait()
}

func (s *engineStream) Read(buffer []byte) (int, error) {
	if s.leader == nil {
		s.leader = s.addSource()
		source := s.leader
		s.goroutines.Go(func() { s.readSource(source, s.first) })
	}
	for len(s.accepted.data) == 0 && s.err == nil {
		s.err = s.acceptNextBlock()
	}
	count := copy(buffer, s.accepted.data)
	if s.accepted.data = s.accepted.data[count:]; len(s.accepted.data) > 0 {
		return count, nil
	}
	return count, s.err
}

// acceptNextBlock returns io.EOF together with the last block.
func (s *engineStream) acceptNextBlock() error {
	if s.accepted.source != nil {
		s.continueSource(s.accepted)
	}
	for {
		if s.sourceCount == 0 && !s.startBackup() {
			return s.newError()
		}
		next, err := s.awaitBlock()
		switch {
		case err != nil:
			return err
		case errors.Is(next.err, gatewaycore.ErrRestart) || errors.Is(next.err, ErrQueryTimeout):
			return next.err
		case next.worker != nil:
			s.excludedWorkers[next.worker.Name] = true
		case s.sourceCount == 1:
			// The last source has tried every replica that was left.
			s.continueSource(next)
			return s.newError()
		}
		if next.source == s.opening {
			s.opening = nil
		}
		if !s.consumeBlock(&next) {
			s.continueSource(next)
			continue
		}
		s.accepted, s.windowSize = next, s.windowSize+int64(len(next.data))
		if next.err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return io.EOF
		}
		return nil
	}
}

func (s *engineStream) newError() error {
	if s.leader.offset == 0 {
		return s.failures[0]
	}
	details := strings.NewReplacer("\n", "; ", ErrEngineFailed.Error()+": ", "").Replace(errors.Join(s.failures...).Error())
	return fmt.Errorf("%w: %s", ErrEngineFailed, details)
}

// consumeBlock removes from block the bytes that have been accepted before, and reports whether the rest
// continues or ends the answer. It sets block.err if the source's answer is a different one.
func (s *engineStream) consumeBlock(block *engineBlock) (isAccepted bool) {
	source, leader, hasEnded := block.source, s.leader, block.err == io.EOF //nolint:errorlint // A wrapped EOF is a broken connection.
	knownCount := min(int64(len(block.data)), leader.offset-source.offset)
	source.addBytes(block.data[:knownCount])
	block.data, source.contentType = block.data[knownCount:], block.contentType
	if len(block.data) == 0 && !hasEnded {
		return false
	}
	if leader.offset == 0 {
		s.firstWorker = block.worker.Name
	} else if source != leader && (source.contentType != leader.contentType || !bytes.Equal(source.digest.Sum(nil), leader.digest.Sum(nil))) {
		block.err = fmt.Errorf("worker %s: the first %d bytes of its answer differ", block.worker.Name, leader.offset)
		return false
	}
	source.addBytes(block.data)
	s.leader = source
	return true
}

func (s *engineSource) addBytes(data []byte) {
	s.digest.Write(data)
	s.offset += int64(len(data))
}

// continueSource follows a block whose data is no longer needed.
func (s *engineStream) continueSource(block engineBlock) {
	if block.err == nil {
		block.source.proceed <- struct{}{}
		return
	}
	close(block.source.proceed)
	s.sourceCount--
	s.failures = append(s.failures, block.err)
	if block.source == s.leader && s.leader.offset > 0 && s.sourceCount == 0 && !s.hasCandidate() {
		// Its progress bounds the repeated requests.
		delete(s.excludedWorkers, block.worker.Name)
	}
}

// awaitBlock counts only the time that it waits, so a slow caller starts no backup.
func (s *engineStream) awaitBlock() (engineBlock, error) {
	for {
		startedAt := time.Now()
		select {
		case next := <-s.blocks:
			s.addWaitTime(time.Since(startedAt))
			return next, s.ctx.Err()
		case <-time.After(s.windowLength - s.windowTime):
			s.addWaitTime(time.Since(startedAt))
		case <-s.ctx.Done():
			return engineBlock{}, s.ctx.Err()
		}
	}
}

// addWaitTime doubles windowLength with each backup, which bounds the requests to engines that fail.
func (s *engineStream) addWaitTime(elapsed time.Duration) {
	if s.windowTime += elapsed; s.windowTime < s.windowLength {
		return
	}
	if float64(s.windowSize) < gatewaycore.MinExpectedThroughput*s.windowTime.Seconds() && s.startBackup() {
		s.windowLength *= 2
	}
	s.windowSize, s.windowTime = 0, 0
}

func (s *engineStream) hasCandidate() bool {
	return slices.ContainsFunc(s.query.rankReplicas(s.chunk), func(worker *Worker) bool { return !s.excludedWorkers[worker.Name] })
}

func (s *engineStream) addSource() *engineSource {
	s.sourceCount++
	return &engineSource{digest: sha256.New(), proceed: make(chan struct{}, 1)}
}

// startBackup returns false if no replica is left to ask, or if all are being asked.
func (s *engineStream) startBackup() bool {
	if s.opening != nil || !s.hasCandidate() {
		return false
	}
	source, target := s.addSource(), s.target
	s.opening, target.excludedWorkers = source, maps.Clone(s.excludedWorkers)
	s.goroutines.Go(func() {
		if stream, err := s.query.openStream(s.ctx, s.chunk, target); err != nil {
			s.submitBlock(engineBlock{source: source, err: err})
		} else if s.submitBlock(newEngineBlock(source, stream)) {
			s.readSource(source, stream)
		} else {
			stream.closeStream()
		}
	})
	return true
}

func newEngineBlock(source *engineSource, stream *replicaStream) engineBlock {
	return engineBlock{source: source, worker: stream.latestWorker, contentType: stream.transfer.attempt.response.ContentType}
}

func (s *engineStream) readSource(source *engineSource, stream *replicaStream) {
	defer stream.closeStream()
	next, buffer := newEngineBlock(source, stream), make([]byte, engineBufferSize)
	for {
		count, err := stream.Read(buffer)
		if next.worker, next.data, next.err = stream.latestWorker, buffer[:count], err; !s.submitBlock(next) {
			return
		}
	}
}

// submitBlock reports whether the source must read another block.
func (s *engineStream) submitBlock(next engineBlock) (mustProceed bool) {
	select {
	case s.blocks <- next:
	case <-s.ctx.Done():
	}
	if next.err == nil {
		select {
		case _, mustProceed = <-next.source.proceed:
		case <-s.ctx.Done():
		}
	}
	return mustProceed
}
