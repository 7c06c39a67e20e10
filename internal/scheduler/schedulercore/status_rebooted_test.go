package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestFencedLeaderCountsTheCopiesOfRebootedWorkers(t *testing.T) {
	testenv.ExpectFailure(t, "a served chunk counts as unavailable")
	h := newServingHarness(t)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(15 * time.Second)
	h.restartWithCopies(0, 3, h.getVersion().ID())
	h.runFor(20 * time.Second)
	status := h.getStatus()
	assert.EqualValues(t, 3, status.GetAliveWorkers())
	assert.Zero(t, status.GetUnavailableChunks(), "a served chunk counts as unavailable")
}

func TestNewFencedLeaderKeepsReportingUnavailableChunks(t *testing.T) {
	h := newServingHarness(t)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(time.Minute)
	require.EqualValues(t, 1, h.getStatus().GetUnavailableChunks())
	h.core.BecomeLeader(2, h.now)
	for range 40 {
		h.runFor(500 * time.Millisecond)
		status := h.getStatus()
		require.True(t, status.GetCountingChunks() || status.GetUnavailableChunks() == 1, "the new leader reports no unavailable chunk")
	}
}
