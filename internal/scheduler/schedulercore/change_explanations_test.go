package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (p recordingPlanner) ExplainChange(change placement.Change) (readyCount int, reason string) {
	p.harness.explanationCount++
	return p.Planner.ExplainChange(change)
}

func TestPollsOfALargeChangeShareItsExplanation(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events"}))
	request := &pb.ChangeRequest{Dataset: "events"}
	for key := range int64(2000) {
		request.Add = append(request.Add, &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprint("http://origin.test/", key), Size: 10, Sha256: fmt.Sprintf("%064x", key+1)})
	}
	h.submitRequest(request)
	getReason := func() string {
		change, err := h.core.GetChange(h.machine.State().Catalog().LastChange(), h.now)
		require.NoError(t, err)
		return change.GetWaitingReason()
	}
	h.explanationCount = 0
	for range 1000 {
		require.Equal(t, "queued", getReason())
	}
	assert.Equal(t, 1, h.explanationCount)
	h.runFor(5 * time.Second)
	assert.NotEqual(t, "queued", getReason())
}
