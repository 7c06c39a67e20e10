//go:build !race

package placement_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This test has one goroutine, and would take 5 GB under the race detector.
func TestRecordOfAChangeOfMillionsOfChunksIsDecoded(t *testing.T) {
	// This is the size for 1.5 million removed chunks.
	const recordBytes = 318_000_000
	change := &pb.PendingChangeRecord{Id: 1, Dataset: placementtest.DatasetName, RevertTargets: []*pb.VersionRecord{{Sha256: make([]byte, recordBytes)}}}
	var buffer bytes.Buffer
	require.NoError(t, placement.EncodeRecords(&buffer, slices.Values([]*pb.CheckpointRecord{
		{Record: &pb.CheckpointRecord_Header{Header: &pb.CheckpointHeader{Datasets: []*pb.Dataset{{Name: placementtest.DatasetName}}}}},
		{Record: &pb.CheckpointRecord_PendingChange{PendingChange: change}},
		{Record: &pb.CheckpointRecord_End{End: true}},
	})))
	decoded, err := placement.Decode(&buffer)
	require.NoError(t, err)
	assert.Equal(t, 1, decoded.PendingChangeCount())
}
