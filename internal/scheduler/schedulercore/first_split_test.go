package schedulercore_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) submitChunkWithParts() {
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	digest := hex.EncodeToString(trueRoot)
	chunk := &pb.ChunkSpec{End: 10, Url: "http://origin.test/1", Size: 400, Sha256: digest, Root: digest, Format: jsonLines}
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{placementtest.AddParts(chunk, 4)}, NewObjects: true})
}

func TestFirstChangeWithPartsIsSplit(t *testing.T) {
	h := newHarness(t, 16)
	h.submitChunkWithParts()
	assert.EqualValues(t, 100, h.core.ListDatasets().GetDatasets()[0].GetDataset().GetPartSize())
	h.runFor(300 * time.Millisecond)
	explanation, err := h.core.ExplainChunk(&pb.ExplainChunkRequest{Dataset: "events"}, h.now)
	require.NoError(t, err)
	require.Len(t, explanation.GetVersions(), 1)
	assert.Len(t, explanation.GetVersions()[0].GetParts(), 4)
}
