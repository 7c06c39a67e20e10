package relay

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// This file tells a worker when a stream's bytes have crossed its link. A write to a yamux stream only queues its frames.

// The layout of a frame's header, from the yamux specification.
const (
	frameHeaderSize     = 12
	frameTypeOffset     = 1
	frameStreamIDOffset = 4
	dataFrameType       = 0
)

// tunnelConn is the connection below a worker's tunnel.
type tunnelConn struct {
	sessionConn
	// streams maps the ID of each stream to its *tunnelStream.
	streams sync.Map
	sizer   frameSizer
	// waiterCount is the number of deliveries that are being watched.
	waiterCount atomic.Int64
}

// Write takes exactly one frame.
func (c *tunnelConn) Write(frame []byte) (int, error) {
	count, err := c.sessionConn.Write(frame)
	if len(frame) > frameHeaderSize && frame[frameTypeOffset] == dataFrameType {
		c.sizer.recordFrame(count, time.Now())
		if sender, found := c.streams.Load(binary.BigEndian.Uint32(frame[frameStreamIDOffset:])); found {
			sender.(*tunnelStream).sentCount.Add(int64(len(frame) - frameHeaderSize))
			sender.(*tunnelStream).wakeWriter()
		}
	}
	return count, err
}

// Close discards unacknowledged bytes that a budget still counts, which the kernel would otherwise deliver at any later time.
func (c *tunnelConn) Close() error {
	if c.waiterCount.Load() > 0 {
		c.getSocket().CloseWithReset()
	}
	return c.sessionConn.Close()
}

func (c *tunnelConn) getSocket() *socket.Conn { return c.NetConn().(*socket.Conn) }

// tunnelStream is a connection that a worker has accepted from a tunnel.
type tunnelStream struct {
	*stream
	tunnel *tunnelConn
	// Of the writtenCount bytes that Write has queued, sentCount have reached the tunnel's socket.
	writtenCount, sentCount atomic.Int64
	// unqueuedCount is the rest of the running Write.
	unqueuedCount atomic.Int64
	// windowWait measures the calls of yamux, which block while the relay's window is full.
	windowWait stopwatch
	// wakeups has room for one value, which follows each change of isSent.
	wakeups chan struct{}
}

func (c *tunnelConn) wrapStream(accepted *yamux.Stream) *tunnelStream {
	s := &tunnelStream{stream: &stream{inner: accepted}, tunnel: c, wakeups: make(chan struct{}, 1)}
	c.streams.Store(accepted.StreamID(), s)
	s.onClose = func() {
		s.waitUntilSent(s.writtenCount.Load())
		c.streams.Delete(accepted.StreamID())
		s.wakeWriter()
	}
	return s
}

// isSent is also true once no frame is counted any more.
func (s *tunnelStream) isSent(byteCount int64) bool {
	_, isCounted := s.tunnel.streams.Load(s.inner.StreamID())
	return s.sentCount.Load() >= byteCount || !isCounted || s.inner.Session().IsClosed()
}

func (s *tunnelStream) waitUntilSent(byteCount int64) {
	socket.PollUntil(func() bool { return s.isSent(byteCount) })
}

// MeasureSendState is that of socket.Conn. Bytes count as acknowledged once they reach the tunnel's socket, which
// takes only maxUnsentSize ahead of the link.
func (s *tunnelStream) MeasureSendState() socket.SendState {
	if _, isCounted := s.tunnel.streams.Load(s.inner.StreamID()); !isCounted || s.inner.Session().IsClosed() {
		return socket.SendState{}
	}
	sentCount := s.sentCount.Load()
	unsentSize := s.unqueuedCount.Load() + max(s.writtenCount.Load()-sentCount, 0)
	return socket.SendState{
		AcknowledgedSize: sentCount, UnsentSize: unsentSize, IsBusy: unsentSize > 0,
		ReaderLimitedTime: s.windowWait.getTotal(),
	}
}

// stopwatch sums intervals. It is safe for concurrent use.
type stopwatch struct {
	mutex sync.Mutex
	total time.Duration
	// startedAt is zero between intervals.
	startedAt time.Time
}

func (w *stopwatch) startInterval() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startedAt = time.Now()
}

func (w *stopwatch) endInterval() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.total, w.startedAt = w.total+time.Since(w.startedAt), time.Time{}
}

// getTotal includes a running interval.
func (w *stopwatch) getTotal() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.startedAt.IsZero() {
		return w.total
	}
	return w.total + time.Since(w.startedAt)
}

// WatchDelivery is that of socket.Conn. A stalled tunnel ends at its keep-alive timeout.
func (s *tunnelStream) WatchDelivery() (waitForDelivery func()) {
	s.tunnel.waiterCount.Add(1)
	byteCount := s.writtenCount.Load()
	return func() {
		defer s.tunnel.waiterCount.Add(-1)
		s.waitUntilSent(byteCount)
		s.tunnel.getSocket().WatchDelivery()()
	}
}
