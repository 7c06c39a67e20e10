package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestStragglersReleaseTheirShareOfTheOriginBudget(t *testing.T) {
	for name, injectFault := range map[string]func(*harness, placement.Worker){
		"stalled": func(h *harness, worker placement.Worker) { h.stalled[worker] = true },
		"slow":    func(h *harness, worker placement.Worker) { h.bytesPerCycle[worker] = 3 },
		"hung":    func(h *harness, worker placement.Worker) { h.hung[worker] = true },
		"lagging": func(h *harness, worker placement.Worker) { h.stalled[worker], h.lagging[worker] = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.AddWorkers(6, 10*chunkSize)
			h.SetSetting("origin_budget", "200B/s")
			change := h.Put(h.NewChunk(0, 10, chunkSize))
			h.runCycles(1)
			for _, worker := range listWorkers(change.Adds()[0], placement.Assigned) {
				injectFault(h, worker)
			}
			h.runUntil(70, func() bool {
				require.LessOrEqual(t, h.Totals().Count[placement.Assigned], int64(2))
				return !change.IsPending()
			})
		})
	}
}

func TestOriginThatIsSlowForEveryWorkerStopsNoChangeUnderAnOriginBudget(t *testing.T) {
	h := newHarness(t)
	for _, worker := range h.AddWorkers(40, 10*chunkSize) {
		h.bytesPerCycle[worker] = 10
	}
	h.SetSetting("origin_budget", "300B/s")
	h.runUntilVisible(150, h.Put(h.NewChunk(0, 10, chunkSize)))
}
