package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

func TestRaceReturnsTheFirstSuccess(t *testing.T) {
	const delay, silent, refused = time.Second, time.Hour, -1
	for name, test := range map[string]struct {
		latencies                            []time.Duration
		expectedWinner, expectedStartedCount int
		expectedElapsed                      time.Duration
	}{
		"fast target":             {[]time.Duration{delay / 2, 0, 0}, 0, 1, delay / 2},
		"silent target":           {[]time.Duration{silent, 0, 0}, 1, 2, delay},
		"refusal skips the delay": {[]time.Duration{refused, silent, 0}, 2, 3, delay},
		"slow target continues":   {[]time.Duration{5 * delay, silent, refused}, 0, 3, 5 * delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt, started := time.Now(), make(chan int, len(test.latencies))
				winner, err := Race(t.Context(), len(test.latencies), delay, func(ctx context.Context, index int, _ func()) (int, error) {
					started <- index
					if test.latencies[index] == refused || !ctxtime.Sleep(ctx, test.latencies[index]) {
						return 0, errors.New("no answer")
					}
					return index, nil
				}, nil)
				assert.NoError(t, err)
				assert.Equal(t, test.expectedWinner, winner)
				assert.Len(t, started, test.expectedStartedCount)
				assert.Equal(t, test.expectedElapsed, time.Since(startedAt))
			})
		})
	}
}

func TestRaceDiscardsALateSuccess(t *testing.T) {
	var discarded []int
	winner, err := Race(t.Context(), 2, time.Hour, func(ctx context.Context, index int, startNext func()) (int, error) {
		if index == 0 {
			startNext()
			<-ctx.Done()
		}
		return index, nil
	}, func(result int) { discarded = append(discarded, result) })
	assert.NoError(t, err)
	assert.Equal(t, 1, winner)
	assert.Equal(t, []int{0}, discarded)
}

func TestRaceReturnsEveryFailure(t *testing.T) {
	failures := []error{errors.New("first"), errors.New("second")}
	_, err := Race(t.Context(), 2, time.Hour, func(_ context.Context, index int, _ func()) (int, error) { return 0, failures[index] }, nil)
	assert.EqualError(t, err, "first\nsecond")
}
