package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUsedBytesIncludeTheMetadataOfEqualChunks(t *testing.T) {
	const blockSize, chunkCount = 4096, 10
	h := newHarness(t, 1)
	h.restartWorkers()
	worker := h.workers[0]
	worker.findings.Spec = &pb.WorkerSpec{BlockSize: blockSize, Capacity: 100 * blockSize}
	h.runFor(5 * time.Second)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 1}))
	digest := strings.Repeat("a", 64)
	for key := range int64(chunkCount) {
		chunk := &pb.ChunkSpec{Start: key, End: key + 1, Url: "http://origin.test/1", Size: 10, Sha256: digest, Root: digest, Format: jsonLines}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
		h.runFor(2 * time.Second)
		worker.findings.Complete = []uint64{uint64(key + 1)}
		h.runFor(2 * time.Second)
	}
	require.EqualValues(t, chunkCount, h.getRecord(0).VersionCount())

	// The contents and the tree take one block each, and so does the metadata of each chunk.
	const expectedBytes = (2 + chunkCount) * blockSize
	assert.EqualValues(t, expectedBytes, h.getStatus().GetUsedBytes())
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	assert.EqualValues(t, expectedBytes, nodes.GetWorkers()[0].GetUsedBytes())
}
