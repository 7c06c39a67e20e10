package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f rerunFixture) beginUpload(chunk *pb.ChunkSpec, replace ...*pb.KeyRange) *pb.ChunkSpec {
	target := &pb.UploadTarget{Dataset: placementtest.DatasetName, Sha256: chunk.GetSha256(), Keys: &pb.KeyRange{Start: chunk.GetStart(), End: chunk.GetEnd()}, Replace: replace}
	f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{ContentUrl: chunk.GetUrl(), Token: "token", Target: target}}})
	return chunk
}

func TestPutKeepsAChangeThatBeganAfterItsFirstUpload(t *testing.T) {
	f := newRerunFixture(t)
	slow := f.beginUpload(f.NewChunk(0, 10, 1))
	f.requireAddition(f.beginUpload(f.NewChunk(0, 10, 1)))
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(f.beginUpload(slow)), "version 1 was submitted after its first upload began")
	f.publishRequest(newReplacement(0, 10))
	f.requireRefusal(newAddition(slow), deletedRangeMessage)
	f.requireAddition(f.beginUpload(f.NewChunk(0, 10, 1)))
}

func TestPutReplacesAnEarlierPutButNoRevert(t *testing.T) {
	f := newRerunFixture(t)
	first, second, third := f.uploadGeneration(f.NewChunk(0, 10, 1), 1), f.uploadGeneration(f.NewChunk(0, 10, 1), 1), f.uploadGeneration(f.NewChunk(0, 10, 1), 1)
	f.reloadCheckpoint()
	f.requireAddition(first)
	f.publishRequest(newRevert(f.publishRequest(newAddition(second))))
	f.requireRefusal(newAddition(third), "outdated")
}

func TestPutThatCutsAChunkCanBeRepeatedAfterItsDeletion(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(0, 20, 1))
	chunk := f.beginUpload(f.NewChunk(0, 10, 1))
	f.beginUpload(chunk, &pb.KeyRange{Start: 0, End: 10})
	f.publishRequest(newReplacement(0, 20))
	f.requireAddition(f.beginUpload(chunk))
}

func TestPutKeepsALaterChunkInItsReplacedRange(t *testing.T) {
	f := newRerunFixture(t)
	f.publishRequest(newAddition(f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)))
	job := newReplacement(0, 20, f.NewChunk(0, 10, 1))
	f.beginUpload(job.Add[0], job.Replace...)
	f.requireAddition(f.NewChunk(10, 20, 1))
	f.reloadCheckpoint()
	f.beginUpload(job.Add[0], job.Replace...)
	f.requireRefusal(job, "would remove chunk 10:20")
	f.publishRequest(newReplacement(0, 20, f.beginUpload(f.NewChunk(0, 10, 1), job.Replace...)))
}

func TestPutKeepsALaterChangeThatHadAnEarlierAttempt(t *testing.T) {
	for _, attempt := range []string{"aborted", "forced", "expecting"} {
		t.Run(attempt, func(t *testing.T) {
			f := newRerunFixture(t)
			f.requireAddition(f.NewChunk(0, 10, 1))
			correction := newAddition(f.beginUpload(f.NewChunk(0, 10, 1)))
			switch attempt {
			case "aborted":
				f.failChange(f.submitPending(correction))
			case "forced":
				correction.Force = true
			case "expecting":
				correction.ExpectedVersions = []uint64{1}
			}
			job := f.beginUpload(f.NewChunk(0, 10, 1))
			f.publishRequest(correction)
			f.reloadCheckpoint()
			f.requireRefusal(newAddition(job), "outdated")
		})
	}
}

func TestStalledPutsAreOrderedByTheirBeginnings(t *testing.T) {
	f := newRerunFixture(t)
	position := f.GetHistoryPosition()
	beginUploadAfter := func(delay time.Duration) *pb.ChunkSpec {
		chunk := f.NewChunk(0, 10, 1)
		target := &pb.UploadTarget{Dataset: placementtest.DatasetName, Sha256: chunk.GetSha256(), Keys: &pb.KeyRange{End: 10}, Beginning: position.AddDelay(delay).ToProto()}
		f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{Target: target}}})
		return f.uploadGeneration(chunk, 1)
	}
	f.requireAddition(beginUploadAfter(2 * time.Second))
	f.requireRefusal(newAddition(beginUploadAfter(time.Second)), "outdated")
	f.requireAddition(beginUploadAfter(3 * time.Second))
}

func newImportPart(importHash uint64, chunk *pb.ChunkSpec) *pb.ChangeRequest {
	return &pb.ChangeRequest{Add: []*pb.ChunkSpec{chunk}, SkipOutdated: true, ImportHash: importHash}
}

func TestRerunOfAnInterruptedImportKeepsLaterChanges(t *testing.T) {
	f := newRerunFixture(t)
	f.requireAddition(f.NewChunk(20, 30, 1))
	f.publishRequest(newImportPart(1, f.NewChunk(0, 10, 1)))
	f.requireAddition(f.beginUpload(f.NewChunk(10, 20, 1)))
	f.publishRequest(newReplacement(20, 30))
	unmoved := f.NewChunk(30, 40, 1)
	f.requireAddition(copyWithURL(unmoved, "http://origin.test/moved"))
	f.reloadCheckpoint()
	for _, chunk := range []*pb.ChunkSpec{f.NewChunk(10, 20, 1), f.NewChunk(20, 30, 1), unmoved} {
		assert.Contains(t, f.publishRequest(newImportPart(1, chunk)).GetSkipReason(), "after its first import began")
	}
	assert.EqualValues(t, 1, f.publishRequest(newImportPart(1, f.NewChunk(40, 50, 1))).GetAddedCount())
}

