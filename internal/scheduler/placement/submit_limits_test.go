package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDeletedRangesLimitABatchOfReruns(t *testing.T) {
	const rangeCount = 10_000
	f := newRerunFixture(t)
	rerun := &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.failChunk(0, 2*rangeCount)}}
	reruns := slices.Repeat([]*pb.ChangeRequest{rerun}, 100)
	f.requireAddition(f.NewChunk(0, 1, 1))
	deletion := &pb.ChangeRequest{Dataset: placementtest.DatasetName}
	for index := range int64(rangeCount) {
		deletion.Replace = append(deletion.Replace, &pb.KeyRange{Start: 2 * index, End: 2*index + 1})
	}
	f.publishRequest(deletion)
	count, isExpensive := f.MeasureBatch(reruns)
	assert.Equal(t, 2, count)
	assert.True(t, isExpensive)
	rerun.Add[0].End = 1
	count, _ = f.MeasureBatch(reruns)
	assert.Equal(t, len(reruns), count, "the chunk overlaps one deleted range")
}
