package core

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxProbeBackoff limits how often repeated ejections double the time to the
	// next probe. It bounds the reads lost to a worker that passes probes but fails reads.
	maxProbeBackoff = 4
	// sweepRounds is the number of probe rounds between sweeps of one health shard.
	sweepRounds = 64
)

// ejection is a worker that reads try last, until a probe or a read succeeds.
type ejection struct {
	id uint32
	// unreachable is true if the last connection attempt or probe failed.
	unreachable bool
	probeAt     time.Duration
}

// ejectionList is locked before a health shard.
type ejectionList struct {
	mutex sync.Mutex
	// entries are sorted by ID. They are exactly the workers whose health has ejected set.
	entries    []ejection
	roundCount int
}

func (l *ejectionList) findEntry(id uint32) (int, bool) {
	return slices.BinarySearchFunc(l.entries, id, func(entry ejection, id uint32) int { return cmp.Compare(entry.id, id) })
}

// EjectedCount returns the number of ejected workers.
func (s *Selector) EjectedCount() int {
	s.ejections.mutex.Lock()
	defer s.ejections.mutex.Unlock()
	return len(s.ejections.entries)
}

func (s *Selector) ejectWorker(id uint32, unreachable bool, now time.Duration) {
	list := &s.ejections
	list.mutex.Lock()
	defer list.mutex.Unlock()
	index, found := list.findEntry(id)
	if found {
		list.entries[index].unreachable = list.entries[index].unreachable || unreachable
		return
	}
	entry := ejection{id: id, unreachable: unreachable, probeAt: now}
	s.updateHealth(id, func(health workerHealth) workerHealth {
		if !unreachable {
			entry.probeAt += s.getHeartbeatInterval() << health.ejectionCount
		}
		health.ejected, health.ejectionCount = true, min(health.ejectionCount+1, maxProbeBackoff)
		return health
	})
	list.entries = slices.Insert(list.entries, index, entry)
}

func (s *Selector) readmitWorker(id uint32) {
	list := &s.ejections
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if index, found := list.findEntry(id); found {
		list.entries = slices.Delete(list.entries, index, index+1)
		s.clearEjection(id)
	}
}

func (s *Selector) clearEjection(id uint32) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.ejected, health.latency = false, 0
		return health
	})
}

// ProbeFinished records the result of Output.Probe.
func (s *Selector) ProbeFinished(id uint32, reachable bool) {
	if reachable {
		s.readmitWorker(id)
		return
	}
	list := &s.ejections
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if index, found := list.findEntry(id); found {
		list.entries[index].unreachable = true
	}
}

// startProbes probes the ejected workers that are due, and returns the unreachable ones.
func (s *Selector) startProbes(probe func(*snapshot.Worker), now time.Duration) (unreachable []uint32) {
	newest, list := s.newest.Load(), &s.ejections
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if list.roundCount++; list.roundCount%sweepRounds == 0 {
		s.forgetRemovedWorkers(list.roundCount / sweepRounds % shardCount)
	}
	remaining := list.entries[:0]
	for _, entry := range list.entries {
		if now >= entry.probeAt {
			worker := newest.Worker(entry.id)
			if worker == nil || newest.IsRevoked(worker.Name) {
				s.clearEjection(entry.id)
				continue
			}
			interval := newest.Settings().HeartbeatInterval
			if worker.Liveness == pb.Liveness_LIVENESS_DEAD {
				interval <<= maxProbeBackoff
			}
			entry.probeAt = now + interval
			probe(worker)
		}
		if entry.unreachable {
			unreachable = append(unreachable, entry.id)
		}
		remaining = append(remaining, entry)
	}
	list.entries = remaining
	return unreachable
}
