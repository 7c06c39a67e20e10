package placement_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type rerunFixture struct {
	*placementtest.Fixture
	workers []*placement.Worker
}

func newRerunFixture(t *testing.T) rerunFixture {
	f := placementtest.New(t, nil)
	return rerunFixture{f, f.AddWorkers(3, 1000)}
}

// newVersion2Fixture has the rules by which logs of 673dc45 replay, such as superseding.
func newVersion2Fixture(t *testing.T) rerunFixture {
	f := placementtest.NewAtVersion(t, 2, nil)
	return rerunFixture{f, f.AddWorkers(3, 1000)}
}

func newAddition(chunks ...*pb.ChunkSpec) *pb.ChangeRequest { return &pb.ChangeRequest{Add: chunks} }

func newReplacement(start, end int64, chunks ...*pb.ChunkSpec) *pb.ChangeRequest {
	return &pb.ChangeRequest{Add: chunks, Replace: []*pb.KeyRange{{Start: start, End: end}}}
}

// publishRequest submits a request that must be accepted, and makes it visible.
func (f rerunFixture) publishRequest(request *pb.ChangeRequest) *pb.Change {
	status, err := f.Submit(request)
	require.NoError(f.T, err)
	if change := f.PendingChange(status.GetId()); change != nil {
		require.True(f.T, f.tryComplete(change))
	}
	return status
}

// tryComplete places the additions of change, and reports whether it became visible.
func (f rerunFixture) tryComplete(change *placement.Change) bool {
	f.Start(change)
	for _, version := range change.Adds {
		if version.CountEligible(placement.Confirmed) == 0 {
			f.Place(version, f.workers...)
		}
		f.TryCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID, ObjectState: catalog.ObjectPresent})
	}
	return f.TryPublish(change)
}

func (f rerunFixture) requireRefusal(request *pb.ChangeRequest, expected string) {
	pendingCount := f.PendingChangeCount()
	_, err := f.Submit(request)
	require.ErrorContains(f.T, err, expected)
	require.Equal(f.T, pendingCount, f.PendingChangeCount())
}

func (f rerunFixture) failChange(change *placement.Change) {
	f.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: change.ID, Message: "object is missing"})
}

func (f rerunFixture) reloadCheckpoint() {
	var buffer bytes.Buffer
	require.NoError(f.T, f.BeginCheckpoint().Encode(&buffer, new(sync.Mutex)))
	var err error
	f.State, err = placement.Decode(&buffer)
	require.NoError(f.T, err)
}

func TestReplacedContentsNeedForceOrTheCurrentVersion(t *testing.T) {
	f := newRerunFixture(t)
	original, correction := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.publishRequest(newAddition(original))
	f.publishRequest(newAddition(correction))
	f.requireRefusal(newAddition(original), "chunk 0:10 is outdated: it was submitted before, as version 1, and change 2 replaced")
	copied := proto.CloneOf(original)
	copied.Url += "-copy"
	f.requireRefusal(newAddition(copied, f.NewChunk(10, 20, 1)), "outdated")

	reverted := f.publishRequest(&pb.ChangeRequest{Add: []*pb.ChunkSpec{original}, Force: true})
	assert.EqualValues(t, 1, reverted.GetRemovedCount())
	assert.Zero(t, f.publishRequest(newAddition(original)).GetAddedCount(), "the current contents are never outdated")
	f.requireRefusal(newAddition(correction), "outdated")
	restored := f.publishRequest(&pb.ChangeRequest{Add: []*pb.ChunkSpec{correction}, ExpectedVersions: []uint64{reverted.GetFirstVersion()}})
	assert.EqualValues(t, 1, restored.GetAddedCount())

	f.publishRequest(newReplacement(0, 10))
	f.requireRefusal(&pb.ChangeRequest{Add: []*pb.ChunkSpec{correction}, ExpectedVersions: []uint64{0}}, "outdated")
	original.Start, original.End = 10, 20
	assert.EqualValues(t, 1, f.publishRequest(newAddition(original)).GetAddedCount(), "another range may have the same bytes")
}

