package state_test

import (
	"testing"

	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f rerunFixture) beginUpload(chunk *pb.ChunkSpec) *pb.ChunkSpec {
	target := &pb.UploadTarget{Dataset: statetest.DatasetName, Sha256: chunk.GetSha256(), Keys: &pb.KeyRange{Start: chunk.GetStart(), End: chunk.GetEnd()}}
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
	f.publishRequest(newReplacement(0, 20))
	f.requireAddition(f.beginUpload(chunk))
}
