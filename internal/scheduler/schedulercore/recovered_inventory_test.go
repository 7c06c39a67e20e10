package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) changeSettings(values map[string]string) {
	h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(values)))
}

// startRecoveryOfSplitChunk publishes version 1 in parts, and recovers. No worker has reconnected yet.
func startRecoveryOfSplitChunk(t *testing.T) (h *harness, partIDs []uint64) {
	h = newHarness(t, 9)
	h.changeSettings(map[string]string{"pause_downloads": "true"})
	f := &placementtest.Fixture{State: h.machine.State()}
	runCycle := func(operations ...*pb.Operation) {
		h.apply(&pb.Command{ArchivedSequence: f.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Term: 1, Base: f.Number(), Operations: operations}}})
	}
	h.submitChunkWithParts()
	changeID := f.Catalog().LastChange()
	runCycle(&pb.Operation{Kind: placement.OpStartChange, Change: changeID}, &pb.Operation{Kind: placement.OpSplitVersion, Version: 1})
	for _, part := range h.getVersion().Parts() {
		partIDs = append(partIDs, part.ID())
		for index := range 3 {
			runCycle(f.NewOperation(placement.OpAssign, part, h.getRecord(index)))
			runCycle(f.NewOperation(placement.OpRecordComplete, part, h.getRecord(index)))
		}
	}
	runCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: changeID})
	runCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: changeID})
	require.True(t, h.getVersion().HasParts() && h.getVersion().Phase() == catalog.Visible)
	h.recoverFromArchive()
	return h, partIDs
}

// reportCopies makes the worker report a copy of each version.
func (h *harness) reportCopies(index int, versionIDs ...uint64) {
	for _, id := range versionIDs {
		version := h.machine.State().Version(id)
		fingerprint := nodeprotocol.ComputeDigestFingerprint(version.SHA256())
		h.workers[index].unknown = append(h.workers[index].unknown, &pb.UnknownCopy{Version: id, Size: version.Size(), Fingerprint: fingerprint})
	}
}

// restartWithCopies runs until the workers from first to before end have reported versionIDs.
func (h *harness) restartWithCopies(first, end int, versionIDs ...uint64) {
	for index := first; index < end; index++ {
		h.restartWorker(index)
		h.reportCopies(index, versionIDs...)
	}
	h.runFor(3 * time.Second)
	for _, worker := range h.workers[first:end] {
		worker.unknown = nil
	}
}

func TestOneOperatorsWholeCopyRetiresNoParts(t *testing.T) {
	for _, delay := range []time.Duration{15 * time.Second, 5 * time.Minute} {
		t.Run("holders are late by "+delay.String(), func(t *testing.T) {
			h, partIDs := startRecoveryOfSplitChunk(t)
			h.restartWithCopies(8, 9, 1)
			h.restartWithCopies(3, 8, partIDs[1:]...)
			h.runFor(delay)
			assert.Equal(t, delay < h.machine.State().Settings().RepairDelay, h.machine.State().IsRestoring())
			h.restartWithCopies(0, 3, partIDs[0])
			h.runFor(time.Minute)
			require.False(t, h.machine.State().IsRestoring())
			require.True(t, h.getVersion().HasParts(), "one claim has joined the parts")
			for _, part := range h.getVersion().Parts() {
				assert.GreaterOrEqual(t, part.CountEligible(placement.Listed), 3, "part %d", part.ID())
			}
		})
	}
}

func TestWholeCopyInTheLastCycleOfARecoveryRetiresNoParts(t *testing.T) {
	h, partIDs := startRecoveryOfSplitChunk(t)
	h.restartWithCopies(3, 9, partIDs[1:]...)
	h.runFor(time.Minute)
	// The cycle of this drain stays in flight until the timeout has passed, and the claim has arrived.
	h.isPartitioned, h.workers[7].findings.Leaving = true, true
	h.runFor(2 * time.Minute)
	h.reportCopies(8, 1)
	h.runFor(2 * time.Second)
	require.True(t, h.machine.State().IsRestoring())
	h.isPartitioned = false
	h.runFor(10 * time.Second)
	require.False(t, h.machine.State().IsRestoring())
	assert.True(t, h.getVersion().HasParts(), "one claim has joined the parts")
}

