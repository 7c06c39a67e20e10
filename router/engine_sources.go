package router

import (
	"context"
	"hash"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
)

// This file starts the requests of an engineStream.

const (
	// engineBufferSize is all that is buffered of one worker's answer.
	engineBufferSize = 32 << 10
	// minWindowBytes in a silence timeout is far less than a share of a busy uplink, to which backups would only add load.
	minWindowBytes = 8 << 10
	// stallQueueLength only saves time, because a stalled request reports again after each silence timeout.
	stallQueueLength = 4
)

type sourceKind uint8

const (
	// replicaSource asks any replica. It is the first source, or replaces those whose workers have stopped.
	replicaSource sourceKind = iota
	// detourSource asks the worker of a request whose link has failed, through other nodes.
	detourSource
)

// engineSource is one request. Its goroutine uses only proceed.
type engineSource struct {
	kind sourceKind
	// origin is the request that a detourSource repeats.
	origin stalledRequest
	// worker is nil before the header.
	worker *Worker
	// digest covers the first offset bytes of its answer.
	digest        hash.Hash
	offset        int64
	hasAddedBytes bool
	// proceed has room for one value, which makes the source read its next block.
	proceed chan struct{}
	cancel  context.CancelFunc
}

// stalledRequest is an attempt of source whose worker answers only through other nodes.
type stalledRequest struct {
	source     *engineSource
	workerName string
}

// engineBlock is the header of a source, the result of one read, or its failure to open.
type engineBlock struct {
	source      *engineSource
	worker      *Worker
	contentType string
	data        []byte
	err         error
	// connection, if not nil, delivers the next block.
	connection *workerclient.Connection
}

func (b engineBlock) isLast() bool { return b.err == io.EOF } //nolint:errorlint // A wrapped EOF is a broken connection.

func (s *engineSource) addBytes(data []byte) {
	s.digest.Write(data)
	s.offset += int64(len(data))
}

func (s *engineSource) run(ctx context.Context, open func(context.Context) (*replicaStream, error), blocks chan<- engineBlock) {
	stream, err := open(ctx)
	if err != nil {
		s.submitBlock(ctx, blocks, engineBlock{source: s, err: err})
		return
	}
	defer stream.closeStream()
	var buffer []byte
	for next := (engineBlock{source: s, contentType: stream.transfer.attempt.response.ContentType}); ; {
		next.worker, next.connection = stream.latestWorker, stream.getConnection()
		if !s.submitBlock(ctx, blocks, next) {
			return
		}
		buffer = slices.Grow(buffer, engineBufferSize)
		count, err := stream.Read(buffer[:engineBufferSize])
		next.data, next.err = buffer[:count], err
	}
}

// submitBlock reports whether the source must read another block.
func (s *engineSource) submitBlock(ctx context.Context, blocks chan<- engineBlock, next engineBlock) (mustProceed bool) {
	select {
	case blocks <- next:
	case <-ctx.Done():
		return false
	}
	if next.err == nil {
		select {
		case <-s.proceed:
			return true
		case <-ctx.Done():
		}
	}
	return false
}

// canFailOver is false for a voter, whose agreement asks other operators. Before the first byte, a replicaStream fails over by itself.
func (s *engineStream) canFailOver() bool {
	return s.target.operator == "" && s.leader != nil && s.leader.offset > 0
}

// newSourceTarget limits the replicas of source to those for which isEligible holds.
func (s *engineStream) newSourceTarget(source *engineSource, isEligible func(*Worker) bool) readTarget {
	target := s.target
	target.isEligible = isEligible
	target.onStalledPath = func(worker *Worker) {
		select {
		case s.stalls <- stalledRequest{source, worker.Name}:
		default:
		}
	}
	return target
}

// startReplicaSource asks the workers that are not in askedWorkers, and then those that are joining the chunk's parts.
func (s *engineStream) startReplicaSource() {
	source, askedWorkers := &engineSource{kind: replicaSource}, maps.Clone(s.askedWorkers)
	target := s.newSourceTarget(source, func(worker *Worker) bool {
		_, wasAsked := askedWorkers[worker.Name]
		return !wasAsked
	})
	s.addSource(source, func(ctx context.Context) (*replicaStream, error) {
		for {
			askedCount := 0
			if len(s.chunk.Replicas) == 0 {
				askedCount = countOperators(s.query.rankReplicas(s.chunk))
			}
			stream, err := s.query.openStream(ctx, s.chunk, target)
			if err == nil || target.operator != "" {
				return stream, err
			}
			if err := s.query.awaitFurtherOperator(ctx, s.chunk, askedCount, err); err != nil {
				return nil, err
			}
		}
	})
}

