package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestJoinEndsWithFewerOperatorsThanItsFloor(t *testing.T) {
	h, version := newEngineHarness(t)
	h.runUntil(60, func() bool { return len(listWorkers(version, placement.Assigned)) >= 2 })
	joiners := listWorkers(version, placement.Assigned)[:2]
	for _, worker := range joiners {
		h.RunCycle(h.NewOperation(placement.OpRecordComplete, version, worker))
	}
	for _, worker := range slices.Collect(h.Workers()) {
		if !slices.Contains(joiners, worker) {
			h.SetLiveness(worker, placement.Dead)
		}
	}
	h.runCycles(200)
	require.False(t, version.HasParts(), "the parts remain")
}

func TestJoinBelowItsFloorWaitsForASuspectOperator(t *testing.T) {
	h, version := newEngineHarness(t)
	h.runUntil(60, func() bool { return len(listWorkers(version, placement.Assigned)) >= 2 })
	joiners := listWorkers(version, placement.Assigned)[:2]
	for _, worker := range joiners {
		h.RunCycle(h.NewOperation(placement.OpRecordComplete, version, worker))
	}
	others := slices.DeleteFunc(slices.Collect(h.Workers()), func(worker placement.Worker) bool { return slices.Contains(joiners, worker) })
	h.SetLiveness(others[0], placement.Suspect)
	for _, worker := range others[1:] {
		h.SetLiveness(worker, placement.Dead)
	}
	require.False(t, h.CanJoinBelowFloor(version, 0))
	h.SetLiveness(others[0], placement.Dead)
	require.True(t, h.CanJoinBelowFloor(version, 0))
}
