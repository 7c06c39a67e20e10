package planner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// runExtraCycle advances the clock by a tenth of a cycle, and returns the number of assignments from the origin.
func (h *harness) runExtraCycle() (originCount int64) {
	h.now -= h.Settings().Cycle - h.Settings().Cycle/10
	step := h.planCycle()
	for _, operation := range step.Operations {
		if operation.GetKind() == placement.OpAssign && h.Worker(operation.GetSourceWorker()).IsZero() {
			originCount++
		}
	}
	h.applyStep(step)
	return originCount
}

func TestAppendsStarveNoLargerChunkUnderAnOriginBudget(t *testing.T) {
	for _, size := range []int64{1990, 3000} {
		t.Run(fmt.Sprintf("size=%d", size), func(t *testing.T) {
			h := newHarness(t)
			h.addCurrentWorkers(6, "", 1<<30, 200_000)
			h.SetSetting("origin_budget", "2000B/s")
			var change placement.Change
			for index := range int64(200) {
				if index%5 == 0 {
					h.Put(h.NewChunk(index, index+1, 20))
				}
				if index == 20 {
					change = h.Put(h.NewChunk(1000, 1001, size))
				}
				h.runExtraCycle()
			}
			require.False(t, change.IsPending())
		})
	}
}

func TestOriginBudgetHoldsForChunksThatDoNotDivideIt(t *testing.T) {
	const originBudget, cycleCount = 2000, 20
	for _, size := range []int64{300, 1100, 1900} {
		h := newHarness(t)
		h.addCurrentWorkers(6, "", 1<<30, 100*originBudget)
		h.SetSetting("origin_budget", "2000B/s")
		for key := range int64(200) {
			h.Put(h.NewChunk(key, key+1, size))
		}
		var originBytes int64
		for range 10 * cycleCount {
			originBytes += size * h.runExtraCycle()
		}
		assert.LessOrEqual(t, originBytes, cycleCount*originBudget+2*size, "size=%d", size)
	}
}

func TestOverlappingAppendsStarveNoLargerChunkUnderAnOriginBudget(t *testing.T) {
	h := newHarness(t)
	h.addCurrentWorkers(6, "", 1<<30, 200_000)
	h.SetSetting("origin_budget", "2000B/s")
	var change placement.Change
	// The appends use 30% of the budget, and each is assigned before the previous one is complete.
	for index := range int64(300) {
		h.Put(h.NewChunk(index, index+1, 20))
		if index == 20 {
			change = h.Put(h.NewChunk(1000, 1001, 3000))
		}
		h.runExtraCycle()
	}
	isStarved := change.IsPending()
	h.runUntilVisible(20, change)
	require.False(t, isStarved, "the larger chunk waits until the appends pause")
}
