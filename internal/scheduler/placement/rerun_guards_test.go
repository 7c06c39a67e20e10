package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func cloneWithURL(chunk *pb.ChunkSpec, url string) *pb.ChunkSpec {
	chunk = proto.CloneOf(chunk)
	chunk.Url = url
	return chunk
}

func cloneWithFormat(chunk *pb.ChunkSpec, format pb.ChunkFormat) *pb.ChunkSpec {
	chunk = proto.CloneOf(chunk)
	chunk.Format = format
	return chunk
}

func newRevert(change *pb.Change) *pb.ChangeRequest {
	return &pb.ChangeRequest{RevertChange: change.GetId()}
}

func (f rerunFixture) recreateDataset(format pb.ChunkFormat) {
	deleteDataset(f.Fixture)
	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName, Format: format}}})
}

func TestRerunKeepsALaterURLOrFormat(t *testing.T) {
	f := newRerunFixture(t)
	f.recreateDataset(jsonLines)
	staged, mislabeled, failed := f.NewChunk(0, 10, 1), cloneWithFormat(f.NewChunk(10, 20, 1), opaque), f.failChunk(20, 30)
	f.publishRequest(newAddition(staged, mislabeled))
	f.publishRequest(newAddition(cloneWithURL(staged, "http://origin.test/a"), cloneWithFormat(mislabeled, jsonLines), cloneWithURL(failed, "http://origin.test/b")))
	for _, chunk := range []*pb.ChunkSpec{staged, mislabeled, failed} {
		f.requireRefusal(newAddition(chunk), "outdated")
	}
}

func TestSkippedChunkStaysOutdatedWhenItsBytesReturn(t *testing.T) {
	f := newRerunFixture(t)
	original := f.NewChunk(0, 10, 1)
	f.requireAddition(original)
	correction := f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	job := &pb.ChangeRequest{Add: []*pb.ChunkSpec{cloneWithURL(original, "http://origin.test/staged")}, SkipOutdated: true}
	f.publishRequest(job)
	f.publishRequest(newRevert(correction))
	assert.EqualValues(t, 1, f.publishRequest(job).GetSkippedCount())
}

func TestRerunOfAPutKeepsAMoveAlthoughItsUploadHasANewURL(t *testing.T) {
	f := newRerunFixture(t)
	archived := f.NewChunk(0, 10, 1)
	uploadChunk := func(contentURL string) *pb.ChunkSpec {
		command := &pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{ContentUrl: contentURL, Token: "token", Size: 1}}}
		return cloneWithURL(archived, f.MustRun(command).Objects[0].GetUrl())
	}
	f.requireAddition(uploadChunk("http://origin.test/first"))
	f.requireAddition(archived)
	f.requireRefusal(newAddition(uploadChunk("http://origin.test/second")), "outdated")
}

func TestRerunOfADeletionOfAnEmptyRangeKeepsLaterChunks(t *testing.T) {
	f := newRerunFixture(t)
	for range 2 {
		f.requireRefusal(newReplacement(0, 10), "no chunk in range")
	}
	dryRun := newReplacement(10, 20)
	dryRun.Dataset = placementtest.DatasetName
	require.Error(t, f.ValidateChanges([]*pb.ChangeRequest{dryRun})[0].Err)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)))
	f.reloadCheckpoint()
	f.requireRefusal(newReplacement(0, 10), "submitted after it")
	assert.EqualValues(t, 1, f.publishRequest(dryRun).GetRemovedCount())
}

func TestExpectationOfAnUnchangedChunkPermitsNoOutdatedOne(t *testing.T) {
	f := newRerunFixture(t)
	kept := f.NewChunk(0, 10, 1)
	job := newReplacement(0, 20, kept, f.NewChunk(10, 20, 1))
	job.ExpectedVersions = []uint64{f.publishRequest(newAddition(kept)).GetFirstVersion()}
	f.publishRequest(job)
	f.publishRequest(newReplacement(10, 20))
	f.requireRefusal(job, "outdated")
}

func TestRerunOfAFailedChangeKeepsARevert(t *testing.T) {
	f := newRerunFixture(t)
	appended := f.publishRequest(newAddition(f.NewChunk(0, 10, 1)))
	failed := f.failChunk(0, 10)
	f.publishRequest(newRevert(appended))
	f.requireRefusal(newAddition(failed), deletedRangeMessage)
}

func TestFailedForcedRunDoesNotRenewOutdatedContents(t *testing.T) {
	f := newRerunFixture(t)
	failed := f.failChunk(0, 10)
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.failChange(f.submitPending(&pb.ChangeRequest{Add: []*pb.ChunkSpec{failed}, Force: true}))
	f.requireRefusal(newAddition(failed), "is newer")
}

func TestRerunKeepsTheChangesOfARecreatedDataset(t *testing.T) {
	f := newRerunFixture(t)
	corrected, deleted, absent := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1), f.NewChunk(20, 30, 1)
	f.publishRequest(newAddition(corrected, deleted, absent))
	for range 2 {
		f.recreateDataset(0)
	}
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)))
	f.publishRequest(newReplacement(10, 20))
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(corrected), "is newer")
	f.requireRefusal(newAddition(deleted), deletedRangeMessage)
	f.requireAddition(absent)
}

func TestRevertIsRefusedAfterLaterChangesThatEndAtTheSameBytes(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	corrected := f.NewChunk(0, 10, 1)
	correction := f.publishRequest(newAddition(corrected))
	reinstatement := f.publishRequest(newRevert(f.publishRequest(newRevert(correction))))
	f.requireRefusal(newRevert(correction), "later changes (4)")
	f.requireAddition(cloneWithURL(corrected, "http://origin.test/moved"))
	f.requireRefusal(newRevert(reinstatement), "later changes (5)")

	deletion := f.publishRequest(newReplacement(0, 10))
	f.requireAddition(f.NewChunk(0, 10, 1))
	f.submitPending(newReplacement(0, 20))
	f.requireRefusal(newRevert(deletion), "later changes (7, 8)")
	assert.Len(t, f.submitPending(&pb.ChangeRequest{RevertChange: deletion.GetId(), Force: true}).Adds, 1)
}

func TestIdempotencyKeyIsBoundToAllItsContents(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	newKeyed := func(key string, chunk *pb.ChunkSpec) *pb.ChangeRequest {
		return &pb.ChangeRequest{Add: []*pb.ChunkSpec{chunk}, IdempotencyKey: key}
	}
	newPart := func(key string, hash uint64, start int64) *pb.ChangeRequest {
		return &pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(start, start+10, 1)}, ImportKey: key, ImportHash: hash}
	}
	first := f.publishRequest(newKeyed("single", chunk))
	f.publishRequest(newPart("several", 1, 10))
	f.reloadCheckpoint()
	f.publishRequest(newPart("several", 1, 20))
	assert.Equal(t, first.GetId(), f.publishRequest(newKeyed("single", chunk)).GetId())
	for _, request := range []*pb.ChangeRequest{
		newPart("single", 1, 30), newPart("several", 2, 30), newKeyed("several", f.NewChunk(10, 20, 1)),
		newKeyed("single", cloneWithURL(chunk, "http://origin.test/moved")), newKeyed("single", cloneWithFormat(chunk, opaque)),
	} {
		f.requireRefusal(request, "other contents")
	}
}
