package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestSmallChangeDoesNotWaitForTheReviewsOfALargeOne(t *testing.T) {
	t.Parallel()
	const largeCount = 20_000
	h := newHarness(t)
	h.addChunks(1, h.AddWorkers(12, 2*largeCount*chunkSize))
	h.Put(h.newChunks(1, largeCount)...)
	h.runCycles(1)
	small := h.Put(h.newChunks(0, 1)...)
	h.runCycles(1)
	assert.Len(t, listWorkers(small.Adds()[0], placement.Assigned), 3)
}
