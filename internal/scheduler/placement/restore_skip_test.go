package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestImportAfterADeliberateChangeFromBeforeTheUpgradeIsNotSkipped(t *testing.T) {
	for _, kind := range []string{"revert", "revert of an append", "force", "forced deletion"} {
		t.Run(kind, func(t *testing.T) {
			f := newVersion2Fixture(t)
			if kind != "revert of an append" {
				f.requireAddition(f.NewChunk(0, 10, 1))
			}
			backup, chunk := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
			publishDeliberateChange := func() {
				switch kind {
				case "force":
					f.publishRequest(newForcedRequest(newAddition(chunk)))
				case "forced deletion":
					f.publishRequest(newForcedRequest(newReplacement(0, 10)))
				default:
					f.publishRequest(newRevert(f.publishRequest(newAddition(chunk))))
				}
			}
			publishDeliberateChange()
			raiseCommandVersion(f.Fixture)
			corrections := []*pb.ChunkSpec{f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)}
			for _, correction := range corrections {
				f.publishRequest(newImport(correction))
			}
			for range 2 {
				f.completeRestore(backup)
				publishDeliberateChange()
				f.requireRefusal(newImport(corrections[0]), "may be outdated")
			}
			f.publishRequest(newForcedRequest(newImport(corrections[0])))
			f.requireRefusal(newImport(corrections[1]), "may be outdated")
			f.requireAddition(f.NewChunk(0, 10, 1))
			f.requireOutdatedRepetition(newImport(corrections[1]))
		})
	}
}

func TestCorrectionAfterARevertFromBeforeTheUpgradeCanBeRepeated(t *testing.T) {
	testenv.ExpectFailure(t, "the correction is refused in its order")
	f := newVersion2Fixture(t)
	backup, reverted, correction := encodeBackup(t, f.State), f.NewChunk(0, 10, 1), f.NewChunk(0, 10, 1)
	f.publishRequest(newRevert(f.publishRequest(newAddition(reverted))))
	raiseCommandVersion(f.Fixture)
	f.requireAddition(correction)
	f.completeRestore(backup)
	f.publishRequest(newRevert(f.publishRequest(newAddition(reverted))))
	_, err := f.Submit(newAddition(correction))
	require.NoError(t, err, "the correction is refused in its order")
}

func TestRepeatedImportIsSkippedForANewForcedChange(t *testing.T) {
	f := newVersion2Fixture(t)
	f.requireAddition(f.NewChunk(0, 10, 1))
	backup, correction := encodeBackup(t, f.State), f.NewChunk(0, 10, 1)
	raiseCommandVersion(f.Fixture)
	f.publishRequest(newImport(correction))
	f.completeRestore(backup)
	f.publishRequest(newForcedRequest(newAddition(f.NewChunk(0, 10, 1))))
	f.requireOutdatedRepetition(newImport(correction))
}

func TestMoveIsNeverSkippedForARepeatedChange(t *testing.T) {
	f := newRerunFixture(t)
	chunk := f.NewChunk(0, 10, 1)
	f.requireAddition(chunk)
	backup := encodeBackup(t, f.State)
	f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
	f.completeRestore(backup)
	f.publishRequest(newRevert(f.publishRequest(newImportPart(9, f.NewChunk(0, 10, 1)))))
	f.publishRequest(newImportPart(8, cloneWithURL(chunk, "http://origin.test/repeated")))
	f.admitPublishers()
	assert.ErrorContains(t, f.submitRerun(newImport(cloneWithURL(chunk, "http://origin.test/new")), 1).Err, "is outdated")
	submission := f.submitRerun(newImport(chunk), 2)
	require.NoError(t, submission.Err)
	assert.EqualValues(t, 1, submission.Change.GetSkippedCount(), "the former URL was submitted before")
}
