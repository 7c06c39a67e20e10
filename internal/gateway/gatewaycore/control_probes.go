package gatewaycore

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// controlWorkerCount is the size of the sample on which a gateway tests its own network before it reports a worker as unreachable.
const controlWorkerCount = 9

// refreshControlWorkers replaces only the workers that the leader has lost too. Redrawing those
// that fail probes would converge on the few that a faulty gateway still reaches.
func (s *Selector) refreshControlWorkers(newest *snapshot.Snapshot, random *rand.Rand) {
	isLive := func(worker *snapshot.Worker) bool {
		return worker != nil && worker.Liveness == pb.Liveness_LIVENESS_ALIVE && !newest.IsRevoked(worker.Name)
	}
	s.controlWorkers = slices.DeleteFunc(s.controlWorkers, func(id uint32) bool { return !isLive(newest.Worker(id)) })
	missingCount := controlWorkerCount - len(s.controlWorkers)
	if missingCount == 0 {
		return
	}
	var others []uint32
	for worker := range newest.Workers() {
		if isLive(worker) && !slices.Contains(s.controlWorkers, worker.ID) {
			others = append(others, worker.ID)
		}
	}
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	s.controlWorkers = append(s.controlWorkers, others[:min(missingCount, len(others))]...)
}

// startControlProbes omits the workers that have just answered, and the unreachable ones, which have their own probes.
func (s *Selector) startControlProbes(newest *snapshot.Snapshot, probe func(*snapshot.Worker), now time.Duration) {
	if now < s.controlProbeAt {
		return
	}
	minInterval := newest.Settings().HeartbeatInterval / 2
	s.controlProbeAt = now + minInterval
	for _, id := range s.controlWorkers {
		index, isEjected := s.findEjection(id)
		isUnreachable := isEjected && s.ejections[index].unreachable
		if !isUnreachable && !s.wasReachedSince(id, now-minInterval) {
			probe(newest.Worker(id))
		}
	}
}

// reachesControlWorkers reports whether at least half of the other control workers have answered
// recently, and since accused became unreachable. Otherwise the fault is likelier the gateway's.
func (s *Selector) reachesControlWorkers(accused *ejection, now time.Duration) bool {
	since := max(accused.unreachableAt, now-s.Snapshot().Settings().SilenceTimeout())
	var otherCount, reachedCount int
	for _, id := range s.controlWorkers {
		if id == accused.id {
			continue
		}
		otherCount++
		if s.wasReachedSince(id, since) {
			reachedCount++
		}
	}
	return reachedCount > 0 && 2*reachedCount >= otherCount
}

// listProbeRequests returns the unreachable workers and failed control workers that the sorted
// reportedIDs omit. Only the schedulers' probes can tell their fault from the gateway's.
func (s *Selector) listProbeRequests(reportedIDs []uint32, now time.Duration) (workerIDs []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.ejections {
		if entry.unreachable {
			workerIDs = append(workerIDs, entry.id)
		}
	}
	if len(workerIDs) == 0 {
		// The control workers are not being probed, so their results are outdated.
		return nil
	}
	for _, id := range s.controlWorkers {
		if s.workers[id].hasFailedProbe && !s.wasReachedSince(id, now-s.getHeartbeatInterval()) && !slices.Contains(workerIDs, id) {
			workerIDs = append(workerIDs, id)
		}
	}
	return slices.DeleteFunc(workerIDs, func(id uint32) bool {
		_, isReported := slices.BinarySearch(reportedIDs, id)
		return isReported
	})
}

func (s *Selector) wasReachedSince(id uint32, since time.Duration) bool {
	health := s.workers[id]
	return health.wasReached && health.reachedAt >= since
}

func (s *Selector) recordReached(id uint32, now time.Duration) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.wasReached, health.reachedAt = true, now
		return health
	})
}
