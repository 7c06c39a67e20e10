package ratewindow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/base/ratewindow"
)

func TestRateFollowsAStepWithinTwoSpans(t *testing.T) {
	const stepSecond = 23
	var window ratewindow.Window[int]
	total := 0
	for second := 1; second < 60; second++ {
		increase := 100
		if second > stepSecond {
			increase = 7
		}
		total += increase
		now := time.Duration(second) * time.Second
		base, seconds := window.Advance(total, now)
		assert.GreaterOrEqual(t, seconds, min(now, ratewindow.Span).Seconds())
		if second <= stepSecond || now >= stepSecond*time.Second+2*ratewindow.Span {
			assert.InDelta(t, increase, float64(total-base)/seconds, 1e-9, "second %d", second)
		}
	}
}
