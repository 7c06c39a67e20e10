package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
)

func TestWaitForFilterMemoryCountsTowardTheQueueTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueTimeout, size = 15 * time.Second, 1 << 20
		ctx, cancel := context.WithTimeout(t.Context(), 2*queueTimeout)
		defer cancel()
		s := &server{shares: newMemoryShares(1), config: Config{QueueTimeout: queueTimeout}, gate: admission.NewGate(1, queueTimeout)}
		newExchange := func() *exchange {
			return &exchange{server: s, request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)}
		}
		holder, filter := newExchange(), newExchange()
		for holder.TryResizeBuffer(0, size) {
			continue
		}
		// An ended context takes only the free slots.
		endedCtx, end := context.WithCancel(ctx)
		end()
		for s.gate.Acquire(endedCtx, new(admission.Slot), admission.ClassSmall, holder.client) == nil {
			continue
		}
		time.AfterFunc(queueTimeout*2/3, holder.releaseSlots)

		startedAt := time.Now()
		require.NoError(t, filter.reserveQueuedBuffer(size))
		assert.ErrorIs(t, filter.admitQuery(admission.ClassSmall), admission.ErrOverloaded)
		assert.Equal(t, queueTimeout, time.Since(startedAt))
	})
}
