package gatewaycore_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newWorker(id uint32, liveness pb.Liveness) *pb.RoutingWorker {
	return &pb.RoutingWorker{Id: id, Name: fmt.Sprint("worker-", id), Liveness: liveness}
}

// buildFleet returns snapshot 1, with worker IDs and versions from 1, and three random replicas of each version.
func buildFleet(t testing.TB, workerCount uint32, chunkCount int64) *snapshot.Snapshot {
	delta := &pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: "events"}}}
	for id := range workerCount {
		delta.Workers = append(delta.Workers, newWorker(id+1, pb.Liveness_LIVENESS_ALIVE))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for key := range chunkCount {
		var replicas []uint32
		for len(replicas) < 3 {
			replicas = append(replicas, 1+random.Uint32N(workerCount))
			slices.Sort(replicas)
			replicas = slices.Compact(replicas)
		}
		delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: uint64(key + 1), Dataset: "events", Start: key, End: key + 1, Replicas: replicas, VisibleFrom: 1})
	}
	fleet, _ := advanceSnapshot(t, snapshot.Empty(), delta)
	return fleet
}

type recordedAttempt struct {
	worker    *snapshot.Worker
	kind      gatewaycore.AttemptKind
	startedAt time.Duration
	ended     bool
}

// readHarness drives a Read and records its output.
type readHarness struct {
	*gatewaycore.Read
	now      time.Duration
	attempts []recordedAttempt
	err      error
	// canRestart is the answer of TryRestart.
	canRestart bool
}

func (h *readHarness) StartAttempt(_ int, worker *snapshot.Worker, kind gatewaycore.AttemptKind) {
	h.attempts = append(h.attempts, recordedAttempt{worker: worker, kind: kind, startedAt: h.now})
}
func (h *readHarness) CancelAttempt(attempt int) { h.attempts[attempt].ended = true }
func (h *readHarness) TryRestart() bool          { return h.canRestart }
func (h *readHarness) FailRead(err error)        { h.err = err }

func newRequest(fleet *snapshot.Snapshot, seed uint64) gatewaycore.ReadRequest {
	chunk := fleet.Version(1 + seed%uint64(fleet.VersionCount()))
	return gatewaycore.ReadRequest{Snapshot: fleet, Chunk: chunk, Deadline: 24 * time.Hour, Seed: seed}
}

func startRead(selector *gatewaycore.Selector, fleet *snapshot.Snapshot, seed uint64, now time.Duration) *readHarness {
	h := &readHarness{now: now}
	h.Read = selector.StartRead(newRequest(fleet, seed), h, now)
	return h
}

func (h *readHarness) finish(attempt int, outcome gatewaycore.Outcome) bool {
	h.attempts[attempt].ended = true
	return h.AttemptFinished(attempt, outcome, h.now)
}

func (h *readHarness) finishLast(outcome gatewaycore.Outcome) {
	h.finish(len(h.attempts)-1, outcome)
}

// advanceTo runs the timers before the given time, with no attempt answered.
func (h *readHarness) advanceTo(end time.Duration) {
	for h.NextDeadline() < end {
		h.now = h.NextDeadline()
		h.Tick(h.now)
	}
	h.now = end
}

// reply is the fate of an attempt. A delay of Never is a hung worker.
type reply struct {
	outcome gatewaycore.Outcome
	delay   time.Duration
}

// runToEnd returns the winning attempt, or -1 if the read failed.
func (h *readHarness) runToEnd(chooseReply func(recordedAttempt) reply) int {
	var replies []reply
	for h.err == nil {
		next, nextAt := -1, h.NextDeadline()
		for index, attempt := range h.attempts {
			if index == len(replies) {
				replies = append(replies, chooseReply(attempt))
			}
			if !attempt.ended && replies[index].delay < nextAt-attempt.startedAt {
				next, nextAt = index, attempt.startedAt+replies[index].delay
			}
		}
		if h.now = nextAt; next < 0 {
			h.Tick(h.now)
		} else if h.finish(next, replies[next].outcome) {
			h.Complete(h.now)
			return next
		}
	}
	return -1
}

func (h *readHarness) listWorkerIDs() (ids []uint32) {
	for _, attempt := range h.attempts {
		ids = append(ids, attempt.worker.ID)
	}
	return ids
}

