package router

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

// backupWindowSize is the part of an answer for which a primary and a backup compete.
const backupWindowSize = 256 << 10

// maxUnreadTime is how long an answer may wait for its first Read. The rest of
// workerapi.MinPreemptedStall is for the caller to drain the socket buffers.
const maxUnreadTime = workerapi.MinPreemptedStall / 4

// The limits of bufferRemainder. maxBufferedAnswerSize exceeds the socket buffers of an unread connection.
// maxAnswerMemory is for all queries of a Router.
const (
	maxBufferedAnswerSize = 16 << 20
	maxAnswerMemory       = 128 << 20
)

// engineStream reads an engine's answer. A silent or trickling engine may be computing, and another may
// be unable to repeat its bytes, so it is not abandoned. A backup reads the same answer from
// another replica meanwhile, and the first to complete the current window continues.
type engineStream struct {
	ctx           context.Context
	primary       *replicaStream
	cancelPrimary context.CancelFunc
	// backupDelay is the wait within one window before a backup starts. It doubles with each one, which
	// bounds the repeated work for an engine that pauses regularly.
	backupDelay time.Duration
	// window is nil between two windows.
	window *backupWindow
	// buffered is the result of bufferRemainder. It precedes unread.
	buffered ringBuffer
	// unread precedes the next bytes of primary.
	unread []byte
	// openedAt is zero after the first Read, and for a backup.
	openedAt time.Time
	// reservedBytes is the stream's share of Router.answerMemory.
	reservedBytes int64
}

// backupWindow is the race for backupWindowSize bytes from position on.
type backupWindow struct {
	position *replicaStream
	// timer starts the backups. It runs only during a Read, for remainingDelay in total.
	timer          *time.Timer
	remainingDelay time.Duration
	cancel         context.CancelFunc
	group          sync.WaitGroup

	mutex sync.Mutex
	// offset and digest describe the bytes returned so far.
	offset int64
	digest uint64
	// winner is a backup that has repeated those bytes, and passed them by unread or ended.
	winner *replicaStream
	unread []byte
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
	s.closeWindow()
	s.primary.closeStream()
	s.cancelPrimary()
	s.releaseBuffer()
}

func (s *engineStream) releaseBuffer() {
	s.buffered, s.unread = ringBuffer{}, nil
	if s.reservedBytes > 0 {
		s.primary.query.router.answerMemory.Release(s.reservedBytes)
		s.reservedBytes = 0
	}
}

// reopenLongAnswer precedes the first byte of an answer that has waited unread. Its worker may have aborted
// it behind the bytes in the socket buffers, which no engine need repeat. The answer is kept only if it ends,
// continues beyond those buffers, or arrives so slowly that it cannot have filled them.
func (s *engineStream) reopenLongAnswer() {
	start, startedAt := s.primary.clonePosition(), time.Now()
	data := make([]byte, backupWindowSize)
	var size int
	var err error
	for err == nil && size < len(data) && time.Since(startedAt) < workerapi.MinPreemptedStall {
		var count int
		count, err = s.Read(data[size:])
		size += count
	}
	mayBeAborted := size > 0 && errors.Is(err, ErrEngineFailed)
	if err == nil && size == len(data) {
		data = s.bufferRemainder(data)
		if data != nil {
			s.buffered = ringBuffer{data: data, size: len(data)}
			return
		}
		mayBeAborted = true
	}
	if !mayBeAborted {
		// The primary repeats err.
		s.unread = append(data[:size], s.unread...)
		return
	}
	s.closeStream()
	reopened, err := startEngineStream(s.ctx, start)
	if err != nil {
		s.primary, s.unread = start, nil
		return
	}
	*s = *reopened
}

// bufferRemainder appends to data all that the socket buffers can have held. It returns nil if the answer
// breaks or no memory is free, after which the stream must be closed.
func (s *engineStream) bufferRemainder(data []byte) []byte {
	deadline := time.Now().Add(s.primary.query.snapshot.Settings().AttemptTimeout())
	s.primary.isResumeDisabled = true
	defer func() { s.primary.isResumeDisabled = false }()
	for len(data) < maxBufferedAnswerSize && time.Now().Before(deadline) {
		size := len(data)
		if size == cap(data) {
			if !s.primary.query.router.answerMemory.TryAcquire(int64(size)) {
				return nil
			}
			s.reservedBytes += int64(size)
			data = append(make([]byte, 0, 2*size), data...)
		}
		byteCount, err := s.Read(data[size:cap(data)])
		data = data[:size+byteCount]
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return data
		}
		if err != nil {
			return nil
		}
	}
	return data
}

