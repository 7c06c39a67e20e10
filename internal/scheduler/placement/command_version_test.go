package placement_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newFirstVersionFixture(t *testing.T) *placementtest.Fixture {
	f := &placementtest.Fixture{State: placement.New(), T: t, Term: 1}
	f.MustRun(&pb.Command{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "cluster"}}})
	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName}}})
	return f
}

func raiseCommandVersion(f *placementtest.Fixture) {
	f.MustRun(&pb.Command{CommandVersion: placement.CommandVersion, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
}

func TestNewerFieldsAndRulesAwaitTheirCommandVersion(t *testing.T) {
	f := newFirstVersionFixture(t)
	worker := f.AddWorkers(1, 100)[0]
	chunk := f.NewChunk(0, 1, 0)
	chunk.Root, chunk.Patch = "invalid", &pb.Patch{}
	version := f.Put(chunk).Adds[0]
	assert.False(t, version.HasRoot())
	assert.Nil(t, version.Patch)
	quarantine := &pb.Operation{Kind: placement.OpSetQuarantine, Worker: worker.ID, Message: "reason"}
	assert.False(t, f.TryCycle(quarantine))
	assert.True(t, bytes.HasPrefix(encodeCheckpoint(t, f.BeginCheckpoint()), []byte("chunksched checkpoint 1\n")))

	raiseCommandVersion(f)
	assert.True(t, f.TryCycle(quarantine))
	assert.False(t, worker.IsEligible())
	_, err := f.Submit(newAddition(f.NewChunk(1, 2, 0)))
	require.ErrorContains(t, err, "--allow-empty")
	_, err = f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(1, 2, 0)}, AllowEmpty: true})
	require.NoError(t, err)
}

func TestIdempotencyKeySurvivesTheRaise(t *testing.T) {
	f := newFirstVersionFixture(t)
	request := &pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 1, 1)}, IdempotencyKey: "job"}
	first, err := f.Submit(request)
	require.NoError(t, err)
	raiseCommandVersion(f)
	second, err := f.Submit(request)
	require.NoError(t, err)
	assert.Equal(t, first.GetId(), second.GetId())
}

func TestUnknownCommandVersionStopsAScheduler(t *testing.T) {
	data, err := proto.Marshal(&pb.Command{CommandVersion: placement.CommandVersion + 1})
	require.NoError(t, err)
	_, err = placement.DecodeCommand(data)
	require.ErrorContains(t, err, "upgrade this scheduler")
}

func TestRequestOfANewerClientIsRefused(t *testing.T) {
	chunk := &pb.ChunkSpec{Format: pb.ChunkFormat_CHUNK_FORMAT_PARQUET}
	require.NoError(t, placement.CheckKnownFields(newAddition(chunk)))
	require.ErrorContains(t, placement.CheckKnownFields(newAddition(&pb.ChunkSpec{Format: 99})), ".add[0].format")
	chunk.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 900, protowire.VarintType), 1))
	require.ErrorContains(t, placement.CheckKnownFields(newAddition(chunk)), ".add[0]")
}

func TestRetirementKeepsTheOperators(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	version := f.AddVisible(0, 1, 1, workers...)
	var siblings []*placement.Worker
	for index := range 2 {
		sibling := f.Connect(f.Register(fmt.Sprint("sibling-", index), workers[0].Operator, 100))
		f.Place(version, sibling)
		f.RunCycle(f.NewOperation(placement.OpList, version, sibling))
		siblings = append(siblings, sibling)
	}
	tryRetire := func(worker *placement.Worker) bool {
		return f.TryCycle(f.NewOperation(placement.OpRetire, version, worker))
	}
	assert.False(t, tryRetire(workers[1]))
	f.RunCycle(f.NewOperation(placement.OpDrainWorker, nil, workers[1]), f.NewOperation(placement.OpDrainWorker, nil, workers[2]))
	assert.True(t, tryRetire(workers[1]), "a drain may leave two operators")
	assert.False(t, tryRetire(workers[2]), "nothing may leave one")
	assert.True(t, tryRetire(siblings[0]))
}