func TestReplicaOrderAndRevocation(t *testing.T) {
	pinned := buildFleet(t, 3, 1)
	newest, _ := advanceSnapshot(t, pinned, &pb.SnapshotDelta{
		Settings: settings.Default().ToProto(), RevokedNodes: []string{"worker-3"},
		Workers: []*pb.RoutingWorker{newWorker(1, pb.Liveness_LIVENESS_DEAD), newWorker(2, pb.Liveness_LIVENESS_SUSPECT), newWorker(4, pb.Liveness_LIVENESS_ALIVE)},
		Chunks:  []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, Replicas: []uint32{2, 4}}},
	})
	for seed := range uint64(20) {
		h := startRead(gatewaycore.NewSelector(newest, ""), pinned, seed, 0)
		h.runToEnd(func(recordedAttempt) reply { return reply{outcome: gatewaycore.Missing} })
		require.Equal(t, []uint32{4, 2, 1}, h.listWorkerIDs())
		require.ErrorIs(t, h.err, gatewaycore.ErrNoReplica)
	}
}

func TestRejectionByAllReplicasAndDeadlineEndRead(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	rejected := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
	rejected.runToEnd(func(recordedAttempt) reply { return reply{outcome: gatewaycore.Rejected} })
	require.ErrorIs(t, rejected.err, gatewaycore.ErrRejected)
	assert.Len(t, rejected.attempts, 3)

	deadline := newRequest(fleet, 0).Deadline
	late := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, deadline-time.Second)
	late.runToEnd(func(recordedAttempt) reply { return reply{delay: timeline.Never} })
	require.ErrorIs(t, late.err, gatewaycore.ErrDeadline)
	assert.Equal(t, deadline, late.now)
}

func TestHungReplicaIsBypassedWithoutBudget(t *testing.T) {
	fleet := buildFleet(t, 1000, 1000)
	selector := gatewaycore.NewSelector(fleet, "")
	kindCounts := map[gatewaycore.AttemptKind]int{}
	for seed := range uint64(500) {
		h := startRead(selector, fleet, seed, 0)
		winner := h.runToEnd(func(attempt recordedAttempt) reply {
			if attempt.kind == gatewaycore.FirstAttempt {
				return reply{delay: timeline.Never}
			}
			return reply{delay: time.Millisecond}
		})
		require.Equal(t, 1, winner)
		require.Less(t, h.now, heartbeatInterval)
		require.True(t, h.attempts[0].ended)
		require.False(t, h.AttemptFinished(0, gatewaycore.Succeeded, h.now), "a cancelled attempt must not win too")
		kindCounts[h.attempts[1].kind]++
	}
	assert.InDelta(t, 32+45, kindCounts[gatewaycore.HedgeAttempt], 2)
}

// The time spent on a hung replica must not use up the retries of the others.
func TestRetriesContinueBesideHungAttempt(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	h := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
	h.runToEnd(func(attempt recordedAttempt) reply {
		switch {
		case attempt.worker.ID == 1:
			return reply{delay: timeline.Never}
		case attempt.startedAt < 5*heartbeatInterval:
			return reply{outcome: gatewaycore.Overloaded}
		}
		return reply{}
	})
	assert.NoError(t, h.err)
}

func TestReadOfHungReplicasUsesOneThatIsListedLater(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	h := startRead(selector, fleet, 0, 0)
	listedAt := 8*heartbeatInterval + heartbeatInterval/10
	h.advanceTo(listedAt)
	require.True(t, h.IsExhausted())
	require.Len(t, h.attempts, 3)
	repaired, _ := advanceSnapshot(t, fleet, &pb.SnapshotDelta{
		Workers: []*pb.RoutingWorker{newWorker(4, pb.Liveness_LIVENESS_ALIVE)},
		Chunks:  []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, Replicas: []uint32{1, 2, 3, 4}}},
	})
	selector.SetSnapshot(repaired)
	h.ObserveSnapshot(h.now)
	h.runToEnd(func(attempt recordedAttempt) reply {
		if attempt.worker.ID == 4 {
			return reply{}
		}
		return reply{delay: timeline.Never}
	})
	require.NoError(t, h.err)
	assert.Equal(t, listedAt, h.now)
}

