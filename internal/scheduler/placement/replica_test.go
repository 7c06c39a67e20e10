package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCycleIsFencedByTermAndBase(t *testing.T) {
	f := placementtest.New(t, nil)
	worker := f.AddWorkers(1, 100)[0]
	for _, cycle := range []*pb.Cycle{{Term: f.Term - 1, Base: f.Number()}, {Term: f.Term, Base: f.Number() - 1}} {
		cycle.Operations = []*pb.Operation{f.NewOperation(placement.OpDrainWorker, placement.Version{}, worker)}
		result := f.Run(&pb.Command{Command: &pb.Command_Cycle{Cycle: cycle}})
		require.ErrorContains(t, result.Err, "fenced")
		assert.Nil(t, result.Delta)
		assert.False(t, worker.IsDraining())
	}
}

func TestPipelinedCycleIsFencedOnlyByOtherCommands(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	drainWorker := func(index int, term, base uint64) error {
		operation := f.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[index])
		cycle := &pb.Cycle{Term: term, Base: base, IsPipelined: true, Operations: []*pb.Operation{operation}}
		return f.Run(&pb.Command{Command: &pb.Command_Cycle{Cycle: cycle}}).Err
	}
	base := f.Number()
	require.NoError(t, drainWorker(0, f.Term, base))
	require.ErrorContains(t, drainWorker(1, f.Term-1, base), "fenced")
	require.ErrorContains(t, drainWorker(1, f.Term, f.Number()+1), "fenced")
	require.NoError(t, drainWorker(1, f.Term, base))

	base = f.Number()
	f.MustRun(placement.NewEffectCommand(catalog.NewSettingsEffect(map[string]string{"grace_window": "1h"})))
	require.ErrorContains(t, drainWorker(2, f.Term, base), "fenced")
	assert.False(t, workers[2].IsDraining())
}

func TestPublicationNeedsFloorOnConnectedWorkersOfDistinctOperators(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	sameOperator := f.Connect(f.Register("twin", workers[0].Operator(), 100))
	change := f.Put(f.NewChunk(0, 10, 10))
	version := change.Adds()[0]
	f.Start(change)

	f.Place(version, workers[0], workers[1], sameOperator)
	assert.False(t, f.TryPublish(change), "two operators")
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[2]))
	assert.False(t, f.TryPublish(change), "unconfirmed replica")
	f.RunCycle(f.NewOperation(placement.OpRecordComplete, version, workers[2]))
	f.SetLiveness(workers[2], placement.Suspect)
	assert.False(t, f.TryPublish(change), "suspect worker")
	f.SetLiveness(workers[2], placement.Alive)
	f.Register(workers[2].Name(), workers[2].Operator(), 100)
	assert.False(t, f.TryPublish(change), "restarted worker without an inventory")
	f.Connect(workers[2])
	assert.True(t, f.TryPublish(change))
	assert.Equal(t, 4, version.CountEligible(placement.Listed))
}

func TestConfirmationMustNameIncarnationAndAssignment(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	version := f.AddVisible(0, 10, 10, workers[:3]...)
	beforeAssignment := f.NewOperation(placement.OpRecordComplete, version, workers[3])
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[3]))
	assert.False(t, f.TryCycle(beforeAssignment))

	beforeRestart := f.NewOperation(placement.OpRecordComplete, version, workers[3])
	f.Connect(f.Register(workers[3].Name(), workers[3].Operator(), 100))
	assert.False(t, f.TryCycle(beforeRestart))
	assert.True(t, f.TryCycle(f.NewOperation(placement.OpRecordComplete, version, workers[3])))
}

func TestAssignmentCountsRetiredCopiesAgainstCapacity(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 25)
	f.AddVisible(0, 10, 10, workers...)
	f.AddVisible(0, 10, 10, workers...)
	change := f.Put(f.NewChunk(10, 20, 10))
	f.Start(change)
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpAssign, change.Adds()[0], workers[0])))
}

// newMovedVersion returns a version that has moved from workers[0] to workers[3].
func newMovedVersion(t *testing.T) (*placementtest.Fixture, placement.Version, []placement.Worker) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	version := f.AddVisible(0, 10, 10, workers[:3]...)
	f.Place(version, workers[3])
	require.False(t, f.TryCycle(f.NewOperation(placement.OpRetire, version, workers[0])), "the new replica is not yet listed")
	f.RunCycle(f.NewOperation(placement.OpList, version, workers[3]), f.NewOperation(placement.OpRetire, version, workers[0]))
	return f, version, workers
}

func TestDropNeedsEveryCondition(t *testing.T) {
	for _, missing := range []string{"retention", "watermark", "floor", "switch", "incarnation", "nothing"} {
		t.Run(missing, func(t *testing.T) {
			f, version, workers := newMovedVersion(t)
			drop := f.NewOperation(placement.OpDrop, version, workers[0])
			f.ExpiredNumber = f.Number()
			if missing != "watermark" {
				f.AdvanceWatermark()
			}
			switch missing {
			case "retention":
				f.ExpiredNumber--
			case "floor":
				f.SetLiveness(workers[1], placement.Suspect)
			case "switch":
				f.SetSetting("pause_deletions", "true")
			case "incarnation":
				f.Connect(f.Register(workers[0].Name(), workers[0].Operator(), 100))
			}
			assert.Equal(t, missing == "nothing", f.TryCycle(drop))
		})
	}
}

