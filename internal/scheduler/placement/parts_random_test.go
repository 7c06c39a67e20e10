package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The fixture checks the invariants after each command.
func TestRandomOperationsOnPartsKeepFloorsAndReplay(t *testing.T) {
	kinds := []pb.OperationKind{
		placement.OpSplitVersion, placement.OpSplitVersion, placement.OpDiscardParts, placement.OpJoinParts, placement.OpExpireVersion,
		placement.OpSuspendChange, placement.OpDecideChange, placement.OpDecideChange, placement.OpPublishChange, placement.OpWithdrawDecision,
	}
	appliedCounts := map[pb.OperationKind]int{}
	for seed := range uint64(20) {
		random, replayed := rand.New(rand.NewPCG(seed, 0)), catalog.New()
		f := placementtest.New(t, func(_ *pb.Command, result *placement.Result) {
			for _, record := range result.Records {
				require.NoError(t, replayed.Replay(record), "seed %d", seed)
			}
			for _, version := range result.Versions {
				if version.Phase() == catalog.Visible && !version.HasParts() {
					isListed := func(replica placement.Replica) bool { return replica.State() == placement.Listed }
					require.GreaterOrEqual(t, version.CountOperators(isListed), version.Floor(), "seed %d", seed)
				}
			}
		})
		requireViews := recordViews(f)
		f.AddWorkers(3, 1<<20)
		for range 300 {
			operation := &pb.Operation{Kind: kinds[random.IntN(len(kinds))], Change: f.Catalog().LastChange()}
			if version := applyRandomEvent(f, random); slices.Contains(kinds[:5], operation.GetKind()) && !version.IsZero() {
				operation.Change, operation.Version = 0, version.ID()
			}
			if f.TryCycle(operation) {
				appliedCounts[operation.GetKind()]++
			}
		}
		requireViews()
		recovered := placement.NewFromCatalog(replayed)
		require.NoError(t, recovered.BeginRecovery(1, 0))
		require.NoError(t, recovered.CheckInvariants(), "seed %d", seed)
	}
	for _, kind := range kinds {
		assert.Positive(t, appliedCounts[kind], kind)
	}
}

// applyRandomEvent returns a random unexpired version, or zero.
func applyRandomEvent(f *placementtest.Fixture, random *rand.Rand) placement.Version {
	switch lastChange := f.Catalog().LastChange(); random.IntN(30) {
	case 0:
		reloadCheckpoint(f)
	case 1:
		f.IsArchiveDown, f.ExpiredNumber = random.IntN(3) == 0, f.Number()
	case 2:
		f.SetLiveness(f.Worker(1), placement.Suspect)
	case 3, 4, 5, 6:
		f.SetLiveness(f.Worker(1), placement.Alive)
	case 7:
		_, _ = f.Submit(&pb.ChangeRequest{RevertChange: lastChange}) // Most are refused.
	case 8:
		_, _ = f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunkWithParts(0, 2, 2, 2)}, BasedOn: new(f.Number()), Supersede: lastChange})
	}
	versions := slices.Collect(f.Catalog().Versions())
	if len(versions) == 0 {
		return placement.Version{}
	}
	version := f.Version(versions[random.IntN(len(versions))].ID())
	if version.Phase() == catalog.Pending {
		f.Start(version.Change())
	}
	if version.IsPart() || random.IntN(4) == 0 {
		for worker := range f.Workers() {
			f.TryCycle(f.NewOperation(placement.OpAssign, version, worker))
			f.TryCycle(f.NewOperation(placement.OpRecordComplete, version, worker))
		}
	}
	return version
}
