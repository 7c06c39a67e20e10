package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newVersionOperation(kind pb.OperationKind, version placement.Version) *pb.Operation {
	return &pb.Operation{Kind: kind, Version: version.ID()}
}

func splitAddition(f *placementtest.Fixture, change placement.Change) placement.Version {
	f.Start(change)
	f.RunCycle(newVersionOperation(placement.OpSplitVersion, change.Adds()[0]))
	return change.Adds()[0]
}

// newSplitVersion returns a pending version of 30 bytes with three parts, and six workers.
func newSplitVersion(t *testing.T) (*placementtest.Fixture, placement.Version, []placement.Worker) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(6, 1000)
	return f, splitAddition(f, f.Put(f.NewChunkWithParts(0, 9, 30, 3))), workers
}

// newVisibleParts is like newSplitVersion, but the first three workers serve the parts.
func newVisibleParts(t *testing.T) (*placementtest.Fixture, placement.Version, []placement.Worker) {
	f, version, workers := newSplitVersion(t)
	for _, part := range version.Parts() {
		f.Place(part, workers[:3]...)
	}
	require.True(t, f.TryPublish(version.Change()))
	return f, version, workers
}

func TestChunkIsPublishedOnlyOnceEveryPartHasItsFloor(t *testing.T) {
	f, version, workers := newSplitVersion(t)
	change, parts := version.Change(), version.Parts()
	f.Place(parts[0], workers[:3]...)
	f.Place(parts[1], workers[3:]...)
	f.Place(parts[2], workers[0], workers[1], f.Connect(f.Register("twin", workers[0].Operator(), 1000)))
	f.Place(version, workers[4:]...)
	require.False(t, f.TryPublish(change))
	require.False(t, change.IsDecided())
	f.Place(parts[2], workers[2])
	reloadCheckpoint(f)
	require.True(t, f.TryPublish(change))

	version = f.Version(version.ID())
	require.Len(t, version.Parts(), 3)
	for index, part := range version.Parts() {
		order := part.ToDownloadOrder(pb.Reason_REASON_REPAIR, 0)
		assert.Equal(t, []int64{int64(10 * index), 30, 10, int64(3 * index)}, []int64{order.GetPartOffset(), order.GetObjectSize(), order.GetChunk().GetSize(), part.Start()})
		assert.GreaterOrEqual(t, part.CountEligible(placement.Listed), 3)
	}
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpList, version, workers[4])))
	assert.Equal(t, []int64{1, 30}, []int64{version.Dataset().VisibleChunks(), version.Dataset().VisibleBytes()})
}

func TestJoinNeedsTheFloorAndRetainsTheParts(t *testing.T) {
	f, version, workers := newVisibleParts(t)
	parts, join := version.Parts(), newVersionOperation(placement.OpJoinParts, version)
	f.Place(version, workers[3:5]...)
	require.False(t, f.TryCycle(join))
	f.Place(version, workers[5])
	f.ExpiredNumber = f.Number()
	f.RunCycle(join)
	assert.Equal(t, 3, version.CountEligible(placement.Listed))
	assert.Nil(t, version.Parts())

	f.AdvanceWatermark()
	reloadCheckpoint(f)
	expiry := newVersionOperation(placement.OpExpireVersion, parts[1])
	assert.False(t, f.TryCycle(expiry))
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpDrop, parts[0], workers[0])))
	assert.EqualValues(t, 90, f.PartCharges())
	f.ExpiredNumber = f.Number()
	f.RunCycle(expiry)
	for _, part := range parts {
		for _, worker := range workers[:3] {
			f.RunCycle(f.NewOperation(placement.OpDrop, part, worker))
			f.RunCycle(f.NewOperation(placement.OpRecordAbsent, part, worker))
		}
	}
	assert.Zero(t, f.PartCharges())
	assert.Len(t, slices.Collect(f.Versions()), 1)
}

