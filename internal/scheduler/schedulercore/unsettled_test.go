package schedulercore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestNewLeaderVisitsOnlyUnsettledVersions(t *testing.T) {
	const chunkCount = 2000
	current := buildPlacedMachine(t, 300, chunkCount).State()
	applyAndList := func(command *pb.Command) (ids []uint64) {
		require.NoError(t, current.Apply(0, command).Err)
		require.NoError(t, current.CheckInvariants())
		for version := range current.UnsettledVersions() {
			ids = append(ids, version.ID())
		}
		return ids
	}
	buildCycle := func(operation *pb.Operation) *pb.Command {
		return &pb.Command{Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Base: current.Number(), Operations: []*pb.Operation{operation}}}}
	}
	assert.Empty(t, slices.Collect(current.UnsettledVersions()))

	expected := []uint64{7}
	assert.Equal(t, expected, applyAndList(buildCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: 7, Amount: 1})))

	expected = append(expected, chunkCount+1)
	request := &pb.ChangeRequest{Dataset: "history", Add: []*pb.ChunkSpec{current.Version(1).ToSpec()}}
	request.Add[0].Size++
	assert.Equal(t, expected, applyAndList(placementtest.NewSubmitCommand(t, current, request)))

	// A registration disconnects the worker, and this one also merges two operators.
	holders := slices.Collect(current.Version(9).Replicas())
	worker := holders[0].Worker()
	for version := range worker.Versions() {
		expected = append(expected, version.ID())
	}
	registration := &pb.Registration{Name: worker.Name(), Operator: holders[1].Worker().Operator(), Session: 2, Spec: worker.Spec()}
	assert.Equal(t, slices.Compact(slices.Sorted(slices.Values(expected))), applyAndList(buildCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})))

	assert.Len(t, applyAndList(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateDataset{UpdateDataset: &pb.Dataset{Name: "history", Replicas: 2}}})), chunkCount+1)
}

func TestLostWorkerMakesNoVersionIrregular(t *testing.T) {
	current := buildPlacedMachine(t, 3, 2000).State()
	worker := current.Version(1).ReplicaAt(0).Worker()
	loss := &pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: placement.Dead}
	cycle := &pb.Cycle{Base: current.Number(), Operations: []*pb.Operation{loss}}
	require.NoError(t, current.Apply(0, &pb.Command{Command: &pb.Command_Cycle{Cycle: cycle}}).Err)
	assert.Len(t, slices.Collect(current.UnsettledVersions()), 2000)
	assert.Empty(t, slices.Collect(current.IrregularVersions()))
}
