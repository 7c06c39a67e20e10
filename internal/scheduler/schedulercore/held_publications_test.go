package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// publishWithoutArchive follows decideCorrection. It archives the decision, and returns the number of the publication.
func (h *harness) publishWithoutArchive() uint64 {
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	h.finishArchiveRequest()
	h.repeatUntil(3*time.Second, (*harness).runStep, func() bool { return h.machine.State().Version(2).Phase() == catalog.Visible })
	return h.machine.State().Version(2).VisibleFrom()
}

func (h *harness) runStep() { h.runFor(50 * time.Millisecond) }

// getSentNumber returns the highest number in the updates of gateways.
func (h *harness) getSentNumber() (number uint64) {
	for _, update := range h.gatewayUpdates {
		number = max(number, update.GetDelta().GetNumber(), update.GetHeartbeat().GetNumber())
	}
	for _, full := range h.fullSnapshots {
		number = max(number, full)
	}
	return number
}

// checkBaseAfterRecovery loses the schedulers' disks as soon as a gateway has a correction, whose record takes writeTime.
func checkBaseAfterRecovery(t *testing.T, writeTime time.Duration) {
	h := decideCorrection(t)
	archived := h.encodeBackup()
	number := h.publishWithoutArchive()
	published, sequence, writtenAt := h.encodeBackup(), h.machine.State().Catalog().Sequence(), h.now+writeTime
	h.repeatUntil(time.Minute, func(h *harness) {
		if h.runStep(); h.now >= writtenAt && h.archiveRequest != nil {
			if h.finishArchiveRequest(); h.core.GetArchivedSequence() >= sequence {
				archived = published
			}
		}
	}, func() bool { return h.getSentNumber() >= number })
	request := buildCorrection(h.getSentNumber())
	request.Add[0].Sha256, request.Add[0].Url = strings.Repeat("c", 64), "http://origin.test/3"
	resolveRequest := func() error {
		_, err := h.machine.State().Catalog().ResolveChange(request, "publisher", h.machine.State().Number())
		return err
	}
	require.NoError(t, resolveRequest())
	h.restoreBackup(archived)
	h.finishRecovery(1, 2)
	require.NoError(t, resolveRequest(), "a valid base is refused")
}

func TestRecoveryKeepsTheBaseOfAnUnarchivedPublication(t *testing.T) {
	checkBaseAfterRecovery(t, 3*time.Second)
}

func TestStalledArchiveHoldsAPublicationForLessThanTwoHeartbeats(t *testing.T) {
	h := decideCorrection(t)
	former := h.machine.State().Number()
	number := h.publishWithoutArchive()
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream+1, "late", newHello(0), h.now))
	require.True(t, h.core.IsSnapshotHeld(number))
	require.False(t, h.core.IsSnapshotHeld(former))
	interval := h.machine.State().Settings().HeartbeatInterval
	require.Equal(t, interval*7/4, h.repeatUntil(2*interval, (*harness).runStep, func() bool { return h.getSentNumber() >= number }))
	require.False(t, h.core.IsSnapshotHeld(number))
}

// restartAsFollower replaces the core by a follower with the same state, and one gateway.
func (h *harness) restartAsFollower() {
	h.gatewayUpdates, h.fullSnapshots = nil, nil
	h.core = schedulercore.New(schedulercore.Config{Session: 2}, h.machine, h, h.now)
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
}

func TestFollowerHoldsAPublicationUntilTheLeaderReportsItStored(t *testing.T) {
	for name, usesBarrier := range map[string]bool{"announcement": false, "barrier after a lost announcement": true} {
		t.Run(name, func(t *testing.T) {
			h := decideCorrection(t)
			number := h.publishWithoutArchive()
			h.runStep()
			sequence := h.archiveRequest.GetLastSequence()
			require.Less(t, h.storedSequence.GetSequence(), sequence)
			h.finishArchiveRequest()
			stored := h.storedSequence
			require.Equal(t, sequence, stored.GetSequence(), "the followers are not told at once")
			h.isPartitioned, h.proposals = true, nil
			h.repeatUntil(3*time.Second, (*harness).runStep, func() bool {
				return len(h.proposals) > 0 && h.proposals[len(h.proposals)-1].GetBarrier() != nil
			})
			barrier := h.proposals[len(h.proposals)-1]
			barrier.ArchivedSequence = 0

			h.restartAsFollower()
			h.apply(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{Periodic: true}}})
			h.core.ReceiveStoredSequence(&pb.StoredSequence{Epoch: stored.GetEpoch(), Sequence: sequence - 1}, h.now)
			h.core.ReceiveStoredSequence(&pb.StoredSequence{Epoch: stored.GetEpoch() + 1, Sequence: sequence}, h.now)
			require.Zero(t, h.getSentNumber())
			if usesBarrier {
				h.apply(barrier)
			} else {
				h.core.ReceiveStoredSequence(stored, h.now)
			}
			require.GreaterOrEqual(t, h.getSentNumber(), number)
		})
	}
}

func TestStoredSequenceMayPrecedeTheCommitOnAFollower(t *testing.T) {
	h := decideCorrection(t)
	h.finishArchiveRequest()
	h.isPartitioned = true
	h.runStep()
	h.restartAsFollower()
	current := h.machine.State().Catalog()
	h.core.ReceiveStoredSequence(&pb.StoredSequence{Epoch: current.Epoch(), Sequence: current.Sequence() + 1}, h.now)
	for _, command := range h.proposals {
		h.apply(command)
	}
	require.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
	require.Equal(t, h.machine.State().Number(), h.getSentNumber())
}

func TestUnconfirmedSegmentEndsAHoldButPublishesNoDecision(t *testing.T) {
	h := decideCorrection(t)
	h.core.ObserveStoredSegment(h.machine.State().Catalog().Sequence(), h.now)
	h.runFor(time.Second)
	require.Equal(t, catalog.Pending, h.machine.State().Version(2).Phase())

	number := h.publishWithoutArchive()
	h.runFor(time.Second) // The committee confirms the publication.
	require.True(t, h.core.IsSnapshotHeld(number))
	h.core.ObserveStoredSegment(h.machine.State().Catalog().Sequence(), h.now)
	require.GreaterOrEqual(t, h.getSentNumber(), number)
}

func TestGatewayLagsOnlyFromTheEndOfAHold(t *testing.T) {
	h := decideCorrection(t)
	number := h.publishWithoutArchive()
	reportFormerSnapshot := func(h *harness) {
		h.reportHistoryRead(number-1, 0)
		h.runStep()
	}
	h.repeatUntil(time.Minute, reportFormerSnapshot, func() bool { return !h.core.IsSnapshotHeld(number) })
	waited := h.repeatUntil(time.Minute, reportFormerSnapshot, func() bool {
		change, err := h.core.GetChange(2, h.now)
		require.NoError(t, err)
		return change.GetServed()
	})
	require.GreaterOrEqual(t, waited, h.machine.State().Settings().SilenceTimeout())
}