func TestPendingPartsEndWithTheirPurpose(t *testing.T) {
	for name, endParts := range map[string]func(*placementtest.Fixture, placement.Version, []placement.Worker){
		"cancellation": func(f *placementtest.Fixture, version placement.Version, _ []placement.Worker) {
			f.MustRunEffect(catalog.NewCancelEffect(version.Change().ID(), "admin"))
		},
		"suspension": func(f *placementtest.Fixture, version placement.Version, _ []placement.Worker) {
			f.RunCycle(&pb.Operation{Kind: placement.OpSuspendChange, Change: version.Change().ID()})
		},
		"discard": func(f *placementtest.Fixture, version placement.Version, _ []placement.Worker) {
			f.RunCycle(newVersionOperation(placement.OpDiscardParts, version))
		},
		"floor of whole copies": func(f *placementtest.Fixture, version placement.Version, workers []placement.Worker) {
			f.Place(version, workers[3:]...)
			require.True(f.T, f.TryPublish(version.Change()))
			require.Equal(f.T, 3, version.CountEligible(placement.Listed))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, version, workers := newSplitVersion(t)
			part := version.Parts()[0]
			f.Place(part, workers[0])
			endParts(f, version, workers)
			assert.Equal(t, catalog.Expired, part.Phase())
			assert.Equal(t, placement.Retired, placementtest.GetReplicaState(part, workers[0]))
			assert.False(t, version.HasParts() || f.CanSplit(version))
			reloadCheckpoint(f)
			assert.EqualValues(t, 10, f.PartCharges())
		})
	}
}

func TestDecisionKeepsTheFormThatARecoveryWouldPublish(t *testing.T) {
	f, version, workers := newSplitVersion(t)
	for _, part := range version.Parts() {
		f.Place(part, workers[:3]...)
	}
	unsplit := f.Put(f.NewChunkWithParts(9, 18, 30, 3))
	f.Start(unsplit)
	f.Place(unsplit.Adds()[0], workers[:3]...)
	f.IsArchiveDown = true
	f.TryPublish(version.Change())
	f.TryPublish(unsplit)
	assert.False(t, f.TryCycle(newVersionOperation(placement.OpDiscardParts, version)))
	assert.False(t, f.TryCycle(newVersionOperation(placement.OpSplitVersion, unsplit.Adds()[0])))
}

func TestSuccessorEndsAJoinAndARevertReusesTheParts(t *testing.T) {
	f, version, workers := newVisibleParts(t)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[3]))
	successor := f.Put(f.NewChunk(0, 9, 30))
	f.Start(successor)
	f.Place(successor.Adds()[0], workers[3:]...)
	require.Equal(t, placement.Assigned, placementtest.GetReplicaState(version, workers[3]))
	require.True(t, f.TryPublish(successor))
	assert.Equal(t, placement.Cancelling, placementtest.GetReplicaState(version, workers[3]))
	assert.Equal(t, version.ReplacedAt(), version.Parts()[2].ReplacedAt())

	status, err := f.Submit(&pb.ChangeRequest{RevertChange: successor.ID()})
	require.NoError(t, err)
	revert := f.PendingChange(status.GetId())
	require.True(t, f.ArePartsHeld(revert.Adds()[0]))
	for _, part := range splitAddition(f, revert).Parts() {
		assert.ElementsMatch(t, workers[:3], f.ListContentHolders(part))
	}

	firstPart := version.Parts()[0]
	f.ExpiredNumber = f.Number()
	f.RunCycle(newVersionOperation(placement.OpExpireVersion, version), newVersionOperation(placement.OpExpireVersion, firstPart))
	assert.Equal(t, catalog.Expired, firstPart.Phase())
}

func TestRetainedPartDoesNotProveThatAnotherObjectExists(t *testing.T) {
	f, version, workers := newVisibleParts(t)
	part := version.Parts()[0]
	f.AddVisible(0, 9, 30, workers[3:]...)
	// The URL has the whole chunk, and not these bytes.
	assert.True(t, f.NeedsObjectHash(f.Put(&pb.ChunkSpec{Start: 20, End: 23, Url: part.URL(), Size: part.Size(), Sha256: part.ToSpec().GetSha256()}).Adds()[0]))
}

