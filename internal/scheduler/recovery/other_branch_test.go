package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// historyStep changes the state of a test's history.
type historyStep func(*placementtest.Fixture)

func buildHistory(t *testing.T, steps ...historyStep) *placement.State {
	fixture := placementtest.New(t, nil)
	for _, step := range steps {
		step(fixture)
	}
	return fixture.State
}

func beginEpoch(epoch, offset uint64) historyStep {
	return func(f *placementtest.Fixture) {
		require.NoError(f.T, f.BeginRecoveryAt(epoch<<nodeprotocol.EpochShift+offset, 0))
	}
}

// acceptLoss begins the epoch that a fill from a backup of epoch 0 begins.
func acceptLoss(offset uint64) historyStep {
	return func(f *placementtest.Fixture) {
		require.NoError(f.T, f.BeginRecoveryAt((lostEpochCount+1)<<nodeprotocol.EpochShift+offset, 1))
	}
}

func endRecoveryUnarchived(f *placementtest.Fixture) {
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
}

func endRecovery(f *placementtest.Fixture) {
	endRecoveryUnarchived(f)
	f.RunCycle()
}

func acknowledgeChange(f *placementtest.Fixture) {
	f.CreateDataset(&pb.Dataset{Name: "acknowledged"})
	f.RunCycle()
}

func TestEpochEndsCompareADiskWithTheArchive(t *testing.T) {
	type steps = []historyStep
	twoRecoveries := steps{beginEpoch(1, 500), endRecovery, acknowledgeChange, beginEpoch(2, 600), endRecovery}
	for name, test := range map[string]struct {
		disk, archive steps
		expected      branchRelation
	}{
		"a disk of the first epoch":             {nil, twoRecoveries, branchUndecided},
		"a disk of an ended epoch":              {twoRecoveries[:2], twoRecoveries, branchUndecided},
		"a disk in a recovery of the archive":   {twoRecoveries[:4], twoRecoveries, branchUndecided},
		"a reused epoch":                        {steps{beginEpoch(1, 100), endRecovery}, twoRecoveries, branchDiverged},
		"a reused epoch with a clock set back":  {steps{beginEpoch(1, 900), endRecovery}, twoRecoveries, branchDiverged},
		"a recovery after a reused epoch":       {steps{beginEpoch(1, 100), endRecovery, beginEpoch(2, 200)}, twoRecoveries, branchDiverged},
		"two recoveries after a lost change":    {steps{acknowledgeChange, beginEpoch(1, 100), beginEpoch(2, 200)}, twoRecoveries, branchDiverged},
		"an abandoned recovery":                 {steps{beginEpoch(1, 100)}, twoRecoveries, branchAbandoned},
		"abandoned recoveries of an older copy": {steps{beginEpoch(1, 500), endRecovery, beginEpoch(2, 550), beginEpoch(3, 560)}, twoRecoveries, branchAbandoned},
		"an abandoned fill":                     {steps{acceptLoss(100)}, twoRecoveries, branchUndecided},
		"a disk from before a second fill": {
			steps{acceptLoss(100), endRecovery, beginEpoch(66, 200), endRecovery}, steps{acceptLoss(300), beginEpoch(66, 400), beginEpoch(67, 500)}, branchUndecided,
		},
		"a later recovery of a history whose loss is accepted": {
			steps{acceptLoss(100), endRecovery, beginEpoch(66, 350)}, steps{acceptLoss(300), beginEpoch(66, 400)}, branchAbandoned,
		},
	} {
		assert.Equal(t, test.expected, compareBranches(buildHistory(t, test.disk...), buildHistory(t, test.archive...).Catalog()), name)
	}
}

func TestLossCoversAHigherEpochOnlyIfThatBeganEarlier(t *testing.T) {
	archived := buildHistory(t, acceptLoss(300), beginEpoch(67, 500)).Catalog()
	isCovered := func(steps ...historyStep) bool {
		disk := buildHistory(t, steps...).Catalog()
		return precedesLastLoss(disk.LastNumber(), disk, archived)
	}
	assert.True(t, isCovered(acceptLoss(100), beginEpoch(66, 200)))
	assert.False(t, isCovered(acceptLoss(100), beginEpoch(66, 400)))
	assert.False(t, isCovered(acceptLoss(300), beginEpoch(66, 0)), "v0.4.0 has continued the loss without an offset")
}

func TestDiskWithoutAKnownEndOfItsLastPublishedEpochRevealsARollback(t *testing.T) {
	for name, steps := range map[string][]historyStep{
		"the end of its recovery is unarchived": {acknowledgeChange, beginEpoch(1, 100), endRecoveryUnarchived},
		"its recovery accepts a loss":           {acknowledgeChange, acceptLoss(100)},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.ExpectFailure(t, "the rollback is not reported")
			archived := buildHistory(t, beginEpoch(1, 500), endRecovery).Catalog()
			assert.Equal(t, branchDiverged, compareBranches(buildHistory(t, steps...), archived), "the rollback is not reported")
		})
	}
}
