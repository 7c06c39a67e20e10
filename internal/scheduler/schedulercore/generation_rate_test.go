package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestGenerationsKeepTheirRateAfterASealAndStarveNoDecision(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.recoverFromArchive()
	state, sealedAt := h.machine.State(), h.now
	sealGeneration := state.Catalog().History().Generation
	h.finishRecovery(1)
	createDatasets := func() {
		for {
			command := placementtest.NewDatasetCommand(&pb.Dataset{Name: fmt.Sprint("events-", state.Catalog().Sequence())})
			if h.core.CheckGenerationRate(command, h.now) != nil {
				return
			}
			h.apply(command)
		}
	}
	createDatasets()
	submission := placementtest.NewSubmitCommand(t, state, buildCorrection(state.Number()))
	require.NoError(t, h.core.CheckGenerationRate(submission, h.now), "a submission reserves no generation")
	h.apply(submission)
	correction := state.Version(state.LastVersion())
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{correction.ID()}
	}
	for range 5 * time.Second / generation.Interval {
		createDatasets()
		h.runFor(generation.Interval)
	}
	assert.Equal(t, catalog.Visible, correction.Phase())
	// The last reservation and the decision can each begin at the limit.
	reservedCount := state.Catalog().History().Generation - sealGeneration
	assert.InDelta(t, int64((h.now-sealedAt)/generation.Interval), reservedCount, 2)
}
