package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/process/processtest"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDeletedRangesLimitABatchOfReruns(t *testing.T) {
	const rangeCount = 1024
	f := placementtest.New(t, nil)
	deletion := &pb.ChangeRequest{Dataset: placementtest.DatasetName, BasedOn: new(f.Number())}
	for index := range int64(rangeCount) {
		deletion.Replace = append(deletion.Replace, &pb.KeyRange{Start: 2 * index, End: 2*index + 1})
	}
	_, err := f.Submit(deletion)
	require.NoError(t, err)
	var reruns []*submission
	for range maxBatchRequests {
		reruns = append(reruns, &submission{request: &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(0, 2*rangeCount, 1)}}})
	}
	leader := &Submitter{driver: driver.New(processtest.New(t), schedulercore.Config{}, schedulercore.NewMachine(f.State), nil)}
	batch, endBatch, err := leader.beginBatch(t.Context(), "author", reruns)
	require.NoError(t, err)
	defer endBatch()
	require.LessOrEqual(t, len(batch), catalog.MaxBatchWork/rangeCount)
}
