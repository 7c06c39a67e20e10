package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// restartWithNumber restarts every worker, with number and sequence on its disk, and without a proof.
func (h *harness) restartWithNumber(number, sequence uint64) {
	for index, former := range h.workers {
		h.workers[index] = &scriptedWorker{name: former.name, session: former.session + 1}
		h.workers[index].findings.StoredArchivedSequence = sequence
		require.NoError(h.t, h.core.OpenWorkerStream(schedulercore.StreamID(index), former.name, former.name, newHello(number), h.now))
	}
}

func TestWorkersWithoutProofsRevealARollbackOverAReusedEpoch(t *testing.T) {
	const epochStart, lostOffset, offset = 1 << nodeprotocol.EpochShift, 1000, 2000
	for name, test := range map[string]struct {
		number, sequenceExcess uint64
		hasRegistered          bool
		expectedRecoveryCount  int
	}{
		"of a longer history":                   {number: epochStart + lostOffset, sequenceExcess: 5, expectedRecoveryCount: 1},
		"of an abandoned recovery":              {number: epochStart + lostOffset},
		"of an abandoned recovery, and of this": {number: epochStart + lostOffset, sequenceExcess: 5, hasRegistered: true},
		"that have stored only the epoch":       {number: epochStart, sequenceExcess: 5},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			archivedSequence := h.commitWithProof().GetSequence()
			h.beginEpochAt(h.encodeBackup(), 1, offset, false)
			for _, worker := range h.workers {
				worker.isSilent = !test.hasRegistered
			}
			h.runFor(time.Minute)
			if !test.hasRegistered {
				_, err := h.core.WaiveWorkerMajority(h.now)
				require.NoError(t, err)
			}
			h.requireEndOfRecovery()
			h.restartWithNumber(test.number, archivedSequence+test.sequenceExcess)
			h.runFor(time.Minute)
			require.Equal(t, test.expectedRecoveryCount, h.lostCommitsCount)
		})
	}
}
