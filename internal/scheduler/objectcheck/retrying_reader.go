package objectcheck

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

const (
	// A read without progress is retried, because the origin may limit the concurrent requests, so that a count
	// waits for whole other counts. That ends once its host has sent nothing to any such read for hostFailureTimeout.
	probeRetryTimeout, countRetryTimeout = 30 * time.Second, 10 * time.Minute
	hostFailureTimeout                   = 2 * time.Second
	minRetryDelay, maxRetryDelay         = 10 * time.Millisecond, time.Second
	// Each request holds one of maxStartingRequests slots of its host until its first byte, or else for
	// maxStartDuration. So all reads share one rate of refusals, and none waits for a download or a hung request.
	maxStartingRequests, maxStartDuration = 4, 25 * time.Millisecond
)

// hostState is shared by the reads of one host.
type hostState struct {
	starts *semaphore.Weighted
	// deliveredAt and failedAt are the times of the last byte and of the last transient error, or nil.
	deliveredAt, failedAt atomic.Pointer[time.Time]
}

func (c *Checker) getHost(objectURL string) *hostState {
	stored, _ := c.hosts.LoadOrStore(nodeprotocol.GetOriginHost(objectURL), &hostState{starts: semaphore.NewWeighted(maxStartingRequests)})
	return stored.(*hostState)
}

func isRecent(event *time.Time) bool { return event != nil && time.Since(*event) <= hostFailureTimeout }

// isLimitingRequests reports whether the host serves some reads while it refuses others.
func (h *hostState) isLimitingRequests() bool {
	return isRecent(h.deliveredAt.Load()) && isRecent(h.failedAt.Load())
}

// copyWithRetries copies length bytes of object from offset on, and retries transient errors for retryTimeout. output must not fail.
func (c *Checker) copyWithRetries(object origin.ObjectReader, output io.Writer, offset, length int64, retryTimeout time.Duration) error {
	host, end, progressedAt := c.getHost(object.URL), offset+length, time.Now()
	for delay := minRetryDelay; host.starts.Acquire(object.Context, 1) == nil; delay = min(2*delay, maxRetryDelay) {
		releaseSlot := sync.OnceFunc(func() { host.starts.Release(1) })
		time.AfterFunc(maxStartDuration, releaseSlot)
		err := object.CopyRange(io.MultiWriter(output, writerFunc(func(data []byte) (int, error) {
			if len(data) > 0 {
				releaseSlot()
				offset, progressedAt, delay = offset+int64(len(data)), time.Now(), minRetryDelay
				host.deliveredAt.Store(new(progressedAt))
			}
			return len(data), nil
		})), offset, end-offset)
		if err == nil || origin.GetKind(err) != origin.KindTransient || length > 0 && offset == end {
			return err
		}
		host.failedAt.Store(new(time.Now()))
		if elapsed := time.Since(progressedAt); elapsed > retryTimeout || elapsed > hostFailureTimeout && !isRecent(host.deliveredAt.Load()) {
			return err
		}
		ctxtime.Sleep(object.Context, delay/2+rand.N(delay/2))
	}
	return context.Cause(object.Context)
}
