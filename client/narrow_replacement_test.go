package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplacementOfAnotherRangeKeepsTheRecordsOfAFailedReplacement(t *testing.T) {
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	chunk, replace := &pb.ChunkSpec{End: 10, Url: "shared"}, []*pb.KeyRange{{End: 30}}
	cluster.openSubmissionMarker("events", 1, ChangeOptions{StartedAt: time.Now().Add(-time.Hour), Replace: replace}, chunk)
	cluster.openSubmissionMarker("events", 2, ChangeOptions{Replace: []*pb.KeyRange{{End: 20}}}, chunk).recordOutcome(t.Context(), nil)
	submitRecord := func(replace []*pb.KeyRange) []earlierMarker {
		marker := cluster.openSubmissionMarker("events", 3, ChangeOptions{Replace: replace}, chunk)
		marker.recordOutcome(t.Context(), nil)
		return marker.earlierMarkers
	}
	assert.Empty(t, submitRecord([]*pb.KeyRange{{End: 20}}))
	assert.Len(t, submitRecord(replace), 1)
	assert.Empty(t, submitRecord(replace))
}

func TestRerunWithOtherRangesFindsTheMarkerAfterAnotherReplacement(t *testing.T) {
	testenv.ExpectFailure(t, "the rerun counts as a new command")
	cluster := &Client{}
	cluster.config.credentialsDirectory = t.TempDir()
	chunk := &pb.ChunkSpec{End: 10, Url: "shared"}
	cluster.openSubmissionMarker("events", 1, ChangeOptions{StartedAt: time.Now().Add(-time.Hour), Replace: []*pb.KeyRange{{End: 30}}}, chunk)
	cluster.openSubmissionMarker("events", 2, ChangeOptions{Replace: []*pb.KeyRange{{End: 20}}}, chunk).recordOutcome(t.Context(), nil)
	rerun := cluster.openSubmissionMarker("events", 3, ChangeOptions{Replace: []*pb.KeyRange{{End: 40}}}, chunk)
	assert.NotEmpty(t, rerun.earlierMarkers, "the rerun counts as a new command")
}
