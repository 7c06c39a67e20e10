package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventQueuePopsInOrder(t *testing.T) {
	s := &simulation{}
	random := rand.New(rand.NewPCG(1, 2))
	var previous eventKey
	pendingCount := 0
	for step := 0; step < 20_000 || pendingCount > 0; step++ {
		// The queue first grows past the ring's initial size, and then drains.
		if step < 20_000 && random.IntN(3) > 0 || pendingCount == 0 {
			delay := time.Duration(random.IntN(2 * maxRings))
			if random.IntN(2) == 0 {
				s.scheduleMessage(delay, nil, nil, nil)
			} else {
				s.schedule(s.now+delay, nil, nil, nil)
			}
			pendingCount++
			continue
		}
		var e event
		s.queue.pop(&e)
		require.True(t, previous.precedes(e.eventKey), "%v follows %v", e.eventKey, previous)
		s.now, previous = e.at, e.eventKey
		pendingCount--
	}
	require.Empty(t, s.queue.heap)
	require.Len(t, s.queue.rings, maxRings)
}
