package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newDecidedChange(t *testing.T) (*placementtest.Fixture, placement.Change, []placement.Worker) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(4, 100)
	f.AddVisible(0, 10, 10, workers[:3]...)
	change := f.Put(f.NewChunk(0, 10, 10))
	f.Start(change)
	f.Place(change.Adds()[0], workers[:3]...)
	f.IsArchiveDown = true
	require.False(t, f.TryPublish(change), "its decision is not archived")
	require.True(t, change.IsDecided())
	f.IsArchiveDown = false
	return f, change, workers
}

func TestDecidedChangeEndsOnlyByItsPublicationAtItsFloor(t *testing.T) {
	f, change, workers := newDecidedChange(t)
	version := change.Adds()[0]
	assert.False(t, f.TryCycle(&pb.Operation{Kind: placement.OpFailChange, Change: change.ID()}))
	require.Error(t, f.RunEffect(catalog.NewCancelEffect(change.ID(), "admin")).Err)
	f.SetLiveness(workers[0], placement.Dead)
	require.Error(t, f.RunEffect(catalog.NewPublishEffect(change.ID())).Err)
	assert.False(t, f.TryPublish(change), "it has lost a replica")
	f.Place(version, workers[3])
	assert.True(t, f.TryPublish(change))
	assert.Equal(t, 3, version.CountEligible(placement.Listed))
}

func TestRecoveryPublishesDecisionsAndRestartsEveryRetention(t *testing.T) {
	for _, source := range []string{"disk", "archive"} {
		t.Run(source, func(t *testing.T) {
			f, decided, workers := newDecidedChange(t)
			replacedID, addedID, pendingID := decided.Removes()[0].ID(), decided.Adds()[0].ID(), f.Put(f.NewChunk(10, 20, 10)).ID()
			if source == "archive" {
				f.State = placement.NewFromCatalog(copyCatalog(t, f.State))
			}
			require.Error(t, f.BeginRecovery(0, 0))
			require.NoError(t, f.BeginRecovery(2, 0))
			reloadCheckpoint(f)
			assert.Equal(t, catalog.Visible, f.Version(addedID).Phase())
			assert.NotZero(t, f.PendingChange(pendingID))
			assert.Zero(t, f.Totals().UsedBytes)
			assert.EqualValues(t, 2, nodeprotocol.GetEpoch(f.Put(f.NewChunk(20, 30, 1)).Adds()[0].ID()))

			worker, replaced := f.Register(workers[0].Name(), workers[0].Operator(), 100), f.Version(replacedID)
			f.RunCycle(f.NewOperation(placement.OpRecordUnknown, replaced, worker))
			f.Connect(worker)
			f.AdvanceWatermark()
			f.ExpiredNumber = f.Number()
			f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
			expiry, drop := &pb.Operation{Kind: placement.OpExpireVersion, Version: replacedID}, f.NewOperation(placement.OpDrop, replaced, worker)
			assert.False(t, f.TryCycle(expiry))
			assert.False(t, f.TryCycle(drop))
			f.ExpiredNumber = f.Number()
			f.RunCycle(expiry, drop)
		})
	}
}

func TestDatasetIsRoutedOnceItsCreationIsArchived(t *testing.T) {
	var routedNames []string
	f := placementtest.New(t, func(_ *pb.Command, result *placement.Result) {
		for _, dataset := range result.Delta.GetDatasets() {
			routedNames = append(routedNames, dataset.GetName())
		}
	})
	f.IsArchiveDown = true
	f.CreateDataset(&pb.Dataset{Name: "blocks"})
	assert.NotContains(t, routedNames, "blocks")
	require.True(t, f.HasUnroutedRecords(f.Catalog().Sequence()))
	f.MustRun(&pb.Command{ArchivedSequence: f.Catalog().Sequence()})
	assert.Contains(t, routedNames, "blocks")
	assert.Empty(t, f.UnarchivedRecords())
}

func TestLargeChangeIsStagedInBoundedEntries(t *testing.T) {
	f := placementtest.New(t, nil)
	request := &pb.ChangeRequest{Dataset: placementtest.DatasetName}
	for i := range int64(10_000) {
		request.Add = append(request.Add, f.NewChunk(i, i+1, 1))
	}
	resolution, err := f.Catalog().ResolveChange(request, "publisher", f.Number())
	require.NoError(t, err)
	commands := placement.BuildEffectCommands([]*pb.CatalogEffect{resolution.Effect}, 7)
	require.Greater(t, len(commands), 3)
	runCommands := func(interrupt func()) catalog.Outcome {
		result := f.MustRun(commands[0])
		interrupt()
		for _, command := range commands[1:] {
			assert.Less(t, proto.Size(command), 512<<10)
			result = f.MustRun(command)
		}
		return result.Effects[0]
	}
	require.ErrorContains(t, runCommands(func() { commitInterval(f, time.Hour, f.Number()) }).Err, "have expired")
	assert.Zero(t, f.PendingChangeCount())
	assert.EqualValues(t, 10_000, runCommands(func() {
		reloadCheckpoint(f)
		f.Term++
		f.MustRun(commands[0])
	}).Change.GetAddedCount())
}

func TestLongerRetentionIsRoutedOnceItIsArchived(t *testing.T) {
	var routed map[string]string
	f := placementtest.New(t, func(_ *pb.Command, result *placement.Result) {
		if result.SettingsChanged {
			routed = result.Delta.GetSettings().GetValues()
		}
	})
	f.SetSetting("max_query_duration", "2h")
	reloadCheckpoint(f)
	f.SetSetting("grace_window", "1m")
	assert.Equal(t, []string{"30m0s", "1m0s"}, []string{routed["max_query_duration"], routed["grace_window"]})
	f.MustRun(&pb.Command{ArchivedSequence: f.Catalog().Sequence()})
	assert.Equal(t, "2h0m0s", routed["max_query_duration"])
}
