package planner_test

import (
	"strconv"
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

func TestReturningWorkerIsFilledFromItsOwnCopiesAfterATemporaryObstacle(t *testing.T) {
	for name, setObstacle := range map[string]func(h *harness, worker placement.Worker, isSet bool){
		"lagging": func(h *harness, worker placement.Worker, isSet bool) { h.lagging[worker] = isSet },
		"paused rebalance": func(h *harness, _ placement.Worker, isSet bool) {
			h.SetSetting("pause_rebalance", strconv.FormatBool(isSet))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.SetSetting("max_query_duration", "10m")
			workers := h.AddWorkers(4, 100*chunkSize)
			returning := workers[0]
			h.addChunks(40, workers)
			h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: returning.ID(), Message: "disk error"})
			h.runUntil(200, func() bool { return returning.Usage().Bytes[placement.Listed] == 0 })

			setObstacle(h, returning, true)
			h.RunCycle(&pb.Operation{Kind: placement.OpSetQuarantine, Worker: returning.ID()})
			h.runCycles(10)
			assert.Zero(t, returning.Usage().Bytes[placement.Listed])

			setObstacle(h, returning, false)
			h.runCycles(5)
			assert.EqualValues(t, 29*chunkSize, returning.Usage().Bytes[placement.Listed])
			assert.Zero(t, returning.Usage().Count[placement.Assigned])
		})
	}
}
