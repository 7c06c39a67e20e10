//go:build !race

package checkpoint_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This test has one goroutine, and would take 5 GB under the race detector.
func TestRecordOfAChangeOfMillionsOfChunksIsDecoded(t *testing.T) {
	// This is the size for 1.5 million removed chunks.
	const recordBytes = 318_000_000
	staged := &pb.CheckpointRecord{Record: &pb.CheckpointRecord_Staged{Staged: &pb.StagedEffect{Fragments: [][]byte{make([]byte, recordBytes)}}}}
	view := newPopulatedFixture(t).BeginCheckpoint()
	header := &pb.CheckpointRecord{Record: &pb.CheckpointRecord_Header{Header: &pb.CheckpointHeader{Number: view.Number()}}}
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.EncodeRecords(&buffer, view.CatalogRecords(&sync.Mutex{}), slices.Values([]*pb.CheckpointRecord{header, staged})))
	decoded, err := checkpoint.Decode(&buffer)
	require.NoError(t, err)
	assert.Equal(t, 1, decoded.PendingChangeCount())
}