func (s *engineStream) Read(buffer []byte) (int, error) {
	hasWaited := !s.openedAt.IsZero() && time.Since(s.openedAt) >= maxUnreadTime
	s.openedAt = time.Time{}
	if hasWaited {
		s.reopenLongAnswer()
	}
	byteCount, err := s.readReplicas(buffer)
	if s.buffered.size == 0 {
		return byteCount, err
	}
	if byteCount > 0 || err == nil {
		// The buffer stays full until the answer ends: its worker would preempt a connection that is not read.
		s.buffered.exchangeBytes(buffer[:byteCount])
		return byteCount, nil
	}
	// The primary repeats err.
	byteCount = s.buffered.dequeueBytes(buffer)
	if s.buffered.size == 0 {
		s.releaseBuffer()
	}
	return byteCount, nil
}

// readReplicas returns the bytes that follow s.buffered, from the primary or a backup.
func (s *engineStream) readReplicas(buffer []byte) (int, error) {
	if len(s.unread) > 0 {
		byteCount := copy(buffer, s.unread)
		s.unread = s.unread[byteCount:]
		return byteCount, nil
	}
	if s.primary.offset == 0 || s.primary.err != nil {
		// Before the first byte, the primary bypasses a silent worker by itself.
		return s.primary.Read(buffer)
	}
	if s.window == nil {
		s.openWindow()
	}
	window, startedAt := s.window, time.Now()
	window.timer.Reset(window.remainingDelay)
	byteCount, err := s.primary.Read(buffer)
	window.timer.Stop()
	window.remainingDelay -= time.Since(startedAt)

	window.mutex.Lock()
	hasBackupWon := window.winner != nil
	window.offset, window.digest = s.primary.offset, s.primary.engineDigest.Sum64()
	isComplete := err != nil || window.offset >= window.position.offset+backupWindowSize
	if isComplete && !hasBackupWon {
		window.cancel()
	}
	window.mutex.Unlock()
	if isComplete || hasBackupWon {
		s.closeWindow()
	}
	if hasBackupWon {
		return s.readReplicas(buffer)
	}
	return byteCount, err
}

func (s *engineStream) openWindow() {
	ctx, cancel := context.WithCancel(s.ctx)
	window := &backupWindow{
		position: s.primary.clonePosition(), timer: time.NewTimer(s.backupDelay), remainingDelay: s.backupDelay, cancel: cancel,
		offset: s.primary.offset, digest: s.primary.engineDigest.Sum64(),
	}
	window.position.silentWorkers = append(window.position.silentWorkers, s.primary.latestWorker.Name)
	s.window = window
	window.group.Go(func() {
		select {
		case <-window.timer.C:
			s.runBackups(ctx, window)
		case <-ctx.Done():
		}
	})
}

// closeWindow makes a backup that has won the primary.
func (s *engineStream) closeWindow() {
	window, router := s.window, s.primary.query.router
	if window == nil {
		return
	}
	s.window = nil
	window.mutex.Lock()
	if window.winner == nil {
		window.cancel()
	}
	window.mutex.Unlock()
	window.group.Wait()
	if window.winner != nil {
		router.metrics.resumes.Inc()
		s.primary.read.RecordOvertakenWinner(router.getTime())
		s.primary.closeStream()
		s.primary, s.cancelPrimary, s.unread = window.winner, window.cancel, window.unread
		s.primary.silentWorkers = nil
	}
}

// runBackups starts one backup after another, until one has won or ctx ends.
func (s *engineStream) runBackups(ctx context.Context, window *backupWindow) {
	for {
		s.backupDelay *= 2
		if hasWon := window.runBackup(ctx); hasWon {
			s.cancelPrimary()
			return
		}
		if !ctxtime.Sleep(ctx, s.backupDelay) {
			return
		}
	}
}

// runBackup reports whether it has set winner. If its worker is slow too, it gets a backup of its own.
func (w *backupWindow) runBackup(ctx context.Context) bool {
	backup, err := startEngineStream(ctx, w.position.clonePosition())
	if err != nil {
		return false
	}
	data, err := io.ReadAll(io.LimitReader(backup, backupWindowSize))
	hasWon := err == nil && w.trySetWinner(ctx, backup.primary, data)
	if !hasWon {
		backup.closeStream()
	}
	return hasWon
}

// trySetWinner takes the whole window as stream has read it.
func (w *backupWindow) trySetWinner(ctx context.Context, stream *replicaStream, data []byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	returnedSize := w.offset - w.position.offset
	if ctx.Err() != nil || returnedSize > int64(len(data)) {
		return false
	}
	digest := w.position.clonePosition().engineDigest
	_, _ = digest.Write(data[:returnedSize]) // It never fails.
	if digest.Sum64() != w.digest {
		return false
	}
	w.winner, w.unread = stream, data[returnedSize:]
	return true
}

// clonePosition returns an unstarted stream that continues an engine's answer at the same offset.
func (s *replicaStream) clonePosition() *replicaStream {
	digest, _ := s.engineDigest.Clone() // It never fails.
	return &replicaStream{
		query: s.query, chunk: s.chunk, target: s.target, workerName: s.workerName,
		offset: s.offset, engineDigest: digest.(*maphash.Hash), silentWorkers: slices.Clone(s.silentWorkers),
	}
}
