package objectcheck

import (
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

const (
	// A read without progress is retried for retryTimeout, because the origin may limit the concurrent
	// requests. That ends once its host has sent nothing to any such read for hostFailureTimeout.
	retryTimeout, hostFailureTimeout = 30 * time.Second, 2 * time.Second
	minRetryDelay, maxRetryDelay     = 10 * time.Millisecond, time.Second
)

// copyWithRetries is object.CopyRange that retries transient errors. output must not fail.
func (c *Checker) copyWithRetries(object origin.ObjectReader, output io.Writer, offset, length int64) error {
	stored, _ := c.hostDeliveryTimes.LoadOrStore(nodeprotocol.GetOriginHost(object.URL), new(atomic.Pointer[time.Time]))
	deliveredAt, end, progressedAt, delay := stored.(*atomic.Pointer[time.Time]), offset+length, time.Now(), minRetryDelay
	deliveredAt.CompareAndSwap(nil, new(time.Time))
	recordProgress := writerFunc(func(data []byte) (int, error) {
		if len(data) > 0 {
			offset, progressedAt, delay = offset+int64(len(data)), time.Now(), minRetryDelay
			deliveredAt.Store(new(progressedAt))
		}
		return len(data), nil
	})
	for ; ; delay = min(2*delay, maxRetryDelay) {
		err := object.CopyRange(io.MultiWriter(output, recordProgress), offset, end-offset)
		elapsed := time.Since(progressedAt)
		if err == nil || origin.GetKind(err) != origin.KindTransient || length > 0 && offset == end ||
			elapsed > retryTimeout || min(elapsed, time.Since(*deliveredAt.Load())) > hostFailureTimeout {
			return err
		}
		if !ctxtime.Sleep(object.Context, delay/2+rand.N(delay/2)) {
			return context.Cause(object.Context)
		}
	}
}
