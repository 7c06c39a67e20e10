package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// streamAnswer reads for 100 s. The workers have the given bytes per second, in
// the order of their first attempts. It returns the throughput of each attempt.
// The rest of the answer is always 1 TiB if isLong is set, and otherwise takes 10 s.
func streamAnswer(t *testing.T, isLong bool, throughputs ...int) (history []int) {
	fleet := buildFleet(t, 3, 1)
	h := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 1, 0)
	byWorker := map[uint32]int{}
	for h.now < 100*time.Second {
		worker := h.attempts[len(h.attempts)-1].worker.ID
		if byWorker[worker] == 0 {
			byWorker[worker] = throughputs[len(byWorker)]
		}
		if len(history) < len(h.attempts) {
			require.True(t, h.finish(len(history), gatewaycore.Succeeded))
			history = append(history, byWorker[worker])
		}
		h.now += time.Second
		remaining := 10 * int64(byWorker[worker])
		if isLong {
			remaining = 1 << 40
		}
		if h.ObserveTransfer(byWorker[worker], time.Second, remaining, h.now) {
			h.ReplaceSlowWinner(h.now)
		}
	}
	return history
}

func TestSlowWinnerIsReplacedWithoutOscillation(t *testing.T) {
	assert.Equal(t, []int{2e6}, streamAnswer(t, false, 2e6, 1e9, 1e9), "a worker of typical speed")
	assert.Equal(t, []int{100, 2e6}, streamAnswer(t, false, 100, 2e6, 2e6), "one slow worker")
	for _, isLong := range []bool{false, true} {
		assert.Equal(t, []int{100, 100, 100}, streamAnswer(t, isLong, 100, 100, 100), "equally slow workers")
		assert.Equal(t, []int{9000, 100, 10, 9000}, streamAnswer(t, isLong, 9000, 100, 10), "even slower workers")
	}
	for _, throughputs := range [][]int{{2e6, 1e9, 1e9}, {100, 2e6, 2e6}, {2e6, 2e6, 2e6}, {2.2e6, 2e6, 2.1e6}} {
		assert.Equal(t, throughputs, streamAnswer(t, true, throughputs...), "a long transfer measures each replica exactly once")
	}
	assert.Equal(t, []int{1e9, 2e6, 2e6, 1e9}, streamAnswer(t, true, 1e9, 2e6, 2e6), "and then stays on the fastest")
}

func startSlowRead(t *testing.T) *readHarness {
	fleet := buildFleet(t, 3, 1)
	h := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 1, 0)
	h.finishLast(gatewaycore.Succeeded)
	return h
}

func TestReadKeepsSlowTransferIfOthersFail(t *testing.T) {
	for outcome, expectedAttemptCount := range map[gatewaycore.Outcome]int{gatewaycore.Missing: 3, gatewaycore.Overloaded: 21} {
		h := startSlowRead(t)
		assert.False(t, h.ObserveTransfer(100, time.Minute, 1, h.now), "the answer is nearly complete")
		for ; h.now < 10*time.Minute && h.ObserveTransfer(100, time.Minute, 1<<40, h.now); h.now += time.Minute {
			h.ReplaceSlowWinner(h.now)
			h.finishLast(outcome)
			h.finishLast(outcome)
			require.NoError(t, h.err)
			require.Equal(t, timeline.Never, h.NextDeadline(), "the read must not wait for another answer")
		}
		assert.Len(t, h.attempts, expectedAttemptCount)
	}
}

func TestSlowWorkerDoesNotBypassItsReplacement(t *testing.T) {
	h := startSlowRead(t)
	require.True(t, h.ObserveTransfer(100, time.Minute, 1<<20, h.now))
	h.ReplaceSlowWinner(h.now)
	for h.NextDeadline() < 5*time.Second {
		h.now = h.NextDeadline()
		h.Tick(h.now)
	}
	require.Len(t, h.attempts, 3)
	assert.True(t, h.finish(1, gatewaycore.Succeeded))
}

func TestLongTransferMeasuresOtherReplicas(t *testing.T) {
	for _, throughput := range []int{330e3, 5e6} {
		h := startSlowRead(t)
		assert.False(t, h.ObserveTransfer(throughput, time.Second, 10*int64(throughput), h.now))
		assert.True(t, h.ObserveTransfer(throughput, time.Second, 100*int64(throughput), h.now))
	}
}

func TestDeceleratingWorkerIsReplaced(t *testing.T) {
	h := startSlowRead(t)
	assert.False(t, h.ObserveTransfer(64_000, time.Second, 36_000, h.now))
	assert.True(t, h.ObserveTransfer(23_000, time.Second, 13_000, h.now))
}

func TestStallsOnACongestedLinkExcludeNoReplica(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	h := startRead(selector, fleet, 1, 0)
	// Each transfer receives bytes for 5 s, and then stalls before its first proof is complete.
	for range 3 {
		require.True(t, h.finish(len(h.attempts)-1, gatewaycore.Succeeded))
		h.now += 5*time.Second + h.StallTimeout()
		h.FailTransfer(gatewaycore.Broken, false, h.now)
	}
	require.NoError(t, h.err)
	h.now = h.NextDeadline()
	h.Tick(h.now)
	assert.True(t, h.finish(3, gatewaycore.Succeeded))
}

func TestPauseAmongSlowTransfersIsNoStall(t *testing.T) {
	h := startSlowRead(t)
	assert.True(t, h.IsStalled(h.StallTimeout()))
	for range 20 {
		h.ObserveTransfer(2000, time.Second, 100_000, h.now)
	}
	assert.False(t, h.IsStalled(h.StallTimeout()))
	assert.True(t, h.IsStalled(time.Minute))
}
