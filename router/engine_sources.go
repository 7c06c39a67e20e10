package router

import (
	"context"
	"hash"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/gateway/workerclient"
)

// This file starts the requests of an engineStream.

const (
	// engineBufferSize is all that is buffered of one worker's answer.
	engineBufferSize = 32 << 10
	// backupBlockSize is how much of an answer two operators must have agreed on before it overtakes a running one.
	// Engines whose row order varies rarely do, and could not complete the answer.
	backupBlockSize = 256 << 10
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
	// agreedSource runs beside a slow source. That one's engine may be healthy, so a single other worker must not replace it.
	agreedSource
)

// engineSource is one request. Its goroutine uses only kind and proceed.
type engineSource struct {
	kind sourceKind
	// origin is the request that a detourSource repeats.
	origin stalledRequest
	// worker is nil before the header, and for an agreedSource.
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

func (s *engineSource) run(ctx context.Context, open func(context.Context) (*Reader, error), blocks chan<- engineBlock) {
	reader, err := open(ctx)
	if err != nil {
		s.submitBlock(ctx, blocks, engineBlock{source: s, err: err})
		return
	}
	defer reader.Close()
	var buffer []byte
	for next := (engineBlock{source: s, contentType: reader.contentType}); ; {
		switch stream := reader.stream.(type) {
		case *agreementStream:
			next.worker = stream.accepted.worker
		case *replicaStream:
			next.worker, next.connection = stream.latestWorker, stream.getConnection()
		}
		if !s.submitBlock(ctx, blocks, next) {
			return
		}
		if s.kind == agreedSource {
			next.data, next.err = readAgreedBlock(reader)
			continue
		}
		buffer = slices.Grow(buffer, engineBufferSize)
		count, err := reader.Read(buffer[:engineBufferSize])
		next.data, next.err = buffer[:count], err
	}
}

// readAgreedBlock returns no data with a failure.
func readAgreedBlock(reader io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, backupBlockSize))
	switch {
	case err != nil:
		return nil, err
	case len(data) < backupBlockSize:
		return data, io.EOF
	}
	return data, nil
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

func (q *Query) openEngineReplica(ctx context.Context, chunk *Chunk, target readTarget) (*Reader, error) {
	stream, err := q.openStream(ctx, chunk, target)
	if err != nil {
		return nil, err
	}
	return &Reader{stream: stream, size: -1, contentType: stream.transfer.attempt.response.ContentType}, nil
}

// startReplicaSource asks the workers that are not in askedWorkers, and then those that are joining the chunk's parts.
func (s *engineStream) startReplicaSource() {
	source, askedWorkers := &engineSource{kind: replicaSource}, maps.Clone(s.askedWorkers)
	target := s.newSourceTarget(source, func(worker *Worker) bool {
		_, wasAsked := askedWorkers[worker.Name]
		return !wasAsked
	})
	s.addSource(source, func(ctx context.Context) (*Reader, error) {
		for {
			askedCount := 0
			if len(s.chunk.Replicas) == 0 {
				askedCount = countOperators(s.query.rankReplicas(s.chunk))
			}
			reader, err := s.query.openEngineReplica(ctx, s.chunk, target)
			if err == nil || target.operator != "" {
				return reader, err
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
	s.addSource(source, func(ctx context.Context) (*Reader, error) { return s.query.openEngineReplica(ctx, s.chunk, target) })
}

// startBackup follows a window without progress. It doubles the window, which bounds the requests beside a healthy engine that pauses.
func (s *engineStream) startBackup() {
	isOpening := func(source *engineSource) bool { return source.kind == replicaSource && source.worker == nil }
	switch {
	case slices.ContainsFunc(s.sources, isOpening):
		// Its read bypasses silent replicas.
		return
	case !slices.ContainsFunc(s.sources, s.hasRunningWorker):
		s.startReplicaSource()
	case s.isIrreproducible || s.findAgreedSource() != nil:
		return
	default:
		request := *s.target.engine
		request.SkipAgreement = false
		s.addSource(&engineSource{kind: agreedSource}, func(ctx context.Context) (*Reader, error) {
			return s.query.OpenEngine(ctx, s.chunk, s.target.from, s.target.to, request)
		})
	}
	s.progress.length *= 2
}

func (s *engineStream) hasRunningWorker(source *engineSource) bool {
	if source.worker == nil {
		return source.hasAddedBytes
	}
	router := s.query.router
	newest := router.workerIndex.findWorker(router.selector.Snapshot(), source.worker.Name)
	return newest != nil && router.selector.IsRunning(newest, router.getTime())
}

func (s *engineStream) findAgreedSource() *engineSource {
	if index := slices.IndexFunc(s.sources, func(source *engineSource) bool { return source.kind == agreedSource }); index >= 0 {
		return s.sources[index]
	}
	return nil
}

// observeBlock cancels a backup that has added nothing by the time that a worker's answer flows again.
func (s *engineStream) observeBlock(block engineBlock) {
	if block.source.kind == agreedSource || block.worker == nil {
		return
	}
	block.source.worker, s.askedWorkers[block.worker.Name] = block.worker, false
	if !s.progress.recordBlock(block) {
		return
	}
	if backup := s.findAgreedSource(); backup != nil && !backup.hasAddedBytes {
		s.removeSource(backup)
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

// recordBlock reports whether the window has reached minWindowBytes, and then starts the next.
func (w *progressWindow) recordBlock(block engineBlock) bool {
	if w.connection = block.connection; w.connection != nil {
		w.socketCount = w.connection.GetReceivedCount()
	}
	if w.byteCount += len(block.data); w.byteCount < minWindowBytes {
		return false
	}
	w.byteCount, w.waitTime = 0, 0
	return true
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