func TestReadOfReplacedVersionRestartsOnlyWhenExhausted(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	corrected, _ := advanceSnapshot(t, fleet, &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{
		{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, ReplacedAt: 2, Replicas: []uint32{1, 2, 3}},
		{Version: 2, Dataset: "events", End: 1, VisibleFrom: 2, Replicas: []uint32{1, 2, 3}},
	}})
	for _, canRestart := range []bool{true, false} {
		for _, correctedAt := range []time.Duration{0, 5 * heartbeatInterval} {
			selector := gatewaycore.NewSelector(fleet, "")
			h := startRead(selector, fleet, 0, 0)
			h.canRestart = canRestart
			h.advanceTo(correctedAt)
			require.NoError(t, h.err)
			selector.SetSnapshot(corrected)
			h.ObserveSnapshot(h.now)
			h.runToEnd(func(recordedAttempt) reply { return reply{delay: timeline.Never} })
			if !canRestart {
				require.ErrorIs(t, h.err, gatewaycore.ErrNoReplica)
				continue
			}
			require.ErrorIs(t, h.err, gatewaycore.ErrRestart)
			assert.Len(t, h.attempts, 3, "every replica is tried first")
			assert.Less(t, h.now, correctedAt+heartbeatInterval)
		}
	}
}

func TestResumeWithoutProgressEnds(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	for _, progressed := range []bool{true, false} {
		h := startRead(gatewaycore.NewSelector(fleet, ""), fleet, 0, 0)
		for h.now < time.Minute && h.runToEnd(func(recordedAttempt) reply { return reply{delay: time.Second} }) >= 0 {
			h.FailTransfer(gatewaycore.Broken, progressed, h.now)
		}
		assert.Equal(t, progressed, h.err == nil)
		assert.ElementsMatch(t, []uint32{1, 2, 3}, h.listWorkerIDs()[:3])
	}
}

// A read succeeds exactly if some replica works, and leaves no attempt behind.
func TestReadFailsOnlyAfterEveryReplica(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	replies := rapid.Custom(func(t *rapid.T) reply {
		return reply{
			outcome: gatewaycore.Outcome(rapid.IntRange(int(gatewaycore.Succeeded), int(gatewaycore.InvalidProof)).Draw(t, "outcome")),
			delay:   rapid.SampledFrom([]time.Duration{0, time.Millisecond, time.Second, 10 * heartbeatInterval, timeline.Never}).Draw(t, "delay"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		selector, now := gatewaycore.NewSelector(fleet, ""), time.Duration(0)
		for seed := range uint64(40) {
			byWorker := rapid.SliceOfN(replies, 3, 3).Draw(t, "replies")
			h := startRead(selector, fleet, seed, now)
			winner := h.runToEnd(func(attempt recordedAttempt) reply { return byWorker[attempt.worker.ID-1] })
			anyWorks := slices.ContainsFunc(byWorker, func(r reply) bool { return r.outcome == gatewaycore.Succeeded && r.delay != timeline.Never })
			require.Equal(t, anyWorks, winner >= 0)
			if !anyWorks {
				require.Subset(t, h.listWorkerIDs(), []uint32{1, 2, 3})
			}
			require.False(t, slices.ContainsFunc(h.attempts, func(attempt recordedAttempt) bool { return !attempt.ended }))
			require.Equal(t, timeline.Never, h.NextDeadline())
			require.Less(t, h.now-now, 60*heartbeatInterval)
			now = h.now
		}
	})
}

func TestChoiceAvoidsBusyReplicas(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	selector := gatewaycore.NewSelector(fleet, "")
	firstChoices := map[uint32]int{}
	for seed := range uint64(3000) {
		h := startRead(selector, fleet, seed, 0)
		// Worker 1 never answers, so its attempts stay pending.
		id := h.attempts[0].worker.ID
		if firstChoices[id]++; id != 1 {
			h.finishLast(gatewaycore.Succeeded)
		}
	}
	assert.Less(t, firstChoices[1], 30)
	assert.InDelta(t, firstChoices[2], firstChoices[3], 200)
}
