package gatewaycore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxProbeBackoff limits how often repeated ejections double the time to the
	// next probe. It bounds the reads lost to a worker that passes probes but fails reads.
	maxProbeBackoff = 4
	// sweepRounds is the number of probe rounds between two sweeps of the health records.
	sweepRounds = 1024
)

// ejection is a worker that reads try last, until it has no fault and a probe or a read succeeds.
type ejection struct {
	id uint32
	// unreachable is true if the last connection attempt or probe failed.
	unreachable bool
	probeAt     time.Duration
	// fault is nil, or is reported until faultExpiresAt.
	fault          *pb.WorkerFault
	faultExpiresAt time.Duration
}

func (s *Selector) findEjection(id uint32) (int, bool) {
	return slices.BinarySearchFunc(s.ejections, id, func(entry ejection, id uint32) int { return cmp.Compare(entry.id, id) })
}

// EjectedCount returns the number of ejected workers.
func (s *Selector) EjectedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.ejections)
}

// ejectWorker returns the worker's ejection, which it adds if necessary. It requires the mutex.
func (s *Selector) ejectWorker(id uint32, now time.Duration) *ejection {
	index, found := s.findEjection(id)
	if !found {
		health := s.workers[id]
		s.ejections = slices.Insert(s.ejections, index, ejection{id: id, probeAt: now + s.getHeartbeatInterval()<<health.ejectionCount})
		health.ejected, health.ejectionCount = true, min(health.ejectionCount+1, maxProbeBackoff)
		s.workers[id] = health
	}
	return &s.ejections[index]
}

// recordUnreachable also discards the worker's refusals: the reads that a crash breaks are no fault.
func (s *Selector) recordUnreachable(id uint32, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	health := s.workers[id]
	health.refusals = refusalScore{}
	s.workers[id] = health
	entry := s.ejectWorker(id, now)
	if !entry.unreachable {
		entry.unreachable, entry.probeAt = true, now
	}
}

// RecordDialTimeout takes the timeout of a read's dial. The read itself waits for another dial, or has ended.
func (s *Selector) RecordDialTimeout(id uint32, now time.Duration) { s.recordUnreachable(id, now) }

// ProbeFinished records the result of Output.Probe.
func (s *Selector) ProbeFinished(id uint32, reachable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := s.findEjection(id)
	if !found {
		return
	}
	s.ejections[index].unreachable = !reachable
	if reachable && s.ejections[index].fault == nil {
		s.ejections = slices.Delete(s.ejections, index, index+1)
		health := s.workers[id]
		health.ejected, health.latency = false, 0
		s.workers[id] = health
	}
}

// forgetEjections discards all observations of the ejected workers that isSelected accepts, except those
// of their engines. It requires the mutex.
func (s *Selector) forgetEjections(isSelected func(ejection) bool) {
	s.ejections = slices.DeleteFunc(s.ejections, func(entry ejection) bool {
		if !isSelected(entry) {
			return false
		}
		health := s.workers[entry.id]
		s.workers[entry.id] = workerHealth{pendingCount: health.pendingCount, engineOvertakenUntil: health.engineOvertakenUntil}
		return true
	})
}

// forgetRecoveredWorkers ensures that a report which follows the end of a worker's
// death or quarantine holds no evidence from before it.
func (s *Selector) forgetRecoveredWorkers(previous, newest *snapshot.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.forgetEjections(func(entry ejection) bool {
		before, after := previous.Worker(entry.id), newest.Worker(entry.id)
		if before == nil || after == nil {
			return true
		}
		hasReturned := before.Liveness == pb.Liveness_LIVENESS_DEAD && after.Liveness != pb.Liveness_LIVENESS_DEAD
		isReleased := before.Quarantined && !after.Quarantined
		// A restore reassigns the IDs.
		return hasReturned || isReleased || before.Name != after.Name
	})
}

// startProbes probes the ejected workers that are due, and returns the unreachable and the faulty ones.
func (s *Selector) startProbes(probe func(*snapshot.Worker), now time.Duration) (unreachable []uint32, faults []*pb.WorkerFault) {
	newest := s.newest.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.forgetRemovedWorkers(newest, now)
	for index := range s.ejections {
		entry := &s.ejections[index]
		if now >= entry.faultExpiresAt {
			entry.fault = nil
		}
		if now >= entry.probeAt {
			worker, interval := newest.Worker(entry.id), newest.Settings().HeartbeatInterval
			if worker.Liveness == pb.Liveness_LIVENESS_DEAD {
				interval <<= maxProbeBackoff
			}
			entry.probeAt = now + interval
			probe(worker)
		}
		if entry.unreachable {
			unreachable = append(unreachable, entry.id)
		}
		if entry.fault != nil {
			faults = append(faults, entry.fault)
		}
	}
	return unreachable, faults
}

// forgetRemovedWorkers leaves no probe due for a worker that newest lacks or revokes.
func (s *Selector) forgetRemovedWorkers(newest *snapshot.Snapshot, now time.Duration) {
	s.forgetEjections(func(entry ejection) bool {
		if now < entry.probeAt {
			return false
		}
		worker := newest.Worker(entry.id)
		return worker == nil || newest.IsRevoked(worker.Name)
	})
	s.probeRoundCount++
	if s.probeRoundCount%sweepRounds == 0 {
		maps.DeleteFunc(s.workers, func(id uint32, health workerHealth) bool {
			return health.pendingCount == 0 && !health.ejected && newest.Worker(id) == nil
		})
	}
}
