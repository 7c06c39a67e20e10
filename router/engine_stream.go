package router

import (
	"bytes"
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

// engineStream returns one engine's answer, for a query without agreement or for one voter. Further requests run beside
// a silent one, never instead of it, because no other may be able to repeat its bytes. A request continues the answer
// only if it has repeated all returned bytes, so the result is the whole answer of one request.
// engine_sources.go decides which requests start.
type engineStream struct {
	query  *Query
	chunk  *Chunk
	target readTarget
	ctx    context.Context
	cancel context.CancelFunc

	// sources are the running requests.
	sources    []*engineSource
	goroutines sync.WaitGroup
	blocks     chan engineBlock
	stalls     chan stalledRequest
	failures   []error
	// leader has sent exactly the accepted bytes, and may have failed since.
	leader *engineSource
	// askedWorkers is true for the name of a worker that may be asked again, because its failed request had added bytes.
	askedWorkers map[string]bool
	// isIrreproducible means that two requests have given different answers.
	isIrreproducible bool
	progress         progressWindow

	contentType, firstWorker string
	// accepted is the leader's last block. Read consumes its data.
	accepted engineBlock
	err      error
}

// openEngineStream returns once a worker has started to answer.
func (q *Query) openEngineStream(ctx context.Context, chunk *Chunk, target readTarget) (*engineStream, error) {
	s := &engineStream{
		query: q, chunk: chunk, target: target, blocks: make(chan engineBlock), stalls: make(chan stalledRequest, stallQueueLength),
		askedWorkers: map[string]bool{}, progress: progressWindow{length: q.snapshot.Settings().SilenceTimeout()},
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.startReplicaSource()
	if err := s.acceptNextBlock(); err != nil {
		s.closeStream()
		return nil, err
	}
	for _, other := range slices.Clone(s.sources) {
		if other != s.leader {
			s.removeSource(other)
		}
	}
	s.contentType = s.accepted.contentType
	return s, nil
}

func (s *engineStream) getWorkerName() string { return s.firstWorker }

func (s *engineStream) closeStream() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *engineStream) Read(buffer []byte) (int, error) {
	for len(s.accepted.data) == 0 && s.err == nil {
		s.continueSource(s.accepted)
		s.err = s.acceptNextBlock()
	}
	count := copy(buffer, s.accepted.data)
	if s.accepted.data = s.accepted.data[count:]; len(s.accepted.data) > 0 {
		return count, nil
	}
	return count, s.err
}

// acceptNextBlock returns io.EOF together with the last block. The first block is a header.
func (s *engineStream) acceptNextBlock() error {
	for hasFailedToOpen := false; len(s.sources) > 0 || s.startReplacement(hasFailedToOpen); {
		next, err := s.awaitBlock()
		switch {
		case err != nil:
			return err
		case errors.Is(next.err, gatewaycore.ErrRestart) || errors.Is(next.err, ErrQueryTimeout):
			return next.err
		}
		s.observeBlock(next)
		if s.consumeBlock(&next) {
			if s.accepted = next; next.isLast() {
				return io.EOF
			}
			return nil
		}
		hasFailedToOpen = next.source.kind == replicaSource && next.source.worker == nil
		s.continueSource(next)
	}
	return s.newError()
}

// awaitBlock counts only the time that it waits, so a slow caller starts no request.
func (s *engineStream) awaitBlock() (engineBlock, error) {
	for {
		startedAt := time.Now()
		var windowEnded <-chan time.Time
		if s.canFailOver() {
			windowEnded = time.After(s.progress.length - s.progress.waitTime)
		}
		var next engineBlock
		select {
		case next = <-s.blocks:
		case stalled := <-s.stalls:
			s.startDetour(stalled)
		case <-windowEnded:
		case <-s.ctx.Done():
		}
		if err := s.ctx.Err(); err != nil {
			return next, err
		}
		if windowEnded != nil && s.progress.recordWait(time.Since(startedAt), next) {
			s.startBackup()
		}
		if slices.Contains(s.sources, next.source) {
			return next, nil
		}
	}
}

// consumeBlock removes from block the bytes that have been accepted before, and reports whether the rest
// continues or ends the answer. It sets block.err if the source cannot continue it.
func (s *engineStream) consumeBlock(block *engineBlock) (isAccepted bool) {
	source, leader := block.source, s.leader
	if leader == nil {
		if isAccepted = block.err == nil; isAccepted {
			s.leader, s.firstWorker = source, block.worker.Name
		}
		return isAccepted
	}
	knownCount := min(int64(len(block.data)), leader.offset-source.offset)
	source.addBytes(block.data[:knownCount])
	if block.data = block.data[knownCount:]; len(block.data) == 0 && !block.isLast() {
		return false
	}
	switch {
	case leader.offset == 0:
		s.firstWorker = block.worker.Name
	case source == leader:
	case block.contentType != s.contentType || !bytes.Equal(source.digest.Sum(nil), leader.digest.Sum(nil)):
		s.isIrreproducible, source.hasAddedBytes = true, false
		block.err = fmt.Errorf("worker %s: its answer does not repeat the first %d bytes", block.worker.Name, leader.offset)
		return false
	case len(block.data) == 0 && !source.hasAddedBytes && s.target.operator == "":
		// An engine that fails can end its answer after a header that all have in common. Only an agreement can confirm that end.
		if source.kind == detourSource {
			// Further detours would end alike, so the stalled request counts as broken.
			s.removeSource(source.origin.source)
		}
		block.err = fmt.Errorf("worker %s: its answer ends at offset %d", block.worker.Name, leader.offset)
		return false
	}
	source.addBytes(block.data)
	s.leader, source.hasAddedBytes = source, true
	return true
}

// continueSource follows a block whose data is no longer needed.
func (s *engineStream) continueSource(block engineBlock) {
	source := block.source
	if block.err == nil {
		source.proceed <- struct{}{}
		return
	}
	s.removeSource(source)
	s.failures = append(s.failures, block.err)
	if source.worker != nil {
		s.askedWorkers[source.worker.Name] = source.hasAddedBytes
	}
}

func (s *engineStream) addSource(source *engineSource, open func(context.Context) (*replicaStream, error)) {
	ctx, cancel := context.WithCancel(s.ctx)
	source.cancel, source.digest, source.proceed = cancel, sha256.New(), make(chan struct{}, 1)
	s.sources = append(s.sources, source)
	s.goroutines.Go(func() { source.run(ctx, open, s.blocks) })
}

func (s *engineStream) removeSource(source *engineSource) {
	source.cancel()
	s.sources = slices.DeleteFunc(s.sources, func(other *engineSource) bool { return other == source })
}

func (s *engineStream) newError() error {
	if s.leader == nil || s.leader.offset == 0 {
		return s.failures[len(s.failures)-1]
	}
	details := strings.NewReplacer("\n", "; ", ErrEngineFailed.Error()+": ", "").Replace(errors.Join(s.failures...).Error())
	return fmt.Errorf("%w: %s", ErrEngineFailed, details)
}