func TestRecoveryServesTheFormThatWorkersHold(t *testing.T) {
	for name, hasLostJoin := range map[string]bool{"parts": false, "whole copies of a join that was not archived": true} {
		t.Run(name, func(t *testing.T) {
			f, version, workers := newVisibleParts(t)
			f.State = placement.NewFromCatalog(copyCatalog(t, f.State))
			require.NoError(t, f.BeginRecovery(1, 0))
			version = f.Version(version.ID())
			parts := version.Parts()
			for index, former := range workers[:3] {
				worker := f.Register(former.Name(), former.Operator(), 1000)
				inventory := f.NewOperation(placement.OpListInventory, placement.Version{}, worker)
				ids := []uint64{parts[0].ID(), parts[1].ID()}
				if index < 2 {
					ids = append(ids, version.ID())
				}
				if !hasLostJoin {
					ids = append(ids, parts[2].ID())
				}
				inventory.VersionDifferences = placement.EncodeInventory(ids)
				f.RunCycle(inventory)
				f.Connect(worker)
			}
			f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
			expected := []int{0, 3}
			if hasLostJoin {
				expected = []int{2, 0}
			}
			assert.Equal(t, expected, []int{version.CountEligible(placement.Listed), parts[0].CountEligible(placement.Listed)})
		})
	}
}

func TestOnlyValidAndBoundedDescriptionsAllowASplit(t *testing.T) {
	f := placementtest.New(t, nil)
	nextKey := int64(0)
	newChunk := func() *pb.ChunkSpec {
		nextKey += 100
		return f.NewChunkWithParts(nextKey, nextKey+100, 640, 64)
	}
	canSplit := func(chunks ...*pb.ChunkSpec) bool { return f.CanSplit(f.Put(chunks...).Adds()[0]) }
	setParts := func(isAllowed bool) {
		effect, err := f.Catalog().ResolveUpdateDataset(&pb.Dataset{Name: placementtest.DatasetName, Parts: &isAllowed})
		require.NoError(t, err)
		f.MustRunEffect(effect)
		reloadCheckpoint(f)
	}
	assert.True(t, canSplit(newChunk()))
	edited := newChunk()
	edited.Sha256 = newChunk().GetSha256()
	assert.False(t, canSplit(edited), "the digest does not match")
	var chunks []*pb.ChunkSpec
	for range 2048 {
		chunks = append(chunks, newChunk())
	}
	assert.False(t, canSplit(chunks...), "the change has over half of the remaining descriptions")
	for index := range chunks[1:] {
		chunks[index] = newChunk()
	}
	assert.True(t, canSplit(chunks[:2047]...))
	assert.True(t, canSplit(newChunk()), "a large change leaves descriptions for small ones")
	setParts(false)
	assert.False(t, canSplit(newChunk()))

	f = placementtest.New(t, nil)
	spec := &pb.WorkerSpec{Address: "engine:1", Capacity: 1, DownloadBudget: 1, FeatureLevel: nodeprotocol.FeatureLevel, HasEngine: true}
	f.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: "engine", Session: 1, Spec: spec}})
	reloadCheckpoint(f)
	assert.False(t, canSplit(newChunk()), "most workers have an engine")
	setParts(true)
	assert.True(t, canSplit(newChunk()))
}

func TestChunkWithoutAFormatKeepsItsPartsOnlyIfItIsOpaque(t *testing.T) {
	for _, detected := range []pb.ChunkFormat{pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES} {
		f := placementtest.New(t, nil)
		chunk := f.NewChunk(0, 9, 30)
		chunk.Format = pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED
		version := splitAddition(f, f.Put(placementtest.AddParts(chunk, 3)))
		f.RunCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: version.ID(), Root: version.RootBytes(), Format: detected})
		assert.Equal(t, detected == pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, version.HasParts())
	}
}

func TestUnfinishedJoinDoesNotBlockADrain(t *testing.T) {
	f, version, workers := newVisibleParts(t)
	f.Place(version, workers[3])
	f.RunCycle(f.NewOperation(placement.OpRetire, version, workers[3]))
	f.SetLiveness(workers[0], placement.Suspect)
	f.AdvanceWatermark()
	f.ExpiredNumber = f.Number()
	drop := f.NewOperation(placement.OpDrop, version, workers[3])
	assert.False(t, f.TryCycle(drop), "the parts are below their floor")
	f.SetLiveness(workers[0], placement.Alive)
	assert.True(t, f.TryCycle(drop))
}
