package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func recreateWithKeyField(f *placementtest.Fixture, keyField string) {
	require.True(f.T, deleteDataset(f))
	f.CreateDataset(&pb.Dataset{Name: placementtest.DatasetName, KeyField: keyField})
}

func TestRepairOfADeletedDatasetIgnoresTheNewKeyField(t *testing.T) {
	f := placementtest.New(t, nil)
	workers, expected := f.AddWorkers(3, 1000), map[uint64]string{}
	expected[f.AddVisible(0, 10, 1, workers...).ID()] = "key"
	for _, keyField := range []string{"other", "other", "third", "key"} {
		recreateWithKeyField(f, "unused")
		recreateWithKeyField(f, keyField)
		expected[f.AddVisible(0, 10, 1, workers...).ID()] = keyField
	}
	reloaded, restored := copyState(t, f.BeginCheckpoint()), placement.NewFromCatalog(copyCatalog(t, f.State))
	for name, current := range map[string]*placement.State{"live": f.State, "checkpoint": reloaded, "backup": restored} {
		for id, keyField := range expected {
			assert.Equal(t, keyField, current.Version(id).ToDownloadOrder(pb.Reason_REASON_REPAIR, f.Number()).GetKeyField(), "version %d in the %s state", id, name)
		}
	}
}
