package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnswersThatTurnOutLargeDelayNoLargeQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, defaultQueueTimeout)
		gate.countRunnable = func() int { return 0 }
		for range 400 {
			var slot Slot
			require.NoError(t, gate.Acquire(t.Context(), &slot, ClassSmall, heavyClient))
			slot.StartWrite()
			slot.RecordWrite(maxSmallSize + 1)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go gate.Run(ctx, func() time.Duration { return time.Minute })
		require.NoError(t, gate.Acquire(ctx, new(Slot), ClassLarge, heavyClient))
	})
}
