package schedulercore_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// disturbances each renew the grace period, and then run for less than its length.
var disturbances = map[string]func(*harness){
	"failover every 8 s": func(h *harness) {
		h.core.BecomeLeader(1, h.now)
		h.runFor(8 * time.Second)
	},
	"failover every 3 s": func(h *harness) {
		h.core.BecomeLeader(1, h.now)
		h.runFor(3 * time.Second)
	},
	"failover every 1.4 s": func(h *harness) {
		h.core.BecomeLeader(1, h.now)
		h.runFor(1400 * time.Millisecond)
	},
	"follower silent for 4 s in 10": func(h *harness) {
		for range 6 {
			h.reportFaults(nil, h.machine.State().Number(), "remote")
		}
		h.runFor(4 * time.Second)
	},
}

// repeatUntil returns how long it has repeated step, and fails the test after limit.
func (h *harness) repeatUntil(limit time.Duration, step func(*harness), isDone func() bool) time.Duration {
	startedAt := h.now
	for !isDone() {
		require.Less(h.t, h.now-startedAt, limit)
		step(h)
	}
	return h.now - startedAt
}

// deleteChunk returns a function that reports whether worker 1 has been ordered to drop its copy.
func (h *harness) deleteChunk() func() bool {
	h.submitRequest(&pb.ChangeRequest{Dataset: "events", Replace: []*pb.KeyRange{{End: 1}}})
	h.runFor(100*time.Millisecond + publicationTime)
	require.Equal(h.t, catalog.Replaced, h.getVersion().Phase())
	return func() bool { return h.getVersion().FindReplica(h.getRecord(1)).State() == placement.Dropping }
}

func TestTimeoutsExpireDuringRecurringDisturbances(t *testing.T) {
	for name, disturb := range disturbances {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			isDropped, deletedAt := h.deleteChunk(), h.now
			h.reportFaults(nil, h.machine.State().Number(), "stopped")
			h.runFor(2 * time.Second)
			h.workers[0].isSilent = true
			t.Log("suspect after", h.repeatUntil(30*time.Second, disturb, func() bool { return h.getRecord(0).Liveness() == placement.Suspect }))
			t.Log("dead after another", h.repeatUntil(4*time.Minute, disturb, func() bool { return h.getRecord(0).Liveness() == placement.Dead }))
			assert.Equal(t, []string{"stopped"}, h.getStatus().GetSilentGateways())
			assert.EqualValues(t, 2, h.getStatus().GetAliveWorkers())
			h.repeatUntil(40*time.Minute, disturb, isDropped)
			assert.GreaterOrEqual(t, h.now-deletedAt, 40*time.Minute)
		})
	}
}

func TestRetentionSurvivesRestarts(t *testing.T) {
	h := newServingHarness(t)
	elapsed := h.repeatUntil(43*time.Minute, func(h *harness) {
		h.restartFromCheckpoint()
		h.runFor(time.Minute)
	}, h.deleteChunk())
	assert.GreaterOrEqual(t, elapsed, 40*time.Minute)
}

func TestTimeWithoutALeaderIsNotSilence(t *testing.T) {
	h := newHarness(t, 7)
	h.silenceWorkers(30*time.Second, h.workers[0])
	h.core.StepDown(h.now)
	h.now += time.Hour
	h.core.BecomeLeader(1, h.now)
	h.silenceWorkers(8*time.Second, h.workers[:2]...)
	assert.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
	assert.Equal(t, placement.Alive, h.getRecord(1).Liveness())
}

func TestExtraCyclesHaveABoundedRate(t *testing.T) {
	h := newServingHarness(t)
	h.cycleCount, h.partialCycleCount = 0, 0
	for key := range int64(200) {
		chunk := &pb.ChunkSpec{Start: key + 1, End: key + 2, Url: "http://origin.test/2", Size: 1, Sha256: strings.Repeat("b", 64)}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
		h.runFor(50 * time.Millisecond)
	}
	assert.InDelta(t, 120, h.cycleCount-h.partialCycleCount, 5,
		"10 s have 10 periodic cycles, 100 extra ones and a burst of 10")
}

func TestLoweredHeartbeatIntervalAppliesToEachWorkerThatHasIt(t *testing.T) {
	h := newHarness(t, 7)
	setInterval := func(interval string) {
		h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(map[string]string{"heartbeat_interval": interval})))
		require.Equal(t, interval, h.machine.State().Settings().HeartbeatInterval.String())
	}
	setInterval("30s")
	h.core.BecomeLeader(1, h.now)
	h.runFor(5 * time.Second)
	h.workers[0].isSilent = true
	setInterval("2s")
	h.runFor(15 * time.Second)
	h.workers[1].isSilent = true
	h.runFor(8 * time.Second)
	assert.Equal(t, placement.Suspect, h.getRecord(1).Liveness())
	h.runFor(time.Minute)
	assert.Equal(t, placement.Alive, h.getRecord(0).Liveness(), "within three former intervals")
	h.runFor(20 * time.Second)
	assert.Equal(t, placement.Suspect, h.getRecord(0).Liveness())
}
