package ctxtime_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		startedAt := time.Now()
		assert.True(t, ctxtime.Sleep(ctx, 2*time.Second))
		assert.False(t, ctxtime.Sleep(ctx, 2*time.Second))
		assert.Equal(t, 3*time.Second, time.Since(startedAt))
	})
}

func TestPollEndsWithItsConditionOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
		defer cancel()
		callCount := 0
		assert.True(t, ctxtime.Poll(ctx, time.Second, func() bool { callCount++; return callCount == 3 }))
		assert.False(t, ctxtime.Poll(ctx, time.Second, func() bool { callCount++; return false }))
		assert.Equal(t, 7, callCount)
	})
}

func TestTickKeepsItsPeriodUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 7500*time.Millisecond)
		defer cancel()
		startedAt := time.Now()
		var offsets []time.Duration
		for range ctxtime.Tick(ctx, 2*time.Second) {
			offsets = append(offsets, time.Since(startedAt))
			time.Sleep(time.Second)
		}
		assert.Equal(t, []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second}, offsets)
	})
}
