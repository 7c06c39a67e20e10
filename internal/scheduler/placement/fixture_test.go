package placement_test

import (
	"bytes"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func copyState(t require.TestingT, view *placement.Checkpoint) *placement.State {
	defer view.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.Encode(&buffer, view, &sync.Mutex{}))
	decoded, err := checkpoint.Decode(&buffer)
	require.NoError(t, err)
	require.NoError(t, decoded.CheckInvariants())
	return decoded
}

func reloadCheckpoint(f *placementtest.Fixture) { f.State = copyState(f.T, f.BeginCheckpoint()) }

func copyCatalog(t require.TestingT, current *placement.State) *catalog.Catalog {
	view := current.BeginCheckpoint()
	defer view.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.EncodeCatalog(&buffer, view, &sync.Mutex{}))
	decoded, err := checkpoint.DecodeCatalog(&buffer)
	require.NoError(t, err)
	return decoded
}

// deleteDataset reports whether the deletion has become visible.
func deleteDataset(f *placementtest.Fixture) bool {
	outcome := f.RunEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_DeleteDataset{DeleteDataset: &pb.DeleteDataset{Name: placementtest.DatasetName}}})
	change := f.PendingChange(outcome.Change.GetId())
	return !change.IsZero() && f.TryPublish(change)
}
