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

// returnRemovedWorkers removes two of three workers that have the number of an abandoned recovery on their disks, and starts them again.
func returnRemovedWorkers(t *testing.T) *harness {
	const epochStart, abandonedOffset, offset = 1 << nodeprotocol.EpochShift, 1000, 2000
	h := newHarness(t, 3)
	h.commitWithProof()
	h.beginEpochAt(h.encodeBackup(), 1, offset, false)
	h.runFor(time.Minute)
	h.requireEndOfRecovery()
	proof := h.commitWithProof()
	h.workers[0].isSilent, h.workers[1].isSilent = true, true
	h.runFor(50 * h.machine.State().Settings().RepairDelay)
	for index, former := range h.workers[:2] {
		require.True(t, h.getRecord(index).IsZero(), "%s is not removed", former.name)
		h.workers[index] = &scriptedWorker{name: former.name, session: former.session + 1}
		h.workers[index].findings.StoredArchivedSequence = proof.GetSequence()
		hello := newHello(epochStart + abandonedOffset)
		hello.ArchiveProof = proof
		require.NoError(t, h.core.OpenWorkerStream(schedulercore.StreamID(index), former.name, former.name, hello, h.now))
	}
	h.runFor(time.Minute)
	return h
}

func TestRemovedWorkersOfAnAbandonedRecoveryReportNoRollback(t *testing.T) {
	require.Zero(t, returnRemovedWorkers(t).lostCommitsCount)
}
