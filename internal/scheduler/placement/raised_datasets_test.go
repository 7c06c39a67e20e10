package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRaiseSendsTheFormerKeyFieldsThatAReleasedSchedulerOmitted(t *testing.T) {
	f := placementtest.NewAtVersion(t, catalog.BaseCommandVersion, nil)
	f.CreateDataset(&pb.Dataset{Name: "other"})
	deletion, err := f.Catalog().ResolveDeleteDataset(&pb.DeleteDatasetRequest{Name: placementtest.DatasetName}, "publisher", f.Number())
	require.NoError(t, err)
	f.RunCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: f.RunEffect(deletion).Change.GetId()})
	f.CreateDataset(&pb.Dataset{Name: placementtest.DatasetName, KeyField: "height"})

	datasets := f.MustRun(&pb.Command{CommandVersion: 5}).Delta.GetDatasets()
	require.Len(t, datasets, 1)
	require.Equal(t, "key", datasets[0].GetFormerKeyFields()[0].GetName())
}
