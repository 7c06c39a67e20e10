package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestChainedRevertChecksExactlyTheStampedKeys(t *testing.T) {
	const deletion = `a = A@0:10 B@10:20 -> visible; own = -10:20 based -> visible; `
	const reverts = `; put = C@10:20 based -> visible; r = revert=put -> visible; chained = revert=own after=r -> `
	runScripts(t, map[string]string{
		"deletion of empty keys":    deletion + `other = -0:20 based -> visible` + reverts + `decided; shows`,
		"replacement of empty keys": deletion + `other = D@0:10 -0:20 based -> visible` + reverts + `decided`,
		"cancelled deletion":        deletion + `other = -0:20 based -> pending; cancel other` + reverts + `decided`,
		"repair, which stamps nothing": `a = A@0:10 -> visible; own = B@0:10 based -> visible; corrupt; repair = B@0:10 -> visible
			put = C@0:10 based -> visible; r = revert=put -> visible; chained = revert=own after=r -> visible; shows A@0:10`,
		"scattered change of other keys": deletion +
			`other = D@0:10 D@20:21 D@22:23 D@24:25 D@26:27 D@28:29 D@30:31 D@32:33 D@34:35 based -> visible` + reverts + `visible`,
	})
}

func TestChainedRevertIsRefusedIfTheHistoryLacksStampedKeys(t *testing.T) {
	t.Parallel()
	for name, submitOthers := range map[string]func(*fixture){
		"command version 4": func(f *fixture) {
			f.publishRequest(newDeletion(0, 20))
			f.mustApply(NewRaiseEffect(MaxCommandVersion))
		},
		"discarded entry": func(f *fixture) {
			f.mustApply(NewRaiseEffect(MaxCommandVersion))
			f.publishRequest(newDeletion(10, 20))
			f.publishRequest(newDeletion(50, 60))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{Catalog: New(), t: t}
			f.limits.unchangedChanges = 1
			f.mustApply(NewInitializeEffect("cluster", nil))
			f.commandVersion = BaseCommandVersion
			f.createDataset(&pb.Dataset{Name: datasetName})
			f.publishRequest(newAddition(newChunk("A", 0, 10), newChunk("B", 10, 20)))
			own := f.publishRequest(newDeletion(10, 20))
			submitOthers(f)
			put := f.publishRequest(newAddition(newChunk("C", 10, 20)))
			revert := f.publishRequest(&pb.ChangeRequest{Dataset: datasetName, RevertChange: put.GetId()})
			f.requireRefusal(&pb.ChangeRequest{Dataset: datasetName, RevertChange: own.GetId(), AfterChanges: []uint64{revert.GetId()}}, KeyConflict, readAgainRemedy)
		})
	}
}

func TestDeletionAfterAChangeStampsItsWholeRangeOrIsRefused(t *testing.T) {
	const fork = `a = A@0:10 -> visible; first = -0:1000 based -> visible; b = B@0:10 after=first -> visible; `
	runScripts(t, map[string]string{
		"unseen deletion":    fork + `second = -0:1000 after=b -> decided; replacement = C@0:10 -0:1000 after=b -> decided; shows B@0:10`,
		"only the seen keys": fork + `second = -0:10 after=b -> visible`,
		"seen deletion": fork + `second = -0:1000 after=first after=b -> visible; second -> unchanged
			late = B@10:20 after=first -> decided; c = C@0:10 D@20:30 after=second -> visible`,
	})
}

func TestDeletionThatKeepsANewerStampNeedsABase(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	outdated := newDeletion(0, 100)
	outdated.BasedOn = new(f.number)
	assert.False(t, f.NeedsBase(f.publishRequest(newDeletion(50, 60))))
	assert.True(t, f.NeedsBase(f.completeChange(f.mustSubmit(outdated).GetId())))
}

func TestMergeOfDeletedRangesKeepsTheChangeAboveTheWrittenKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.deletedRanges = 8
	deletion := f.publishRequest(newDeletion(0, 1000))
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	for index := range int64(30) {
		f.publishRequest(newDeletion(-10*index-10, -10*index-5))
	}
	request := newAddition(newChunk("B", 10, 20))
	request.AfterChanges = []uint64{deletion.GetId()}
	_, err := f.submitRequest(request)
	require.NoError(t, err)
}

func TestReplacementThatKeepsANewerStampNeedsABase(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	assert.False(t, f.NeedsBase(f.publishRequest(newAddition(newChunk("A", 0, 10)))))
	outdated := newDeletion(0, 100)
	outdated.Add, outdated.BasedOn = []*pb.ChunkSpec{newChunk("B", 0, 10)}, new(f.number)
	f.publishRequest(newDeletion(10, 100))
	assert.True(t, f.NeedsBase(f.completeChange(f.mustSubmit(outdated).GetId())))
}
