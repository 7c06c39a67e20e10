package schedulercore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryAfterAnUndetectedRewindAnswersNoReissuedSnapshot(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.runFor(3 * time.Second)
	request, content := buildCorrection(h.machine.State().Number()), h.encodeCheckpoint()
	// Each of these snapshots has version 1. Neither the archive nor a worker learns of them.
	var lostNumbers []uint64
	for range 20 {
		lostNumbers = append(lostNumbers, h.commitNumber())
	}
	h.restartFromContent(content)
	h.restartWithCopies(0, len(h.workers), 1)
	h.runFor(3 * time.Second)
	h.submitRequest(request)
	h.runFor(time.Second)
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{2}
	}
	h.runFor(10 * time.Second)
	correctedNumber := h.machine.State().Version(2).VisibleFrom()
	require.Greater(t, correctedNumber, slices.Max(lostNumbers), "a number of version 1 is issued again for version 2")

	h.recoverFromArchive()
	h.finishRecovery(1, 2)
	require.False(t, h.machine.State().IsRestoring())
	require.Equal(t, correctedNumber, h.machine.State().Version(2).VisibleFrom())
	require.Equal(t, correctedNumber, h.machine.State().Version(1).ReplacedAt())
}
