package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Each join progresses, but repair_delay of committed time passes before its end.
func TestRepeatedCorrectionsLeaveASlowJoinWholeCopiesForEngines(t *testing.T) {
	h, version := newEngineHarness(t)
	maxCopyCount := 0
	for range 3 {
		h.runCycles(1)
		for range 2 {
			barrier := &pb.Barrier{ElapsedNanoseconds: int64(h.Settings().RepairDelay), ElapsedSince: h.Number()}
			h.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: barrier}})
		}
		change, successor := h.putWithParts(0)
		h.runUntilVisible(40, change)
		require.NotEmpty(t, successor.Parts())
		maxCopyCount, version = max(maxCopyCount, len(listWorkers(version, placement.Retired))), successor
	}
	require.GreaterOrEqual(t, maxCopyCount, 2, "no version has had the whole copies of an agreement")
}

func TestJoinWithoutProgressDelaysACorrectionOnlyForTheRepairDelay(t *testing.T) {
	h, version := newEngineHarness(t)
	h.runCycles(1)
	for range 2 {
		barrier := &pb.Barrier{ElapsedNanoseconds: int64(h.Settings().RepairDelay), ElapsedSince: h.Number()}
		h.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: barrier}})
	}
	h.retrying = []placement.Version{version}
	change, _ := h.putWithParts(0)
	h.runUntilVisible(int(h.Settings().RepairDelay.Seconds())+5, change)
	require.Empty(t, listWorkers(version, placement.Retired))
}