func TestDroppingReplicaIsNotReusedAndARestartWithdrawsTheOrder(t *testing.T) {
	f, version, workers := newMovedVersion(t)
	f.ExpiredNumber = f.Number()
	f.AdvanceWatermark()
	f.RunCycle(f.NewOperation(placement.OpDrop, version, workers[0]))
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpAssign, version, workers[0])))
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpList, version, workers[0])))

	f.Register(workers[0].Name(), workers[0].Operator(), 100)
	assert.Equal(t, placement.Retired, placementtest.GetReplicaState(version, workers[0]))
	assert.Equal(t, f.Number(), version.FindReplica(workers[0]).Since(), "the retention starts again")
}

func TestCopyThatFinishesAfterItsCancellationIsRetained(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	version := f.AddVisible(0, 10, 10, workers[:3]...)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[3]), f.NewOperation(placement.OpCancel, version, workers[3]))
	assert.EqualValues(t, 10, workers[3].Usage().UsedBytes)
	f.RunCycle(f.NewOperation(placement.OpRecordComplete, version, workers[3]))
	assert.Equal(t, placement.Retired, placementtest.GetReplicaState(version, workers[3]))
}

func TestDelayedReportCannotResurrectADeletedCopy(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	version := f.AddVisible(0, 10, 10, workers[:3]...)
	unknown := f.NewOperation(placement.OpRecordUnknown, version, workers[3])
	f.RunCycle(unknown)
	assert.Equal(t, placement.Retired, placementtest.GetReplicaState(version, workers[3]))
	f.RunCycle(f.NewOperation(placement.OpRecordAbsent, version, workers[3]))
	assert.False(t, f.TryCycle(unknown))
}

func TestLoweredRetentionKeepsItsOldValueForOnePeriod(t *testing.T) {
	f := placementtest.New(t, nil)
	f.SetSetting("max_query_duration", "10m")
	f.SetSetting("max_query_duration", "1m")
	assert.Equal(t, 40*time.Minute, f.Retention())
	f.ExpiredNumber = f.Number() - 1
	assert.False(t, f.TryCycle(&pb.Operation{Kind: placement.OpEndRetentionHold}))
	f.ExpiredNumber = f.Number()
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRetentionHold})
	assert.Equal(t, 11*time.Minute, f.Retention())
}

func TestEachWorkerIsChargedItsOwnSizeOfAnExpiredVersion(t *testing.T) {
	f := placementtest.New(t, nil)
	change := f.Put(f.NewChunk(0, 1, 24))
	version := change.Adds()[0]
	f.RunCycle(&pb.Operation{Kind: placement.OpFailChange, Change: change.ID()})
	workers, sizes := f.AddWorkers(3, 100), []int64{1e9, 24, 0}
	for i, worker := range workers {
		operation := f.NewOperation(placement.OpRecordUnknown, version, worker)
		operation.Amount = sizes[i]
		f.RunCycle(operation)
	}
	for range 2 {
		for i, worker := range workers {
			assert.Equal(t, sizes[i], f.Worker(worker.ID()).Usage().UsedBytes)
		}
		reloadCheckpoint(f)
	}
}

func TestDrainOutlastsTheRemovalOfADeadWorker(t *testing.T) {
	f := placementtest.New(t, nil)
	setDraining := func(name string, isDraining bool) {
		f.MustRunEffect(catalog.NewDrainEffect(name, isDraining))
	}
	workers := f.AddWorkers(3, 100)
	setDraining(workers[0].Name(), true)
	setDraining(workers[1].Name(), true)
	f.RunCycle(f.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[2]))
	for _, worker := range workers {
		f.SetLiveness(worker, placement.Dead)
		f.RunCycle(f.NewOperation(placement.OpRemoveWorker, placement.Version{}, worker))
	}
	reloadCheckpoint(f)
	assert.True(t, f.Register(workers[0].Name(), "operator", 100).IsDraining())
	setDraining(workers[1].Name(), false)
	assert.False(t, f.Register(workers[1].Name(), "operator", 100).IsDraining())
	assert.False(t, f.Register(workers[2].Name(), "operator", 100).IsDraining(), "a worker repeats its own request to leave")
}

func TestRetirementKeepsTheOperators(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	version := f.AddVisible(0, 1, 1, workers...)
	var siblings []placement.Worker
	for index := range 2 {
		sibling := f.Connect(f.Register(fmt.Sprint("sibling-", index), workers[0].Operator(), 100))
		f.Place(version, sibling)
		f.RunCycle(f.NewOperation(placement.OpList, version, sibling))
		siblings = append(siblings, sibling)
	}
	tryRetire := func(worker placement.Worker) bool {
		return f.TryCycle(f.NewOperation(placement.OpRetire, version, worker))
	}
	assert.False(t, tryRetire(workers[1]))
	f.RunCycle(f.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[1]), f.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[2]))
	assert.True(t, tryRetire(workers[1]), "a drain may leave two operators")
	assert.False(t, tryRetire(workers[2]), "nothing may leave one")
	assert.True(t, tryRetire(siblings[0]))
}
