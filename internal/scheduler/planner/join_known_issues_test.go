package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// If the schedulers stop after that commit, engine queries have no copy to wait for.
func TestCommitThatPublishesPartsAssignsTheirJoin(t *testing.T) {
	_, version := newEngineHarness(t)
	require.NotEmpty(t, listWorkers(version, placement.Assigned), "no worker is joining")
}

func TestJoinEndsWithFewerOperatorsThanItsFloor(t *testing.T) {
	testenv.ExpectFailure(t, "the parts remain")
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
