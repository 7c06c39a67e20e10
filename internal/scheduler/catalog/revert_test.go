package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newRevert(change *pb.Change) *pb.ChangeRequest {
	return &pb.ChangeRequest{Dataset: datasetName, RevertChange: change.GetId()}
}

func TestRevertNeedsAVisibleChangeOfItsDatasetWithContents(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.historyBytes = 2000
	f.createDataset(&pb.Dataset{Name: "other"})
	foreign := f.publishRequest(&pb.ChangeRequest{Dataset: "other", Add: []*pb.ChunkSpec{newChunk("A", 0, 10)}})
	f.requireRefusal(newRevert(foreign), NotFound, `dataset "events" has no change`)
	pending := f.mustSubmit(newAddition(newChunk("A", 0, 10)))
	f.requireRefusal(newRevert(pending), Conflict, "cancel it instead")
	f.mustApply(NewFailEffect(pending.GetId(), "failed"))
	f.requireRefusal(newRevert(pending), Conflict, "never became visible")
	f.requireRefusal(newRevert(f.mustSubmit(newDeletion(0, 10))), Conflict, "changed no chunk")
	f.requireRefusal(newRevert(f.publishRequest(newLargeAddition("A", 100))), Conflict, "the history does not have the chunks")
}

func TestRevertChecksAnObjectThatWasWrong(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.mustApply(NewObjectStateEffect(f.publishRequest(newAddition(newChunk("A", 0, 10))).GetFirstVersion(), ObjectWrong))
	revert := f.mustSubmit(newRevert(f.publishRequest(newDeletion(0, 10))))
	assert.ErrorContains(t, f.applyEffect(NewDecideEffect(revert.GetId())).Err, "the check of its object")
}

func TestIdempotencyKeyIsBoundToTheRevertedChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first, second := newRevert(f.publishRequest(newAddition(newChunk("A", 0, 10)))), newRevert(f.publishRequest(newAddition(newChunk("B", 10, 20))))
	first.IdempotencyKey, second.IdempotencyKey = "undo", "undo"
	id := f.publishRequest(first).GetId()
	assert.Equal(t, id, f.mustSubmit(first).GetId())
	f.requireRefusal(second, AlreadyExists, "has other contents")
}
