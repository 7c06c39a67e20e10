package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := placementtest.New(t, nil)
	existing := f.AddVisible(0, 10, 10, f.AddWorkers(3, 100)...)
	badHash := f.NewChunk(20, 30, 1)
	badHash.Sha256 = "abc"
	for expected, request := range map[string]*pb.ChangeRequest{
		"invalid range 5:5":                 {Add: []*pb.ChunkSpec{f.NewChunk(5, 5, 1)}},
		"chunk 5:15 overlaps chunk 0:10":    {Add: []*pb.ChunkSpec{f.NewChunk(5, 15, 1)}},
		"chunks 20:30 and 29:40":            {Add: []*pb.ChunkSpec{f.NewChunk(29, 40, 1), f.NewChunk(20, 30, 1)}},
		"covers only part of chunk 0:10":    {Replace: []*pb.KeyRange{{Start: 0, End: 9}}},
		"no chunk in range 50:60":           {Replace: []*pb.KeyRange{{Start: 50, End: 60}}},
		`sha256 "abc"`:                      {Add: []*pb.ChunkSpec{badHash}},
		"size -1":                           {Add: []*pb.ChunkSpec{f.NewChunk(20, 30, -1)}},
		"no chunk to add":                   {},
		"expected to replace versions [99]": {Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, ExpectedVersions: []uint64{99}},
		"expected to replace versions []":   {Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 1)}, ExpectedVersions: []uint64{0}},
	} {
		_, err := f.Submit(request)
		assert.ErrorContains(t, err, expected)
	}
	assert.Zero(t, f.PendingChangeCount())
	assert.Equal(t, catalog.Visible, existing.Phase)
}

func TestRetryIsAppliedOnceEvenAfterALaterCorrection(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	request := &pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 10)}, IdempotencyKey: "job"}
	first, err := f.Submit(request)
	require.NoError(t, err)
	require.True(t, rerunFixture{f, workers}.tryComplete(f.PendingChange(first.GetId())))
	f.AddVisible(0, 10, 10, workers...)

	retried, err := f.Submit(request)
	require.NoError(t, err)
	assert.Equal(t, first.GetId(), retried.GetId())
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, retried.GetState())
	assert.Zero(t, f.PendingChangeCount())

	_, err = f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 10)}, IdempotencyKey: "job"})
	assert.ErrorContains(t, err, "other contents")
}

func TestIdenticalChunkChangesNothing(t *testing.T) {
	f := placementtest.New(t, nil)
	version := f.AddVisible(0, 10, 10, f.AddWorkers(3, 100)...)
	status, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{version.ToSpec()}, ExpectedVersions: []uint64{0}})
	require.NoError(t, err)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, status.GetState())
	assert.Zero(t, status.GetAddedCount())
	assert.Equal(t, catalog.Visible, version.Phase)
}

func TestSuccessorInheritsRemovalsOfAnUnstartedChangeOnly(t *testing.T) {
	f := placementtest.NewAtVersion(t, 2, nil)
	workers := f.AddWorkers(3, 100)
	original := f.AddVisible(0, 10, 10, workers...)
	unstarted := f.Put(f.NewChunk(0, 10, 10))
	started := f.Put(f.NewChunk(0, 10, 10))
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_SUPERSEDED, unstarted.State)
	assert.Equal(t, []*placement.Version{original}, started.Removes)

	f.Start(started)
	last := f.Put(f.NewChunk(0, 10, 10))
	f.Start(last)
	f.Place(last.Adds[0], workers...)
	assert.False(t, f.TryPublish(last), "the started change comes first")
	f.Place(started.Adds[0], workers...)
	assert.True(t, f.TryPublish(started))
	assert.True(t, f.TryPublish(last))
}

func TestFailureFailsDependentsAndKeepsTheOldVersion(t *testing.T) {
	f := placementtest.New(t, nil)
	original := f.AddVisible(0, 20, 10, f.AddWorkers(3, 100)...)
	shrink, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 5)}, Replace: []*pb.KeyRange{{Start: 0, End: 20}}})
	require.NoError(t, err)
	intoVacatedKeys, unrelated := f.Put(f.NewChunk(10, 20, 5)), f.Put(f.NewChunk(20, 30, 5))

	f.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: shrink.GetId(), Message: "object is missing"})
	status, err := f.GetChange(intoVacatedKeys.ID)
	require.NoError(t, err)
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_FAILED, status.GetState())
	assert.Contains(t, status.GetError(), "object is missing")
	assert.True(t, unrelated.IsPending())
	assert.Equal(t, catalog.Visible, original.Phase)
}

func TestLargeChangeIsStagedInBoundedEntries(t *testing.T) {
	f := placementtest.New(t, nil)
	request := &pb.ChangeRequest{Dataset: placementtest.DatasetName}
	for i := range int64(10_000) {
		request.Add = append(request.Add, f.NewChunk(i, i+1, 1))
	}
	commands := placement.BuildSubmitCommands([]*pb.ChangeRequest{request}, 7)
	require.Greater(t, len(commands), 3)
	for _, command := range commands {
		assert.Less(t, proto.Size(command), 512<<10)
	}

	f.MustRun(commands[0])
	f.Term++
	var result *placement.Result
	for _, command := range commands[1:] {
		result = f.Run(command)
	}
	require.ErrorContains(t, result.Err, "leader changed")
	assert.Zero(t, f.PendingChangeCount())

	status, err := f.Submit(request)
	require.NoError(t, err)
	assert.EqualValues(t, 10_000, status.GetAddedCount())
}

func TestReplacedRangeWaitsForAPendingDeletionInsideIt(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	f.AddVisible(10, 20, 10, workers...)
	deletion, err := f.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: 10, End: 20}}})
	require.NoError(t, err)
	status, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 10)}, Replace: []*pb.KeyRange{{Start: 0, End: 20}}})
	require.NoError(t, err)
	replacement := f.PendingChange(status.GetId())
	f.Start(replacement)
	f.Place(replacement.Adds[0], workers...)

	assert.False(t, f.TryPublish(replacement), "its snapshot would still show keys 10:20")
	assert.True(t, f.TryPublish(f.PendingChange(deletion.GetId())))
	assert.True(t, f.TryPublish(replacement))
}