func TestLaterOfTwoConcurrentImportsWinsInEitherOrder(t *testing.T) {
	f := newRerunFixture(t)
	for index, part := range []struct{ importHash, start, addedCount int64 }{{1, 0, 1}, {2, 0, 1}, {1, 10, 1}, {2, 10, 1}, {2, 20, 1}, {1, 20, 0}} {
		status := f.publishRequest(newImportPart(uint64(part.importHash), f.NewChunk(part.start, part.start+10, 1)))
		assert.EqualValues(t, part.addedCount, status.GetAddedCount(), index)
	}
}

func copyWithURL(chunk *pb.ChunkSpec, objectURL string) *pb.ChunkSpec {
	chunk = proto.CloneOf(chunk)
	chunk.Url = objectURL
	return chunk
}

// uploadGeneration returns chunk with the URL of a registered upload.
func (f rerunFixture) uploadGeneration(chunk *pb.ChunkSpec, generation int) *pb.ChunkSpec {
	registration := &pb.RegisterUpload{ContentUrl: fmt.Sprintf("http://origin.test/%s-%d", chunk.GetSha256(), generation), Token: strings.Repeat("a", 26)}
	return copyWithURL(f.beginUpload(chunk), f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: registration}}).Objects[0].GetUrl())
}

func TestRerunOfAFailedPutKeepsALaterImportOfItsBytes(t *testing.T) {
	f := newRerunFixture(t)
	imported, earlier := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)
	upload := f.uploadGeneration(imported, 1)
	f.publishRequest(newAddition(imported, earlier))
	f.requireRefusal(newAddition(upload), "after its first upload began")
	f.requireAddition(f.uploadGeneration(earlier, 1))
}

func TestRerunOfAPutWithAnExpectationRepairsItsObject(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	for generation := range 2 {
		request := &pb.ChangeRequest{Add: []*pb.ChunkSpec{f.uploadGeneration(chunk, generation)}, ExpectedVersions: []uint64{0}}
		assert.EqualValues(t, 1, f.publishRequest(request).GetAddedCount())
	}
}

func TestKeyOfAnImportWithOneUploadRefusesOtherURLs(t *testing.T) {
	f := newRerunFixture(t)
	uploaded, imported := f.NewChunk(0, 10, 1), f.NewChunk(10, 20, 1)
	buildImport := func(generation int, other *pb.ChunkSpec) *pb.ChangeRequest {
		return &pb.ChangeRequest{IdempotencyKey: "import", Add: []*pb.ChunkSpec{f.uploadGeneration(uploaded, generation), other}}
	}
	first := f.publishRequest(buildImport(1, imported))
	f.requireRefusal(buildImport(1, copyWithURL(imported, "http://origin.test/moved")), "has other contents")
	assert.Equal(t, first.GetId(), f.publishRequest(buildImport(2, imported)).GetId())
}

func TestRebuildDatesADeletionByAFirstRunThatFoundNoChunk(t *testing.T) {
	f := newRerunFixture(t)
	failed, last := f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.failChange(f.Put(failed))
	f.requireRefusal(newReplacement(0, 10), "has no chunk")
	f.publishRequest(newImportPart(1, last))
	f.recreateDataset(pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED)
	f.requireAddition(failed)
	f.publishRequest(newReplacement(0, 10))
	f.reloadCheckpoint()
	assert.Empty(t, f.publishRequest(newImportPart(1, last)).GetSkipReason(), "the rebuild skipped the last chunk")
}

func TestStalledDeletionIsAFirstRunOnlyIfALaterChangeRefusesIt(t *testing.T) {
	f := newRerunFixture(t)
	submitDeletion := func(end int64, beginning placement.HistoryPosition) error {
		request := newReplacement(0, end)
		request.Dataset, request.ImportHash = placementtest.DatasetName, uint64(end)
		submit := &pb.SubmitChanges{Requests: []*pb.ChangeRequest{request}, ReceiptKeys: [][]byte{nil}}
		return f.MustRun(&pb.Command{Call: &pb.Call{Beginning: beginning.ToProto()}, Command: &pb.Command_SubmitChanges{SubmitChanges: submit}}).Submissions[0].Err
	}
	beginning := f.GetHistoryPosition()
	f.requireAddition(f.NewChunk(0, 10, 1))
	require.ErrorContains(t, submitDeletion(10, beginning), "was submitted after it")
	require.ErrorContains(t, submitDeletion(10, f.GetHistoryPosition()), "was submitted after it")

	require.ErrorContains(t, submitDeletion(5, f.GetHistoryPosition()), "covers only part")
	f.publishRequest(newReplacement(0, 10, f.NewChunk(0, 5, 1), f.NewChunk(5, 10, 1)))
	assert.NoError(t, submitDeletion(5, f.GetHistoryPosition()))
}
