package generation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

const day = 24 * time.Hour

func TestStepsStayInTheirGeneration(t *testing.T) {
	number, stepsAfterRollover := GetFirstNumber(7), 0
	for CountRemainingSteps(number) > 0 {
		if number++; NeedsRollover(number) {
			stepsAfterRollover++
		}
	}
	assert.Equal(t, GetFirstNumber(8)-1, number)
	assert.Greater(t, time.Duration(stepsAfterRollover)*time.Second, 12*day)
	assert.False(t, NeedsRollover(GetFirstNumber(8)))
}

func TestConversionKeepsEarlierNumbersBelowLaterOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lastNumber := rapid.Uint64Range(0, 2000<<40).Draw(t, "lastNumber")
		anchor, err := NewAnchor(lastNumber, startTime)
		require.NoError(t, err)
		require.Greater(t, GetFirstNumber(anchor.Generation), lastNumber)
		require.LessOrEqual(t, GetFirstNumber(anchor.Generation)-lastNumber, uint64(MaxStep+1))
		next, err := anchor.ComputeGenerationAfterLoss(0, startTime.Add(3650*day))
		require.NoError(t, err)
		require.Less(t, GetFirstNumber(next)+MaxStep, uint64(1<<53))
	})
}

func TestConversionRefusesANumberThatLeavesUnderTenYears(t *testing.T) {
	for _, lastNumber := range []uint64{2200 << 40, MaxNumber, 1<<64 - 1} {
		_, err := NewAnchor(lastNumber, startTime)
		assert.ErrorIs(t, err, ErrExhausted, lastNumber)
	}
}

func TestNoGenerationExceedsTheLargestNumber(t *testing.T) {
	_, err := Anchor{Generation: 1, Time: startTime}.ComputeGenerationAfterLoss(MaxNumber, startTime)
	assert.ErrorIs(t, err, ErrExhausted)
}

func TestIdleTimeAllowsABurstOfGenerations(t *testing.T) {
	assert.Zero(t, ComputeDecisionDelay(-time.Second, 0))
	assert.Equal(t, Interval, ComputeDecisionDelay(Interval, 0))
	assert.Equal(t, 2*Interval, ComputeDecisionDelay(time.Second, 0))
	assert.Zero(t, ComputeDecisionDelay(time.Second, 2*Interval), "other reservations must not starve decisions")
}

// Each history reserves generations as fast as it may, and is then lost. Its successor knows only the anchor.
func TestLineageStartsAboveEveryLostHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawClockError := func(label string) time.Duration {
			return time.Duration(rapid.Int64Range(int64(-day), int64(day)).Draw(t, label))
		}
		anchor, err := NewAnchor(
			rapid.Uint64Range(0, 100<<40).Draw(t, "lastNumber"),
			startTime.Add(drawClockError("anchorError")),
		)
		require.NoError(t, err)
		// The clock may differ from that of the anchor, but is not set back between two losses.
		now, sealGeneration := startTime.Add(drawClockError("laterError")), anchor.Generation
		anchor, debt := anchor.PermitBurst(), -InitialBurst
		for range rapid.IntRange(1, 4).Draw(t, "lossCount") {
			lifetime := time.Duration(rapid.Int64Range(int64(Interval), int64(400*day)).Draw(t, "lifetime"))
			// This is the highest that the rate permits.
			last := sealGeneration + uint64((lifetime+MaxDebt-debt)/Interval) + 1
			debt = MaxDebt
			// A recovery takes longer than two intervals.
			now = now.Add(lifetime + 2*Interval)
			sealGeneration, err = anchor.ComputeGenerationAfterLoss(0, now)
			require.NoError(t, err)
			require.Greater(t, sealGeneration, last)
		}
	})
}

func TestKnownNumberOutweighsAClockThatWasSetBack(t *testing.T) {
	next, err := Anchor{
		Generation: 1,
		Time:       startTime,
	}.ComputeGenerationAfterLoss(
		GetFirstNumber(500)+3,
		startTime.Add(-10*day),
	)
	require.NoError(t, err)
	assert.EqualValues(t, 501, next)
}
