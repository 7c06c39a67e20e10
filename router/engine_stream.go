package router

import (
	"context"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// engineStream reads an engine's answer. A silent engine may be computing, and another may be
// unable to repeat its bytes, so it is not abandoned. A backup reads the same answer from
// another replica meanwhile, and the first to deliver the next byte continues.
type engineStream struct {
	ctx           context.Context
	primary       *replicaStream
	cancelPrimary context.CancelFunc
	// backupDelay is the silence before a backup starts. It doubles with each one, which
	// bounds the repeated work for an engine that pauses regularly.
	backupDelay time.Duration
}

// engineBackup is a stream that has passed the primary's offset by data, or has ended there.
type engineBackup struct {
	stream *replicaStream
	data   []byte
	// err is nil or io.EOF.
	err error
}

// startEngineStream starts primary, and returns once a worker has started to answer.
func startEngineStream(ctx context.Context, primary *replicaStream) (*engineStream, error) {
	primaryContext, cancel := context.WithCancel(ctx)
	if err := primary.startRead(primaryContext); err != nil {
		cancel()
		return nil, err
	}
	return &engineStream{ctx: ctx, primary: primary, cancelPrimary: cancel, backupDelay: primary.query.snapshot.Settings().SilenceTimeout()}, nil
}

func (s *engineStream) getWorkerName() string { return s.primary.getWorkerName() }

func (s *engineStream) closeStream() {
	s.primary.closeStream()
	s.cancelPrimary()
}

func (s *engineStream) Read(buffer []byte) (int, error) {
	if s.primary.offset == 0 || s.primary.err != nil {
		// Before the first byte, the primary bypasses a silent worker by itself.
		return s.primary.Read(buffer)
	}
	position := s.primary.clonePosition()
	position.silentWorkers = append(position.silentWorkers, s.primary.transfer.attempt.worker.Name)
	backupContext, cancelBackup := context.WithCancel(s.ctx)
	var (
		backup    *engineBackup
		hasWinner atomic.Bool
		group     sync.WaitGroup
	)
	group.Go(func() {
		backup = s.awaitBackup(backupContext, position)
		hasBackupWon := backup != nil && hasWinner.CompareAndSwap(false, true)
		if hasBackupWon {
			s.cancelPrimary()
		}
	})
	byteCount, err := s.primary.Read(buffer)
	hasPrimaryWon := hasWinner.CompareAndSwap(false, true)
	if hasPrimaryWon {
		cancelBackup()
		group.Wait()
		if backup != nil {
			backup.stream.closeStream()
		}
		return byteCount, err
	}
	group.Wait()
	s.replacePrimary(backup.stream, cancelBackup)
	return copy(buffer, backup.data), backup.err
}

func (s *engineStream) replacePrimary(stream *replicaStream, cancel context.CancelFunc) {
	router := stream.query.router
	router.metrics.resumes.Inc()
	s.primary.read.RecordOvertakenWinner(router.getTime())
	s.primary.closeStream()
	s.primary, s.cancelPrimary, stream.silentWorkers = stream, cancel, nil
}

// awaitBackup starts one backup after another until one has passed position. It returns nil if ctx ends.
func (s *engineStream) awaitBackup(ctx context.Context, position *replicaStream) (backup *engineBackup) {
	for backup == nil && ctxtime.Sleep(ctx, s.backupDelay) {
		s.backupDelay *= 2
		backup = runBackup(ctx, position.clonePosition())
	}
	return backup
}

// runBackup returns nil if stream fails. If its worker is silent too, it gets a backup of its own.
func runBackup(ctx context.Context, stream *replicaStream) *engineBackup {
	started, err := startEngineStream(ctx, stream)
	if err != nil {
		return nil
	}
	data := make([]byte, 1)
	byteCount, err := io.ReadFull(started, data)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
		started.closeStream()
		return nil
	}
	return &engineBackup{stream: started.primary, data: data[:byteCount], err: err}
}

// clonePosition returns an unstarted stream that continues an engine's answer at the same offset.
func (s *replicaStream) clonePosition() *replicaStream {
	digest, _ := s.engineDigest.Clone() // It never fails.
	return &replicaStream{
		query: s.query, chunk: s.chunk, target: s.target, workerName: s.workerName,
		offset: s.offset, engineDigest: digest.(*maphash.Hash), silentWorkers: slices.Clone(s.silentWorkers),
	}
}
