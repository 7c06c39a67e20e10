package core_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestMissedAppendEndsNoRead(t *testing.T) {
	testenv.ExpectFailure(t, "an append counts as a missed correction")
	h := newHarness(t, 3)
	number := h.machine.State().Number()
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	require.Greater(t, h.getVersion().VisibleFrom, number)
	assert.False(t, h.core.HasPublishedChangeAfter(number), "an append counts as a missed correction")
}
