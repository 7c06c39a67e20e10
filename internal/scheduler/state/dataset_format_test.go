package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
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
		assert.Equal(t, step.expected, f.Dataset(statetest.DatasetName).Format)
	}
}