// startReplacement returns false if no replica is left to ask. A worker is asked again only after all others, and after progress.
func (s *engineStream) startReplacement(hasFailedToOpen bool) bool {
	if !s.canFailOver() {
		return false
	}
	askedCount := len(s.askedWorkers)
	hasUnaskedReplica := slices.ContainsFunc(s.query.rankReplicas(s.chunk), func(worker *Worker) bool {
		_, wasAsked := s.askedWorkers[worker.Name]
		return !wasAsked
	})
	if hasFailedToOpen || !hasUnaskedReplica {
		maps.DeleteFunc(s.askedWorkers, func(_ string, canRetry bool) bool { return canRetry })
	}
	if hasFailedToOpen && len(s.askedWorkers) == askedCount {
		return false
	}
	s.startReplicaSource()
	return true
}

func (s *engineStream) startDetour(stalled stalledRequest) {
	hasDetour := slices.ContainsFunc(s.sources, func(other *engineSource) bool { return other.origin == stalled })
	if hasDetour || s.isIrreproducible || !slices.Contains(s.sources, stalled.source) {
		return
	}
	source := &engineSource{kind: detourSource, origin: stalled}
	target := s.newSourceTarget(source, func(worker *Worker) bool { return worker.Name == stalled.workerName })
	s.addSource(source, func(ctx context.Context) (*replicaStream, error) { return s.query.openStream(ctx, s.chunk, target) })
}

// startBackup follows a window without progress. No backup runs beside a running worker: its engine may be healthy,
// and a backup would occupy a slot that another engine then refuses to a query. Doubling the window bounds the requests.
func (s *engineStream) startBackup() {
	if !slices.ContainsFunc(s.sources, s.mayStillAnswer) {
		s.startReplicaSource()
		s.progress.length *= 2
	}
}

func (s *engineStream) mayStillAnswer(source *engineSource) bool {
	if source.worker == nil {
		// The read of a replicaSource bypasses silent replicas.
		return source.kind == replicaSource
	}
	router := s.query.router
	newest := router.workerIndex.findWorker(router.selector.Snapshot(), source.worker.Name)
	return newest != nil && router.selector.IsRunning(newest, router.getTime())
}

func (s *engineStream) observeBlock(block engineBlock) {
	if block.worker != nil {
		block.source.worker, s.askedWorkers[block.worker.Name] = block.worker, false
		s.progress.recordBlock(block)
	}
}

// progressWindow detects an answer that stalls or trickles.
type progressWindow struct {
	// byteCount bytes have arrived during waitTime, which ends at length.
	byteCount        int
	waitTime, length time.Duration
	// On a slow link, a block takes several windows. connection had received socketCount bytes at the last block or window.
	connection  *workerclient.Connection
	socketCount int64
}

// recordBlock starts the next window once the current one has reached minWindowBytes.
func (w *progressWindow) recordBlock(block engineBlock) {
	if w.connection = block.connection; w.connection != nil {
		w.socketCount = w.connection.GetReceivedCount()
	}
	if w.byteCount += len(block.data); w.byteCount >= minWindowBytes {
		w.byteCount, w.waitTime = 0, 0
	}
}

// recordWait takes the block, if any, that has ended the wait, and reports whether a window has ended without progress.
func (w *progressWindow) recordWait(elapsed time.Duration, block engineBlock) (isSlow bool) {
	if w.waitTime += elapsed; w.waitTime < w.length {
		return false
	}
	byteCount := int64(w.byteCount + len(block.data))
	if w.connection != nil {
		previousCount := w.socketCount
		w.socketCount = w.connection.GetReceivedCount()
		byteCount += w.socketCount - previousCount
	}
	w.byteCount, w.waitTime = 0, 0
	return byteCount < minWindowBytes
}
