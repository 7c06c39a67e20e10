//go:build !race

package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This test has one goroutine, and would take 5 GB under the race detector.
func TestRecordOfAChangeOfMillionsOfChunksIsDecoded(t *testing.T) {
	// This is the size for 1.5 million removed chunks.
	const recordBytes = 318_000_000
	change := &pb.PendingChangeRecord{Id: 1, Dataset: statetest.DatasetName, RevertTargets: []*pb.VersionRecord{{Sha256: make([]byte, recordBytes)}}}
	var buffer bytes.Buffer
	require.NoError(t, state.EncodeRecords(&buffer, slices.Values([]*pb.CheckpointRecord{
		{Record: &pb.CheckpointRecord_Header{Header: &pb.CheckpointHeader{Datasets: []*pb.Dataset{{Name: statetest.DatasetName}}}}},
		{Record: &pb.CheckpointRecord_PendingChange{PendingChange: change}},
		{Record: &pb.CheckpointRecord_End{End: true}},
	})))
	decoded, err := state.Decode(&buffer)
	require.NoError(t, err)
	assert.Equal(t, 1, decoded.PendingChangeCount())
}
