package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// decideAppends decides count changes in one commit each. Each has its only replica on a worker of its own.
func decideAppends(f *placementtest.Fixture, count int) (changes []placement.Change, workers []placement.Worker) {
	f.SetFloor(1)
	workers = f.AddWorkers(count, 1000)
	for index, worker := range workers {
		change := f.Put(f.NewChunk(int64(index), int64(index+1), 1))
		f.Start(change)
		f.Place(change.Adds()[0], worker)
		f.RunCycle(newChangeOperation(placement.OpDecideChange, change))
		changes = append(changes, change)
	}
	return changes, workers
}

func newChangeOperation(kind pb.OperationKind, change placement.Change) *pb.Operation {
	return &pb.Operation{Kind: kind, Change: change.ID()}
}

func TestOneCommitPublishesEachChangeUnderItsOwnGeneration(t *testing.T) {
	f := placementtest.New(t, nil)
	changes, _ := decideAppends(f, 3)
	first, second := changes[0].Adds()[0], changes[1].Adds()[0]
	former, next := f.Number(), generation.GetGeneration(f.Number())+1
	f.RunCycle(newChangeOperation(placement.OpPublishChange, changes[1]))
	assert.Equal(t, generation.GetFirstNumber(next), first.VisibleFrom())
	assert.Equal(t, []uint64{generation.GetFirstNumber(next + 1), f.Number()}, []uint64{f.Number(), second.VisibleFrom()})
	assert.Greater(t, first.VisibleFrom(), former)
	assert.True(t, changes[2].IsDecisionInForce())
}

func TestLostFloorBlocksLaterGenerationsUntilItsWithdrawalIsArchived(t *testing.T) {
	f := placementtest.New(t, nil)
	changes, workers := decideAppends(f, 2)
	f.SetLiveness(workers[0], placement.Suspect)
	publication, added := newChangeOperation(placement.OpPublishChange, changes[1]), changes[1].Adds()[0]
	require.False(t, f.TryCycle(publication))
	f.RunCycle(newChangeOperation(placement.OpWithdrawDecision, changes[0]))
	withdrawal := changes[0].Generation()
	f.IsArchiveDown = true
	require.False(t, f.TryCycle(publication), "a recovery would publish the withdrawn change below this one")
	f.IsArchiveDown = false
	f.RunCycle(publication)
	assert.Equal(t, generation.GetFirstNumber(withdrawal), f.Number())
	assert.Equal(t, generation.GetFirstNumber(withdrawal-1), added.VisibleFrom())
	assert.False(t, changes[0].IsDecided())
}

func TestCancellationStampsAboveEveryStepThatAnotherLeaderMayHaveIssued(t *testing.T) {
	f := placementtest.New(t, nil)
	change := f.Put(f.NewChunk(0, 1, 1))
	status := f.RunEffect(catalog.NewCancelEffect(change.ID(), "admin")).Change
	require.Greater(t, status.GetSnapshot(), f.Number()|generation.MaxStep)
	f.RunCycle()
	assert.Equal(t, status.GetSnapshot(), f.Number())
}

func TestRequestThatHasSeenAnUnpublishedStampIsNotStale(t *testing.T) {
	f := placementtest.New(t, nil)
	f.IsArchiveDown = true
	base := f.Number()
	for range 2 {
		status, err := f.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{End: 10}}, BasedOn: &base})
		require.NoError(t, err)
		assert.Equal(t, base+generation.GetFirstNumber(1), status.GetSnapshot())
	}
}

func TestStepsEndBeforeTheyReachAnUnpublishedGeneration(t *testing.T) {
	f := placementtest.New(t, nil)
	worker := f.AddWorkers(1, 1000)[0]
	current, archived := generation.GetGeneration(f.Number()), f.ArchivedSequence()
	runStep := func() error {
		probe := f.NewOperation(placement.OpRecordProbe, placement.Version{}, worker)
		cycle := &pb.Cycle{Term: f.Term, Base: f.Number(), Operations: []*pb.Operation{probe}}
		return f.Apply(f.Term, &pb.Command{ArchivedSequence: archived, Command: &pb.Command_Cycle{Cycle: cycle}}).Err
	}
	var err error
	for err == nil && generation.GetGeneration(f.Number()) == current {
		err = runStep()
	}
	require.ErrorContains(t, err, "the next one needs the archive")
	require.Len(t, f.Reservations(), 1)
	archived = f.Catalog().Sequence()
	require.NoError(t, runStep())
	assert.Equal(t, generation.GetFirstNumber(current+1), f.Number())
}

func TestConversionPublishesTheDecisionsOfTheEarlierReleaseInTheSecondGeneration(t *testing.T) {
	f := placementtest.NewAtVersion(t, 5, nil)
	changes, workers := decideAppends(f, 2)
	f.SetLiveness(workers[0], placement.Suspect)
	f.RunCycle(newChangeOperation(placement.OpWithdrawDecision, changes[0]))
	former, added := f.Number(), changes[1].Adds()[0]
	f.MustRun(&pb.Command{CommandVersion: catalog.MaxCommandVersion})
	require.Equal(t, generation.GetFirstNumber(1), f.Number())
	require.Equal(t, catalog.Pending, added.Phase())
	_, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(10, 11, 1)}, BasedOn: &former})
	require.NoError(t, err, "an earlier number stays a valid base")
	f.RunCycle(newChangeOperation(placement.OpPublishChange, changes[1]))
	assert.Equal(t, generation.GetFirstNumber(2), added.VisibleFrom())
	assert.False(t, changes[0].IsDecided())
}