func TestWholeCopiesOfTwoOperatorsReplaceDeletedParts(t *testing.T) {
	h, _ := startRecoveryOfSplitChunk(t)
	h.restartWithCopies(1, 3, 1)
	h.restartWithCopies(3, 9)
	h.runFor(3 * time.Minute)
	assert.Equal(t, 2, h.getVersion().CountEligible(placement.Listed))
}

func TestRecoveryEndsWithinTheLeasesOfGateways(t *testing.T) {
	for name, isInventoryEndless := range map[string]bool{"absent holder": false, "endless inventory": true} {
		t.Run(name, func(t *testing.T) {
			h, holderIndex := startRecoveryOfChunk(t)
			h.changeSettings(map[string]string{"repair_delay": "30m"})
			for index := range h.workers {
				if index != holderIndex {
					h.restartWorker(index)
					h.workers[index].findings.Truncated = isInventoryEndless
				}
			}
			h.runFor(h.machine.State().Settings().GraceWindow / 2)
			assert.False(t, h.machine.State().IsRestoring())
		})
	}
}

func TestNodesThatMissedAnAcceptedLossReportNoRollback(t *testing.T) {
	for kind, present := range witnessKinds {
		t.Run(kind, func(t *testing.T) {
			h := newHarness(t, 5)
			backup := h.encodeBackup()
			for range 20 {
				h.commitNumber()
			}
			lost := h.commitWithPosition()
			h.restoreBackup(backup)
			h.finishFill(h.encodeBackup())
			require.Less(t, h.machine.State().Catalog().Sequence(), h.decodePosition(lost).Sequence)

			h.sealArchive(h.encodeBackup(), false)
			require.True(t, present(h, lost))
			h.requireEndOfRecovery()
		})
	}
}

func (h *harness) restartAdoptingWorkers() {
	h.restartWorkers()
	for _, worker := range h.workers {
		worker.findings.Spec = &pb.WorkerSpec{Adopts: true}
	}
}

func TestRecoveryStartsNoFinishedMigration(t *testing.T) {
	h := newHarness(t, 3)
	restartAdoptingWorkers := func() {
		h.restartAdoptingWorkers()
		h.runFor(time.Minute)
	}
	restartAdoptingWorkers()
	require.True(t, h.machine.State().Settings().Migrating)
	h.changeSettings(map[string]string{"migrating": "false"})
	h.recoverFromArchive()
	restartAdoptingWorkers()
	assert.False(t, h.machine.State().Settings().Migrating)

	h.changeSettings(map[string]string{"migrating": "true"})
	h.recoverFromArchive()
	restartAdoptingWorkers()
	assert.True(t, h.machine.State().Settings().Migrating, "an unfinished migration continues")
}

func TestGatewaysLearnOfWholeCopiesWhosePartsAreLost(t *testing.T) {
	h, _ := startRecoveryOfSplitChunk(t)
	h.restartWithCopies(3, 9)
	h.runFor(3 * time.Minute)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	h.restartWithCopies(0, 1, 1)
	h.workers[0].findings.Complete = []uint64{1}
	h.runFor(time.Minute)
	require.True(t, h.getVersion().HasParts())
	var holders []uint32
	for _, update := range h.gatewayUpdates {
		for _, join := range update.GetJoins().GetJoins() {
			holders = join.GetHolders()
		}
	}
	assert.Equal(t, []uint32{h.getRecord(0).ID()}, holders)
}

func TestRecoveryStartsNoFinishedMigrationIfItsLeaderStops(t *testing.T) {
	h := newHarness(t, 3)
	isMigrating := func() bool { return h.machine.State().Settings().Migrating }
	h.restartAdoptingWorkers()
	h.runFor(time.Minute)
	require.True(t, isMigrating())
	h.changeSettings(map[string]string{"migrating": "false"})
	h.recoverFromArchive()
	h.restartAdoptingWorkers()
	// The leader stops after the commit that registers the first worker.
	h.isPartitioned = true
	for deadline := h.now + time.Minute; h.getRecord(0).IsZero(); {
		require.Less(t, h.now, deadline, "no worker is registered")
		if h.runFor(50 * time.Millisecond); len(h.proposals) > 0 {
			command := h.proposals[0]
			h.proposals = h.proposals[1:]
			h.apply(command)
		}
	}
	h.isPartitioned = false
	h.restartFromCheckpoint()
	h.runFor(time.Minute)
	assert.False(t, isMigrating(), "the finished migration is running again")
}
