package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReturningWorkerIsFilledFromItsOwnCopiesUnlessTheyAreDistrusted(t *testing.T) {
	// Moves fill a worker up to 95% of the mean, which is 30 chunks.
	for name, test := range map[string]struct {
		quarantineCount, expectedListedCount int64
		isRebalancePaused                    string
	}{
		"disk error":       {0, 29, "false"},
		"wrong answers":    {1, 0, "false"},
		"paused rebalance": {0, 0, "true"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("max_query_duration", "10m")
			h.SetSetting("pause_rebalance", test.isRebalancePaused)
			workers := h.AddWorkers(4, 100*chunkSize)
			versions, returning := h.addChunks(40, workers), workers[0]
			h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: returning.ID(), Message: name, Amount: test.quarantineCount})
			h.runUntil(200, func() bool { return returning.Usage().Bytes[placement.Listed] == 0 })

			h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: returning.ID(), Amount: test.quarantineCount})
			// No download is complete within this time.
			h.runCycles(5)
			assert.Equal(t, test.expectedListedCount*chunkSize, returning.Usage().Bytes[placement.Listed])
			for _, version := range versions {
				assert.Len(t, listWorkers(version, placement.Listed), 3)
			}
		})
	}
}
