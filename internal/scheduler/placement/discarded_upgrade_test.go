package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// discardUpgradedMove puts a chunk and moves it at command version 2, upgrades, calls beforeRestore, and restores in place.
func discardUpgradedMove(t *testing.T, beforeRestore func(f rerunFixture, uploadURL string)) (f rerunFixture, chunk, moved *pb.ChunkSpec) {
	f = newVersion2Fixture(t)
	backup, chunk := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
	chunk.Url, chunk.Format = "http://origin.test/"+chunk.GetSha256(), jsonLines
	moved = cloneWithURL(chunk, "http://origin.test/moved")
	uploaded := f.uploadWithToken(chunk, "first")
	f.requireAddition(uploaded)
	f.requireAddition(moved)
	raiseCommandVersion(f.Fixture)
	beforeRestore(f, uploaded.GetUrl())
	f.completeRestore(backup)
	return f, chunk, moved
}

func (f rerunFixture) uploadWithToken(chunk *pb.ChunkSpec, token string) *pb.ChunkSpec {
	result := f.MustRun(&pb.Command{Command: &pb.Command_RegisterUpload{RegisterUpload: &pb.RegisterUpload{ContentUrl: chunk.GetUrl(), Token: token}}})
	return cloneWithURL(chunk, result.Objects[0].GetUrl())
}

func TestPutAndMoveFromBeforeTheUpgradeCanBeRepeatedOnlyInTheirOrder(t *testing.T) {
	f, chunk, moved := discardUpgradedMove(t, func(rerunFixture, string) {})
	f.requireAddition(f.uploadWithToken(chunk, "second"))
	f.requireAddition(moved)

	f, chunk, moved = discardUpgradedMove(t, func(rerunFixture, string) {})
	f.requireAddition(moved)
	f.requireRefusal(newAddition(f.uploadWithToken(chunk, "second")), discardedMessage)
}

// discardMoveOfReturnedBytes returns the removal of a chunk and a later move of its bytes, which a restore has discarded.
func (f rerunFixture) discardMoveOfReturnedBytes(t *testing.T, removal *pb.ChangeRequest) (requests []*pb.ChangeRequest) {
	backup, chunk := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
	requests = []*pb.ChangeRequest{
		newAddition(chunk), removal, newForcedRequest(newAddition(chunk)), newAddition(cloneWithURL(chunk, "http://origin.test/moved")),
	}
	for _, request := range requests {
		f.publishRequest(request)
	}
	if !f.HasVersion3() {
		raiseCommandVersion(f.Fixture)
	}
	f.completeRestore(backup)
	return requests
}

func TestRepeatedRemovalKeepsALaterMoveOfReturnedBytes(t *testing.T) {
	for _, kind := range []string{"deletion", "correction"} {
		for _, isInOrder := range []bool{false, true} {
			f, removal := newRerunFixture(t), newReplacement(0, 10)
			if kind == "correction" {
				removal = newAddition(f.NewChunk(0, 10, 1))
			}
			requests := f.discardMoveOfReturnedBytes(t, removal)
			if !isInOrder {
				f.publishRequest(requests[3])
				f.requireRefusal(removal, discardedMessage)
				continue
			}
			for _, request := range requests {
				assert.EqualValues(t, len(request.GetAdd()), f.publishRequest(request).GetAddedCount())
			}
		}
	}
}

func TestRepeatedRemovalFromBeforeTheUpgradeKeepsALaterMoveOfReturnedBytes(t *testing.T) {
	testenv.ExpectFailure(t, "the repeated deletion removes the moved chunk")
	f := newVersion2Fixture(t)
	requests := f.discardMoveOfReturnedBytes(t, newReplacement(0, 10))
	f.publishRequest(requests[3])
	_, err := f.Submit(requests[1])
	require.Error(t, err, "the repeated deletion removes the moved chunk")
}

func TestRepeatedDeletionKeepsANewURLOfDiscardedBytes(t *testing.T) {
	testenv.ExpectFailure(t, "the repeated deletion removes the new URL")
	f := newRerunFixture(t)
	requests := f.discardMoveOfReturnedBytes(t, newReplacement(0, 10))
	f.requireAddition(cloneWithURL(requests[0].GetAdd()[0], "http://origin.test/new"))
	_, err := f.Submit(requests[1])
	require.Error(t, err, "the repeated deletion removes the new URL")
}

func TestReturnFromBeforeTheUpgradeCanBeRepeatedInOrder(t *testing.T) {
	f := newVersion2Fixture(t)
	for _, request := range f.discardMoveOfReturnedBytes(t, newReplacement(0, 10))[:3] {
		assert.EqualValues(t, len(request.GetAdd()), f.publishRequest(request).GetAddedCount())
	}
}

func TestChangeAfterAForcedOneFromBeforeTheUpgradeCanBeRepeated(t *testing.T) {
	testenv.ExpectFailure(t, "the move is refused in its order")
	f := newVersion2Fixture(t)
	requests := f.discardMoveOfReturnedBytes(t, newReplacement(0, 10))
	for _, request := range requests[:3] {
		f.publishRequest(request)
	}
	_, err := f.Submit(requests[3])
	require.NoError(t, err, "the move is refused in its order")
}

