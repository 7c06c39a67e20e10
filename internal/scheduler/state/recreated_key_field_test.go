package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRepairOfADeletedDatasetIgnoresTheNewKeyField(t *testing.T) {
	testenv.ExpectFailure(t, "the order has the new key field")
	f := statetest.New(t, nil)
	version := f.AddVisible(0, 10, 1, f.AddWorkers(3, 1000)...)
	deleteDataset(f)
	f.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: statetest.DatasetName, KeyField: "other"}}})
	assert.NotEqual(t, "other", version.ToDownloadOrder(pb.Reason_REASON_REPAIR, f.Number()).GetKeyField(), "the order has the new key field")
}
