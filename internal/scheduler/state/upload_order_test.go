package state_test

import (
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f rerunFixture) beginUpload(chunk *pb.ChunkSpec, replace ...*pb.KeyRange) *pb.ChunkSpec {
	target := &pb.UploadTarget{Dataset: statetest.DatasetName, Sha256: chunk.GetSha256(), Keys: &pb.KeyRange{Start: chunk.GetStart(), End: chunk.GetEnd()}, Replace: replace}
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
	first, second, third := f.beginUpload(f.NewChunk(0, 10, 1)), f.beginUpload(f.NewChunk(0, 10, 1)), f.beginUpload(f.NewChunk(0, 10, 1))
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
		target := &pb.UploadTarget{Dataset: statetest.DatasetName, Sha256: chunk.GetSha256(), Keys: &pb.KeyRange{End: 10}, Beginning: position.AddDelay(delay).ToProto()}
		f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{Target: target}}})
		return chunk
	}
	f.requireAddition(beginUploadAfter(2 * time.Second))
	f.requireRefusal(newAddition(beginUploadAfter(time.Second)), "outdated")
	f.requireAddition(beginUploadAfter(3 * time.Second))
}
