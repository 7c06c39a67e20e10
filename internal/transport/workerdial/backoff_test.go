package workerdial

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

var testPolicy = BackoffPolicy{InitialDelay: time.Second, MaxDoublings: 2}

// fakeWorker answers each dial after a second.
type fakeWorker struct {
	backoff   Backoff
	isSilent  atomic.Bool
	dialCount atomic.Int64
}

var errSilent = errors.New("timeout")

func (w *fakeWorker) dialWithBackoff(ctx context.Context) error {
	_, err := w.backoff.Dial(ctx, "worker", testPolicy, func() (net.Conn, error) {
		w.dialCount.Add(1)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Second):
		}
		if w.isSilent.Load() {
			return nil, errSilent
		}
		return nil, nil
	})
	return err
}

func TestSilentWorkerGetsOneDialAtATimeWithBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worker fakeWorker
		var callers sync.WaitGroup
		worker.isSilent.Store(true)
		for range 2000 {
			callers.Go(func() { assert.ErrorIs(t, worker.dialWithBackoff(t.Context()), errSilent) })
			time.Sleep(9 * time.Millisecond)
		}
		callers.Wait()
		assert.EqualValues(t, 5, worker.dialCount.Load(), "after 0, 2, 5, 10 and 15 s")

		worker.isSilent.Store(false)
		time.Sleep(4 * time.Second)
		assert.NoError(t, worker.dialWithBackoff(t.Context()))
		assert.Empty(t, worker.backoff.byName)
	})
}

func TestCancelledDialFailsNoOtherAndTheRestRunConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worker fakeWorker
		var callers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		callers.Go(func() { assert.ErrorIs(t, worker.dialWithBackoff(ctx), context.Canceled) })
		synctest.Wait()
		startedAt := time.Now()
		for range 10 {
			callers.Go(func() { assert.NoError(t, worker.dialWithBackoff(t.Context())) })
		}
		synctest.Wait()
		cancel()
		callers.Wait()
		assert.Equal(t, 2*time.Second, time.Since(startedAt))
	})
}

func TestHistoryOfAWorkerThatNobodyDialsExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worker fakeWorker
		worker.isSilent.Store(true)
		assert.Error(t, worker.dialWithBackoff(t.Context()))
		time.Sleep(historyLifetime)
		synctest.Wait()
		assert.Empty(t, worker.backoff.byName)
	})
}
