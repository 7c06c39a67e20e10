package schedulercore_test

import (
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
	reissuedNumber := h.machine.State().Version(2).VisibleFrom()
	require.Contains(t, lostNumbers, reissuedNumber)

	h.recoverFromArchive()
	h.finishRecovery(1, 2)
	require.False(t, h.machine.State().IsRestoring())
	require.False(t, h.hasHistory(reissuedNumber), "snapshot %d had version 1 before the rewind, and is answered with version 2", reissuedNumber)
}
