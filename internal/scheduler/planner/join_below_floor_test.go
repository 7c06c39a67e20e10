package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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

func TestJoinAtOneOperatorWaitsForItsFloorOfCopies(t *testing.T) {
	h, version := newEngineHarness(t)
	others := slices.Collect(h.Workers())
	for index := range version.Floor() + 1 {
		name := fmt.Sprint("remaining-", index)
		spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 10 * chunkSize, DownloadBudget: 100, UploadLimit: 100, FeatureLevel: nodeprotocol.FeatureLevel}
		h.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: "remaining", Session: 1, Spec: spec}})
		h.Connect(h.WorkerByName(name))
	}
	for _, worker := range others {
		h.SetLiveness(worker, placement.Dead)
	}
	for index := range version.Floor() {
		require.False(t, h.CanJoinBelowFloor(version, 0), "the join can end with %d whole copies", index)
		worker := h.WorkerByName(fmt.Sprint("remaining-", index))
		h.RunCycle(h.NewOperation(placement.OpAssign, version, worker))
		h.RunCycle(h.NewOperation(placement.OpRecordComplete, version, worker))
	}
	h.RunCycle(&pb.Operation{Kind: placement.OpJoinParts, Version: version.ID()})
	require.False(t, version.HasParts(), "the parts remain")
}
