package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These tests show open bugs; see journal/bugs/open-faults-of-recoveries.md.

func TestLeasesOutlastTheLossOfMostVotesInAnArchiveOutage(t *testing.T) {
	for name, injectFault := range map[string]func(h *harness){
		"workers reboot":       (*harness).rebootWorkersTogether,
		"workers are replaced": func(h *harness) { h.replaceWorkers(0, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			testenv.ExpectFailure(t, "no lease is renewed")
			checkLeasesInArchiveOutage(t, injectFault)
		})
	}
}

func (h *harness) setWorkersSilent(isSilent bool) {
	for _, worker := range h.workers {
		worker.isSilent = isSilent
	}
}

func buildCorrection(base uint64) *pb.ChangeRequest {
	chunk := &pb.ChunkSpec{End: 1, Url: "http://origin.test/2", Size: 10, Sha256: strings.Repeat("b", 64), Root: strings.Repeat("b", 64), Format: jsonLines}
	return &pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}, BasedOn: &base}
}

// decideCorrection publishes version 1, and decides its correction by version 2. The archive is then stalled.
func decideCorrection(t *testing.T) *harness {
	h := newHarness(t, 3)
	h.submitChunk(1, nil)
	h.completeChunk()
	h.submitRequest(buildCorrection(h.machine.State().Number()))
	h.runFor(time.Second)
	h.isArchiveStalled = true
	for _, worker := range h.workers {
		worker.findings.Complete = []uint64{2}
	}
	h.runFor(3 * time.Second)
	require.True(t, h.machine.State().Version(2).Change().IsDecided())
	return h
}

// publishCorrection ends the stall of decideCorrection.
func (h *harness) publishCorrection() {
	h.isArchiveStalled = false
	h.runFor(3 * time.Second)
	require.Equal(h.t, catalog.Visible, h.machine.State().Version(2).Phase())
}

// finishRecovery restarts every worker with a copy of each of versionIDs.
func (h *harness) finishRecovery(versionIDs ...uint64) {
	h.isArchiveStalled = false
	h.restartWithCopies(0, len(h.workers), versionIDs...)
	for second := 0; second < 60 && h.machine.State().IsRestoring(); second++ {
		h.runFor(time.Second)
	}
}

func TestRecoveryPublishesNoCorrectionWithoutAHolder(t *testing.T) {
	testenv.ExpectFailure(t, "visible without a copy")
	h := decideCorrection(t)
	h.recoverFromArchive()
	h.finishRecovery(1)
	h.runFor(h.machine.State().Settings().GraceWindow)
	require.NotEqual(t, catalog.Visible, h.machine.State().Version(2).Phase(), "the correction is visible without a copy")
}

func TestRecoveryKeepsTheBaseOfAPublicationAtTheStartOfAnArchiveOutage(t *testing.T) {
	checkBaseAfterRecovery(t, time.Hour)
}

func TestRepeatedRecoveriesPostponeNoDeletionOfALateCopy(t *testing.T) {
	testenv.ExpectFailure(t, "still retained")
	h := decideCorrection(t)
	h.publishCorrection()
	h.runFor(h.machine.State().Retention() + time.Minute)
	isDropped := false
	for range 6 {
		h.recoverFromArchive()
		h.finishRecovery(2)
		h.workers[0].unknown = []*pb.UnknownCopy{{Version: 1, Size: 1}}
		h.runFor(3 * time.Second)
		h.workers[0].unknown = nil
		h.runFor(h.machine.State().Retention() / 2)
		isDropped = isDropped || !h.getVersion().HasReplica(func(replica placement.Replica) bool { return replica.State() == placement.Retired })
	}
	require.True(t, isDropped, "the copy of the expired version is still retained after three retentions")
}

func TestRepeatedRecoveriesPostponeNoDeletionOfASurplusCopy(t *testing.T) {
	testenv.ExpectFailure(t, "still retained")
	h := newHarness(t, 2)
	h.submitChunk(1, nil)
	h.completeChunk()
	isDropped := false
	for range 6 {
		h.recoverFromArchive()
		h.finishRecovery(1)
		h.runFor(h.machine.State().Retention() / 2)
		require.Equal(t, 1, h.getVersion().CountEligible(placement.Listed))
		isDropped = isDropped || !h.getVersion().HasReplica(func(replica placement.Replica) bool { return replica.State() == placement.Retired })
	}
	require.True(t, isDropped, "the surplus copy is still retained after three retentions")
}
