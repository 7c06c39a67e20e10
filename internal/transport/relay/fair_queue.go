package relay

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// This file shares a worker's uplink among the streams of a tunnel. yamux has one FIFO for all streams, so each
// keeps at most one frame in it, and the frames shrink until a round of all streams is short.

const (
	// minFrameSize keeps the headers of yamux and TLS below 2%.
	minFrameSize = 2 << 10
	// rateInterval is the time constant of the measured rate, and roundDuration the time for one frame of each stream.
	rateInterval, roundDuration = time.Second, 125 * time.Millisecond
	// maxUnsentSize limits the bytes that wait in the kernel, behind which a new frame waits too.
	maxUnsentSize = 16 << 10
)

// frameSizer chooses the size of a tunnel's frames. It is safe for concurrent use.
type frameSizer struct {
	// writerCount is the number of streams within Write.
	writerCount atomic.Int64

	mutex sync.Mutex
	// recentSize is the exponentially decayed sum of the bytes sent until sentAt.
	recentSize float64
	sentAt     time.Time
}

// getRecentSize requires the mutex.
func (f *frameSizer) getRecentSize(now time.Time) float64 {
	return f.recentSize * math.Exp(-now.Sub(f.sentAt).Seconds()/rateInterval.Seconds())
}

func (f *frameSizer) recordFrame(size int, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.recentSize, f.sentAt = f.getRecentSize(now)+float64(size), now
}

// getPayloadSize requires a positive writerCount.
func (f *frameSizer) getPayloadSize(now time.Time) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	size := f.getRecentSize(now) * roundDuration.Seconds() / rateInterval.Seconds() / float64(f.writerCount.Load())
	return int(min(max(size, minFrameSize), maxFrameSize)) - frameHeaderSize
}

// Write queues each frame once the stream's previous one has reached the socket. A deadline or Close takes effect after that wait.
func (s *tunnelStream) Write(data []byte) (totalCount int, err error) {
	sizer := &s.tunnel.sizer
	sizer.writerCount.Add(1)
	defer sizer.writerCount.Add(-1)
	defer s.unqueuedCount.Store(0)
	for totalCount < len(data) && err == nil {
		s.unqueuedCount.Store(int64(len(data) - totalCount))
		for !s.isSent(s.writtenCount.Load()) {
			select {
			case <-s.wakeups:
			case <-s.inner.Session().CloseChan():
			}
		}
		var count int
		s.windowWait.startInterval()
		count, err = s.stream.Write(data[totalCount:min(len(data), totalCount+sizer.getPayloadSize(time.Now()))])
		s.windowWait.endInterval()
		s.writtenCount.Add(int64(count))
		totalCount += count
	}
	return totalCount, err
}

func (s *tunnelStream) wakeWriter() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}
