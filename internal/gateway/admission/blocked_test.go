package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturatedLimiterAdmitsBesideQueriesThatAreAllBlocked(t *testing.T) {
	const minLimit = 4
	current := newLimiter(minLimit, 1)
	for range minLimit {
		require.True(t, current.tryAcquire(&Slot{}))
	}
	queued := &waiter{slot: &Slot{}, result: make(chan error, 1)}
	current.addWaiter(queued)
	for range leaseIntervals {
		current.adjustLimit(1)
	}
	require.Len(t, queued.result, 1)
	require.NoError(t, <-queued.result)
}
