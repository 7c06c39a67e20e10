package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// requireAppendsStart submits a small change in every tenth cycle of four retentions.
func (h *harness) requireAppendsStart(runCycle func()) {
	for key := range int64(4 * h.Retention().Seconds() / 10) {
		change := h.putChunks(1000+key, 1, 1)
		for range 10 {
			runCycle()
		}
		if change.IsPending() {
			require.FailNow(h.t, "the append is pending", h.getWaitingReason(change))
		}
	}
}

func TestWaitingChangeBlocksNothingWhileDeletionsAreBlocked(t *testing.T) {
	for _, cause := range []string{"pause", "watermark"} {
		t.Run(cause, func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(1)
			h.fillWorker(h.AddWorkers(1, 8*chunkSize)[0], 0, 3)
			runCycle := func() { h.TryCycle(h.planCycle().Operations...) }
			if cause == "pause" {
				h.SetSetting("pause_deletions", "true")
				runCycle = func() { h.runCycles(1) }
			}
			h.putChunks(0, 3, chunkSize)
			for range 60 {
				runCycle()
			}
			require.EqualValues(t, 3, h.Totals().Count[placement.Retired])
			waiting := h.putChunks(0, 3, chunkSize)
			h.requireAppendsStart(runCycle)
			require.False(t, waiting.IsStarted())
			h.SetSetting("pause_deletions", "false")
			h.runUntilVisible(60, waiting)
		})
	}
}

func TestStartedChangeBlocksNothingWhileDeletionsArePaused(t *testing.T) {
	h, _ := newFragmentedChange(t)
	h.SetSetting("pause_deletions", "true")
	h.runCycles(15)
	h.requireAppendsStart(func() { h.runCycles(1) })
}

func TestClaimToSpaceBlocksNoRevertWhileDownloadsArePaused(t *testing.T) {
	for _, pausesDeletions := range []string{"false", "true"} {
		t.Run("pause_deletions="+pausesDeletions, func(t *testing.T) {
			h := newHarness(t)
			h.SetFloor(1)
			h.AddVisible(100, 101, chunkSize/10, h.AddWorkers(1, chunkSize/2)[0])
			h.addCurrentWorkers(2, "", 19*chunkSize/10, 100)
			correction := h.putChunks(100, 1, chunkSize/10)
			h.runUntilVisible(10, correction)
			starved := h.putChunks(0, 3, chunkSize)
			h.runCycles(25)
			require.True(t, starved.IsStarted())
			revert := h.revertChange(correction)
			h.runCycles(1)
			require.Contains(t, h.getWaitingReason(revert), "gets first")
			h.SetSetting("pause_downloads", "true")
			h.SetSetting("pause_deletions", pausesDeletions)
			h.runUntilVisible(10, revert)
		})
	}
}
