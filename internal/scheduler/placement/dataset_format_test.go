package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestCorrectionOfTheOnlyChunkChangesOnlyAnOpaqueFormat(t *testing.T) {
	f := newRerunFixture(t)
	for _, step := range []struct{ declared, expected pb.ChunkFormat }{
		{format.Opaque, format.Opaque}, {format.JSONLines, format.JSONLines}, {format.Opaque, format.JSONLines}, {format.Parquet, format.JSONLines},
	} {
		chunk := f.NewChunk(0, 10, 1)
		chunk.Format = step.declared
		f.requireAddition(chunk)
		assert.Equal(t, step.expected, f.Dataset(placementtest.DatasetName).Format)
	}
}

func TestSearchForTheFirstChunkDoesNotRepeatItsScan(t *testing.T) {
	const chunkCount = 20_000
	f := newRerunFixture(t)
	submit := &pb.SubmitChanges{}
	for key := range int64(chunkCount) {
		// The search passes over empty chunks, as it does over those of other datasets.
		submit.Requests = append(submit.Requests, &pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{f.NewChunk(key, key+1, 0)}, AllowEmpty: true})
	}
	f.MustRun(&pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: submit}})
	first, second := f.Put(f.NewChunk(-1, 0, 1)), f.Put(f.NewChunk(-2, -1, 1)).Adds[0]
	started := time.Now()
	for range 10 * chunkCount {
		if f.FindUndetectedFirstVersion(second) != first.Adds[0] || time.Since(started) > 10*time.Second {
			t.Fatal("the search is wrong or quadratic")
		}
	}
	f.failChange(first)
	assert.Nil(t, f.FindUndetectedFirstVersion(second))
	assert.Same(t, second, f.FindUndetectedFirstVersion(f.Put(f.NewChunk(-3, -2, 1)).Adds[0]))
}
