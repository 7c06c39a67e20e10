package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadLeavesTimeToRenewTheLease(t *testing.T) {
	// On a twentieth of a processor, a goroutine runs for timeSlice. A renewal passes through renewalStepCount goroutines.
	const timeSlice, renewalStepCount, lease = 100 * time.Millisecond, 4, 3 * time.Second
	runSimulation(t, func(t *testing.T, s *simulation) {
		runGoroutine := func(duration time.Duration) {
			s.runnableCount.Add(1)
			s.processor <- struct{}{}
			s.runnableCount.Add(-1)
			s.pauseQuery(duration)
			<-s.processor
		}
		s.starveGate(0.05, func() { runGoroutine(0) })
		for range 100 {
			s.queries.Go(func() {
				for s.ctx.Err() == nil {
					var slot Slot
					if s.gate.Acquire(s.ctx, &slot, ClassSmall, heavyClient) == nil {
						runGoroutine(timeSlice)
						slot.RecordProgress()
						slot.StartWrite()
						slot.RecordWrite(1)
						slot.Release()
					}
				}
			})
		}
		time.Sleep(time.Minute)
		startedAt := time.Now()
		for range renewalStepCount {
			runGoroutine(0)
		}
		require.Less(t, time.Since(startedAt), lease, "the renewal outlasts the lease")
	})
}
