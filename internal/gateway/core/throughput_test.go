package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
)

// streamAnswer reads for 100 s. The workers have the given bytes per second, in
// the order of their first attempts. It returns the throughput of each attempt.
func streamAnswer(t *testing.T, throughputs ...int) (history []int) {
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
		if h.ObserveTransfer(byWorker[worker], time.Second, 1<<40, h.now) {
			h.ReplaceSlowWinner(h.now)
		}
	}
	return history
}

func TestSlowWinnerIsReplacedWithoutOscillation(t *testing.T) {
	assert.Equal(t, []int{2e6}, streamAnswer(t, 2e6, 1e9, 1e9), "a worker of typical speed")
	assert.Equal(t, []int{100, 2e6}, streamAnswer(t, 100, 2e6, 2e6), "one slow worker")
	assert.Equal(t, []int{100, 100, 100}, streamAnswer(t, 100, 100, 100), "equally slow workers")
	assert.Equal(t, []int{9000, 100, 10, 9000}, streamAnswer(t, 9000, 100, 10), "even slower workers")
}

func TestReadReturnsToSlowWorkerIfOthersFail(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	h := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 1, 0)
	h.finishLast(gatewaycore.Succeeded)
	slow := h.attempts[0].worker
	assert.False(t, h.ObserveTransfer(100, time.Minute, 1, h.now), "the answer is nearly complete")
	for range 10 {
		if !h.ObserveTransfer(100, time.Minute, 1<<40, h.now) {
			assert.LessOrEqual(t, len(h.attempts), 5)
			return
		}
		for h.ReplaceSlowWinner(h.now); h.attempts[len(h.attempts)-1].worker != slow; {
			h.finishLast(gatewaycore.Missing)
			require.NoError(t, h.err)
		}
		h.finishLast(gatewaycore.Succeeded)
	}
	t.Fatal("the read keeps leaving its only usable replica")
}
