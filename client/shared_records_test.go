package client

import (
	"context"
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

func TestOnlyAReplacementRemovesTheRecordsOfAFailedReplacement(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	chunk, replace := &pb.ChunkSpec{End: 10, Url: "shared"}, []*pb.KeyRange{{End: 30}}
	cluster.openSubmissionMarker("events", 1, ChangeOptions{StartedAt: time.Now().Add(-time.Hour), Replace: replace}, chunk)
	submitRecord := func(replace []*pb.KeyRange) []earlierMarker {
		marker := cluster.openSubmissionMarker("events", 2, ChangeOptions{Replace: replace}, chunk)
		marker.recordOutcome(t.Context(), nil)
		return marker.earlierMarkers
	}
	assert.Len(t, submitRecord(nil), 1)
	assert.Empty(t, submitRecord(nil))
	assert.Len(t, submitRecord(replace), 1)
	assert.Empty(t, submitRecord(replace))
}

func TestRefusedRerunSubmitsItsRefusedChangesBeforeItRecordsEachChunk(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	chunks, submissions := buildChunks(3), make(chan *pb.SubmitChangesRequest, 10)
	cluster := newTestClient(t, serveSchedulers(t, mockScheduler{
		recordsBeginnings: true,
		getBeginning:      func() *pb.HistoryPosition { return &pb.HistoryPosition{Change: 1} },
		submitChanges: func(request *pb.SubmitChangesRequest) (results []*pb.SubmitResult) {
			if !request.DryRun {
				submissions <- request
			}
			for _, change := range request.Changes {
				result := &pb.SubmitResult{Change: &pb.Change{}}
				if change.Add[0].Start == chunks[2].Start {
					result = &pb.SubmitResult{Error: "is outdated"}
				}
				results = append(results, result)
			}
			return results
		},
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse {
			cancel()
			<-t.Context().Done()
			return &pb.CreateUploadResponse{}
		},
	}))
	cluster.config.credentialsDirectory = t.TempDir()
	cluster.openSubmissionMarker("events", hashChunks(chunks, nil), ChangeOptions{StartedAt: time.Now().Add(-time.Hour)}, chunks...)
	changes, err := cluster.Import(ctx, "events", chunks, ImportOptions{})
	assert.Empty(t, changes)
	assert.ErrorContains(t, err, "is outdated; recording the beginning of the import failed")
	requests := drainChannel(submissions)
	require.Len(t, requests, 1)
	require.Len(t, requests[0].Changes, 1)
	assert.Equal(t, chunks[2].Start, requests[0].Changes[0].Add[0].Start)
	assert.Equal(t, hashChunks(chunks, nil), requests[0].ImportHash)
	assert.NotNil(t, requests[0].Beginning)
}
