package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestStaleQueryIsRefusedOnlyOutsideTheGraceWindow(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.addCopy(2, 10)
	h.startWorker()
	h.setState(1, stateListed)
	h.setState(2, stateListed)
	h.advanceTime(2 * h.settings.GraceWindow)
	snapshot := h.core.highestNumber
	isRefused := func(version uint64, queryAge time.Duration) bool {
		return h.core.IsRefused(version, workerapi.NewStaleQuery(snapshot, h.settings, queryAge), h.now)
	}

	h.sendAssignment(h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateRetired, Replaced: true}))
	h.advanceTime(h.settings.GraceWindow)
	assert.False(t, isRefused(1, 0), "the snapshot was the newest within the grace window")
	lastCovered := workerapi.NewStaleQuery(snapshot, h.settings, 0)
	h.advanceTime(h.settings.AttemptTimeout() - 1)
	assert.False(t, h.core.IsRefused(1, lastCovered, h.now), "a covered request may arrive as late as the attempt timeout")
	h.advanceTime(h.settings.GraceWindow / 10)
	assert.True(t, isRefused(1, 0))
	assert.False(t, isRefused(1, h.settings.GraceWindow/5), "the query started within the grace window")
	assert.False(t, isRefused(2, 0), "the version is not replaced")
}

func TestStaleQueryIsRefusedAfterABurstOfCommits(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker()
	h.advanceTime(h.settings.GraceWindow)
	h.setState(1, stateListed)
	snapshot := h.core.highestNumber
	h.sendAssignment(h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateRetired, Replaced: true}))
	h.advanceTime(h.settings.GraceWindow * 5 / 4)
	assert.True(t, h.core.IsRefused(1, workerapi.NewStaleQuery(snapshot, h.settings, 0), h.now))
}

func TestUnfinishedRestoreCausesNoRefusal(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker().setState(1, stateListed)
	h.advanceTime(2 * h.settings.GraceWindow)
	// The gateway has missed the last commit before the loss of the schedulers.
	query := workerapi.NewStaleQuery(h.number-1, h.settings, 0)
	restored := h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateRetired, Replaced: true})
	restored.Restoring = true
	h.sendAssignment(restored)
	assert.False(t, h.core.IsRefused(1, query, h.now))
	h.sendHeartbeat(&pb.Heartbeat{Number: h.number})
	assert.True(t, h.core.IsRefused(1, query, h.now))
}

func TestReplacementDuringDowntimeIsRefusedAtOnce(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker().setState(1, stateListed)
	query := workerapi.NewStaleQuery(h.number, h.settings, 0)
	full := h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateRetired, Replaced: true})
	full.Full = true
	isRefusedAfter := func(age time.Duration) bool {
		full.CommitAges = []*pb.CommitAge{{Number: full.Number, AgeNanoseconds: int64(age)}}
		h.sendAssignment(full)
		return h.core.IsRefused(1, query, h.now)
	}
	assert.False(t, isRefusedAfter(query.Horizon-1))
	assert.True(t, isRefusedAfter(query.Horizon))
	assert.True(t, isRefusedAfter(0), "a lower age does not replace a higher one")
	assert.Equal(t, []AppliedSample{{full.Number, query.Horizon}}, h.core.TakeRefusals(h.now).Committed)
}

func TestCopyWithoutAnEntryIsRefusedOutsideTheGraceWindow(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker()
	query := workerapi.NewStaleQuery(h.number-1, h.settings, 0)
	assert.False(t, h.core.IsRefused(1, query, h.now), "the snapshot is within the grace window")
	h.advanceTime(2 * query.Horizon)
	assert.True(t, h.core.IsRefused(1, query, h.now))
	h.setState(1, stateRetired)
	assert.False(t, h.core.IsRefused(1, query, h.now), "the entry says that the version is not replaced")
}

func TestDisconnectedWorkerRefusesOnlyAnIsolatedGateway(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker().setState(1, stateListed)
	query := workerapi.NewStaleQuery(h.number, h.settings, 0)
	h.advanceTime(2 * query.Horizon)
	assert.False(t, h.core.IsRefused(1, query, h.now+2*query.Horizon), "reads continue while the schedulers are down")
	query.IsIsolated = true
	assert.False(t, h.core.IsRefused(1, query, h.now+query.Horizon/2))
	assert.True(t, h.core.IsRefused(1, query, h.now+query.Horizon+1))
}

func TestAssignmentWithoutAHeartbeatIsNotCurrent(t *testing.T) {
	h := newHarness(t, 1000, 1000)
	h.addCopy(1, 10)
	h.startWorker().setState(1, stateListed)
	query := workerapi.NewStaleQuery(h.number, h.settings, 0)
	query.IsIsolated = true
	h.advanceTime(query.Horizon)
	assert.False(t, h.core.IsRefused(1, query, h.now))
	h.silent = true
	h.advanceTime(2 * query.Horizon)
	h.connectStream()
	assert.True(t, h.core.IsRefused(1, query, h.now))
}
