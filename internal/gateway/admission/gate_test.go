package admission

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func fillClass(t *testing.T, gate *Gate, class Class) []Slot {
	slots := make([]Slot, int(gate.limiters[class].limit.minValue))
	for index := range slots {
		require.NoError(t, gate.Acquire(t.Context(), &slots[index], class, heavyClient))
	}
	return slots
}

func TestCancellationsLeakNoSlot(t *testing.T) {
	gate := NewGate(1, defaultQueueTimeout)
	var clients sync.WaitGroup
	for range 4 * minSmallLimit {
		clients.Go(func() {
			for range 50 {
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(2*time.Millisecond))
				var slot Slot
				err := gate.Acquire(ctx, &slot, ClassSmall, heavyClient)
				if err == nil {
					time.Sleep(time.Millisecond)
					slot.Release()
				}
				cancel()
			}
		})
	}
	clients.Wait()
	assert.Zero(t, gate.limiters[ClassSmall].limit.runningCount)
	assert.Zero(t, gate.QueueLength())
}

func TestLargeAnswersTakeNoSlotOfSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, defaultQueueTimeout)
		fillClass(t, gate, ClassLarge)
		fillClass(t, gate, ClassSmall)[0].RecordWrite(maxSmallSize + 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		assert.NoError(t, gate.Acquire(ctx, new(Slot), ClassSmall, heavyClient))
		assert.ErrorIs(t, gate.Acquire(ctx, new(Slot), ClassLarge, heavyClient), context.DeadlineExceeded)
	})
}

func TestIdleProcessAdmitsBeyondTheLimit(t *testing.T) {
	gate := NewGate(1, defaultQueueTimeout)
	go gate.Run(t.Context(), func() time.Duration { return time.Minute })
	fillClass(t, gate, ClassLarge)
	fillClass(t, gate, ClassLarge)
}

// readyListener always has a connection to accept.
type readyListener struct{ net.Listener }

func (readyListener) Accept() (net.Conn, error) { return nil, nil }

func TestConnectionsAreThrottledOnlyWhileManyQueriesWaitForCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, defaultQueueTimeout)
		listener := gate.ThrottleListener(readyListener{})
		measureAccepts := func() time.Duration {
			startedAt := time.Now()
			for range gate.backpressure.connections.Burst() + connectionRate {
				_, _ = listener.Accept()
			}
			return time.Since(startedAt).Truncate(2 * congestionPollInterval)
		}
		slots := fillClass(t, gate, ClassSmall)
		assert.Zero(t, measureAccepts())
		for range congestedLengthPerProcessor {
			go func() { _ = gate.Acquire(t.Context(), new(Slot), ClassSmall, heavyClient) }()
		}
		synctest.Wait()
		assert.Zero(t, measureAccepts(), "connections are throttled while CPU time is idle")
		time.Sleep(time.Second)
		slots[0].RecordWrite(1)
		gate.adjustLimits(10*smallRunQueueMargin, time.Now())
		assert.Equal(t, time.Second, measureAccepts())
	})
}
