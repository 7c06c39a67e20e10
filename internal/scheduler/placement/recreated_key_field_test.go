package placement_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func recreateWithKeyField(f *placementtest.Fixture, keyField string) {
	deleteDataset(f)
	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName, KeyField: keyField}}})
}

func TestRepairOfADeletedDatasetIgnoresTheNewKeyField(t *testing.T) {
	f := placementtest.New(t, nil)
	workers, expected := f.AddWorkers(3, 1000), map[uint64]string{}
	expected[f.AddVisible(0, 10, 1, workers...).ID] = "key"
	for _, keyField := range []string{"other", "other", "third", "key"} {
		recreateWithKeyField(f, "unused")
		recreateWithKeyField(f, keyField)
		expected[f.AddVisible(0, 10, 1, workers...).ID] = keyField
	}
	reloaded, err := placement.Decode(bytes.NewReader(encodeCheckpoint(t, f.BeginCheckpoint())))
	require.NoError(t, err)
	restored, err := placement.DecodeBackup(bytes.NewReader(encodeBackup(t, f.State)), f.State)
	require.NoError(t, err)
	for name, current := range map[string]*placement.State{"live": f.State, "checkpoint": reloaded, "backup": restored} {
		for id, keyField := range expected {
			assert.Equal(t, keyField, current.Version(id).ToDownloadOrder(pb.Reason_REASON_REPAIR, f.Number()).GetKeyField(), "version %d in the %s state", id, name)
		}
	}
}

func TestRepairIgnoresAKeyFieldThatChangedBeforeTheUpgrade(t *testing.T) {
	testenv.ExpectFailure(t, "the order has the new key field")
	f := placementtest.NewAtVersion(t, 2, nil)
	version := f.AddVisible(0, 10, 1, f.AddWorkers(3, 1000)...)
	recreateWithKeyField(f, "other")
	f.MustRun(&pb.Command{CommandVersion: placement.CommandVersion, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
	assert.Equal(t, "key", version.ToDownloadOrder(pb.Reason_REASON_REPAIR, f.Number()).GetKeyField(), "the order has the new key field")
}
