package gatewaycore

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// This file probes the workers that another gateway cannot reach although a scheduler can.
// The leader counts a gateway that does not report such a worker as reaching it.

const (
	maxDisputeProbesPerHeartbeat = 8
	// A disputed worker that answers is probed again after repair_delay / disputeProbeDivisor.
	disputeProbeDivisor = 4
)

type disputeProbe struct {
	startedAt time.Duration
	isPending bool
}

// startDisputeProbes probes a random sample of the disputed workers without a recent result.
func (s *Selector) startDisputeProbes(workerIDs []uint32, probe func(*snapshot.Worker), random *rand.Rand, now time.Duration) {
	newest := s.Snapshot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.disputeProbes, func(_ uint32, entry disputeProbe) bool {
		return !entry.isPending && now-entry.startedAt >= newest.Settings().RepairDelay/disputeProbeDivisor
	})
	var candidates []*snapshot.Worker
	for _, id := range workerIDs {
		_, wasProbed := s.disputeProbes[id]
		// An ejected worker has its own probes.
		if wasProbed || s.workers[id].ejected || s.wasReachedSince(id, now-s.getHeartbeatInterval()) {
			continue
		}
		if worker := newest.Worker(id); worker != nil && !newest.IsRevoked(worker.Name) {
			candidates = append(candidates, worker)
		}
	}
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, worker := range candidates[:min(len(candidates), maxDisputeProbesPerHeartbeat)] {
		s.disputeProbes[worker.ID] = disputeProbe{startedAt: now, isPending: true}
		probe(worker)
	}
}

// finishDisputeProbe reports whether a probe of startDisputeProbes was pending for the worker.
func (s *Selector) finishDisputeProbe(id uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.disputeProbes[id]
	if entry.isPending {
		s.disputeProbes[id] = disputeProbe{startedAt: entry.startedAt}
	}
	return entry.isPending
}