func TestSkipOutdatedAppliesOnlyNewChunks(t *testing.T) {
	f := newRerunFixture(t)
	var chunks []*pb.ChunkSpec
	for key := range int64(5) {
		chunks = append(chunks, f.NewChunk(key, key+1, 1))
	}
	f.publishRequest(newAddition(chunks...))
	f.publishRequest(newReplacement(0, 2, f.NewChunk(0, 2, 1)))
	f.publishRequest(newReplacement(2, 3))
	f.Put(f.NewChunk(3, 4, 1))

	status := f.publishRequest(&pb.ChangeRequest{Add: append(chunks, f.NewChunk(5, 6, 1)), SkipOutdated: true})
	assert.Equal(t, []uint32{1, 0, 4}, []uint32{status.GetAddedCount(), status.GetRemovedCount(), status.GetSkippedCount()})
	assert.Contains(t, status.GetSkipReason(), "chunk 0:1 is outdated")
	request := newReplacement(0, 5, chunks...)
	request.SkipOutdated = true
	f.requireRefusal(request, "not valid with replace")
}

func TestRepeatedDeletionKeepsLaterChunks(t *testing.T) {
	f := newRerunFixture(t)
	kept := f.NewChunk(0, 10, 1)
	f.publishRequest(newAddition(kept, f.NewChunk(10, 20, 1), f.NewChunk(20, 30, 1)))
	for _, request := range []*pb.ChangeRequest{newReplacement(0, 20, kept), newReplacement(20, 30)} {
		assert.EqualValues(t, 1, f.publishRequest(request).GetRemovedCount())
		assert.Zero(t, f.publishRequest(request).GetRemovedCount())
		end := request.GetReplace()[0].GetEnd()
		f.publishRequest(newAddition(f.NewChunk(end-10, end, 1)))
		f.requireRefusal(request, "which was submitted after it")
		request.Force = true
		assert.EqualValues(t, 1, f.publishRequest(request).GetRemovedCount())
	}
}

func TestFailedChangeCanBeRepeatedUntilANewerOneArrives(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	replaced, failing := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	predecessor := f.Put(replaced)
	successor := f.Put(failing)
	f.requireRefusal(newAddition(replaced), "outdated")
	f.failChange(successor)
	f.failChange(predecessor)
	f.failChange(f.Put(failing))
	f.failChange(f.Put(replaced))

	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	f.requireRefusal(newAddition(failing), "is newer")
	f.requireRefusal(newAddition(replaced), "is newer")
}

func TestObjectCanMoveButARerunDoesNotMoveItBack(t *testing.T) {
	f := newRerunFixture(t)
	original := f.NewChunk(0, 10, 1)
	f.publishRequest(newAddition(original))
	moved := proto.CloneOf(original)
	for range 2 {
		moved.Url += "-moved"
		assert.EqualValues(t, 1, f.publishRequest(newAddition(moved)).GetAddedCount())
	}
	f.requireRefusal(newAddition(original), "outdated")
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	f.requireRefusal(newAddition(original), "outdated")
}

func TestCheckpointKeepsTombstonesAndSkippedCounts(t *testing.T) {
	f := newRerunFixture(t)
	original := f.NewChunk(0, 10, 1)
	f.publishRequest(newAddition(original))
	f.publishRequest(newReplacement(0, 10))
	pending, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{original, f.NewChunk(10, 20, 1)}, SkipOutdated: true})
	require.NoError(t, err)

	f.reloadCheckpoint()
	f.requireRefusal(newAddition(original), "outdated")
	decoded, err := f.GetChange(pending.GetId())
	require.NoError(t, err)
	assert.EqualValues(t, 1, decoded.GetSkippedCount())
	assert.Equal(t, pending.GetSkipReason(), decoded.GetSkipReason())
}

func TestStagedChangeKeepsForce(t *testing.T) {
	f := newRerunFixture(t)
	request := &pb.ChangeRequest{}
	for key := range int64(5000) {
		request.Add = append(request.Add, f.NewChunk(key, key+1, 1))
	}
	f.Put(request.Add...)
	f.Put(f.NewChunk(0, 1, 1))
	f.requireRefusal(request, "outdated")
	request.Force = true
	status, err := f.Submit(request)
	require.NoError(t, err)
	assert.EqualValues(t, 1, status.GetAddedCount())
}

func TestSameObjectWithoutAFormatChangesNothing(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	submitWithFormat := func(format pb.ChunkFormat, force bool) uint32 {
		request := newAddition(proto.CloneOf(chunk))
		request.Add[0].Format, request.Force = format, force
		return f.publishRequest(request).GetAddedCount()
	}
	require.EqualValues(t, 1, submitWithFormat(pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES, false))
	assert.Zero(t, submitWithFormat(pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, false))
	assert.EqualValues(t, 1, submitWithFormat(pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, false))
	assert.Zero(t, submitWithFormat(pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, false))
	assert.EqualValues(t, 1, submitWithFormat(pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, true))
}
