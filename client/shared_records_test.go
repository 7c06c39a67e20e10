package client

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSharedRecordHasAURLOnlyIfThatIsUnchanged(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	failed := &pb.ChunkSpec{End: 10, Url: "failed"}
	cluster.openSubmissionMarker("events", 1, ChangeOptions{StartedAt: time.Now().Add(-time.Hour)}, failed)
	submitRecord := func(chunk *pb.ChunkSpec) (sharedURLs []string) {
		marker := cluster.openSubmissionMarker("events", 2, ChangeOptions{}, chunk)
		for _, earlier := range marker.earlierMarkers {
			for _, shared := range earlier.sharedChunks {
				sharedURLs = append(sharedURLs, shared.Url)
			}
		}
		marker.recordOutcome(t.Context(), nil)
		return sharedURLs
	}
	assert.Equal(t, []string{""}, submitRecord(&pb.ChunkSpec{End: 10, Url: "later"}))
	assert.Empty(t, submitRecord(&pb.ChunkSpec{End: 10, Url: "failed", Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE}))
	assert.Equal(t, []string{"failed"}, submitRecord(failed))
	assert.Empty(t, submitRecord(failed))
}

func TestSharedRecordsAreSplitByCountAndURLBytes(t *testing.T) {
	for urlLength, expectedCount := range map[int]int{0: maxRecordsPerCall, 2048: 64} {
		chunks := slices.Repeat([]*pb.ChunkSpec{{Url: strings.Repeat("u", urlLength)}}, 2*expectedCount+1)
		batches := splitRecords(chunks)
		require.Len(t, batches, 3)
		assert.Equal(t, []int{expectedCount, expectedCount, 1}, []int{len(batches[0]), len(batches[1]), len(batches[2])})
	}
}