func TestMoveFromBeforeTheUpgradeCanBeRepeatedAfterItsUploadWasCollected(t *testing.T) {
	testenv.ExpectFailure(t, "the move is refused in its order")
	f, chunk, moved := discardUpgradedMove(t, func(f rerunFixture, uploadURL string) {
		f.ExpiredNumber = f.Number()
		f.RunCycle(&pb.Operation{Kind: placement.OpExpireVersion, Version: 1})
		require.True(t, tryCollect(f.Fixture, uploadURL, 0))
		f.MustRun(&pb.Command{Command: &pb.Command_ForgetUploads{ForgetUploads: &pb.NameList{Names: []string{uploadURL}}}})
	})
	f.requireAddition(f.uploadWithToken(chunk, "second"))
	_, err := f.Submit(newAddition(moved))
	require.NoError(t, err, "the move is refused in its order")
}

func TestRerunFromBeforeTheUpgradeKeepsALaterURLOfItsBytes(t *testing.T) {
	f := newVersion2Fixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	f.publishRequest(newReplacement(0, 10))
	raiseCommandVersion(f.Fixture)
	moved := cloneWithURL(chunk, "http://origin.test/moved")
	f.publishRequest(newForcedRequest(newAddition(moved)))
	f.reloadCheckpoint()
	f.requireRefusal(newAddition(chunk), "may be outdated")
	f.requireRefusal(newImport(chunk), "may be outdated")
	assert.Zero(t, f.publishRequest(newImport(moved)).GetAddedCount())
	assert.EqualValues(t, 1, f.publishRequest(newForcedRequest(newAddition(chunk))).GetAddedCount())
}

func TestDeletionFromBeforeTheUpgradeFollowsAMoveAfterASecondRestore(t *testing.T) {
	testenv.ExpectFailure(t, "the deletion is refused in its order")
	f := newVersion2Fixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	backup, moved := encodeBackup(t, f.State), cloneWithURL(chunk, "http://origin.test/moved")
	for range 2 {
		f.requireAddition(moved)
		f.publishRequest(newReplacement(0, 10))
		raiseCommandVersion(f.Fixture)
		f.completeRestore(backup)
	}
	f.requireAddition(moved)
	_, err := f.Submit(newReplacement(0, 10))
	require.NoError(t, err, "the deletion is refused in its order")
}

func TestReturnToAFormerURLFromBeforeTheUpgradeCanBeRepeated(t *testing.T) {
	testenv.ExpectFailure(t, "the return is refused in its order")
	f := newVersion2Fixture(t)
	chunk := f.NewChunk(0, 10, 1)
	chunk.Format = jsonLines
	f.requireAddition(chunk)
	f.requireAddition(cloneWithURL(chunk, "http://origin.test/moved"))
	backup := encodeBackup(t, f.State)
	f.requireAddition(chunk)
	raiseCommandVersion(f.Fixture)
	f.completeRestore(backup)
	_, err := f.Submit(newAddition(chunk))
	require.NoError(t, err, "the return is refused in its order")
}

func (f rerunFixture) submitCancelledAddition(chunk *pb.ChunkSpec) {
	f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: f.Put(chunk).ID}}})
}

func TestRerunOfAnImportCancelledBeforeTheUpgradeKeepsALaterURL(t *testing.T) {
	// A cancelled correction overwrites the tombstone of the cancelled import.
	for _, hasCancelledCorrection := range []bool{false, true} {
		f := newVersion2Fixture(t)
		chunk := f.NewChunk(0, 10, 1)
		f.submitCancelledAddition(chunk)
		moved := cloneWithURL(chunk, "http://origin.test/moved")
		f.requireAddition(moved)
		expectation := newAddition(chunk)
		expectation.ExpectedVersions = []uint64{f.LastVersion()}
		if hasCancelledCorrection {
			f.submitCancelledAddition(f.NewChunk(0, 10, 1))
		}
		raiseCommandVersion(f.Fixture)
		f.reloadCheckpoint()
		f.requireRefusal(newAddition(chunk), "may be outdated")
		f.requireRefusal(newImport(chunk), "may be outdated")
		assert.Zero(t, f.publishRequest(newImport(moved)).GetAddedCount())
		assert.EqualValues(t, 1, f.publishRequest(expectation).GetAddedCount())
	}
}

func TestMoveAfterACancellationFromBeforeTheUpgradeCanBeRepeated(t *testing.T) {
	f := newVersion2Fixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.submitCancelledAddition(chunk)
	f.requireAddition(cloneWithURL(chunk, "http://origin.test/first"))
	backup, moved := encodeBackup(t, f.State), cloneWithURL(chunk, "http://origin.test/moved")
	f.requireAddition(moved)
	raiseCommandVersion(f.Fixture)
	f.completeRestore(backup)
	f.requireRefusal(newImport(chunk), "may be outdated")
	f.requireAddition(moved)
	f.requireRefusal(newImport(chunk), "may be outdated")
}
