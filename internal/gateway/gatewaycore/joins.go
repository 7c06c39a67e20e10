package gatewaycore

import (
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// joinTable holds the newest pb.JoinList, and which of its whole copies it calls complete or have passed a test read.
type joinTable struct {
	mutex sync.Mutex
	// joiners is keyed by version.
	joiners map[uint64][]joiner
}

type joiner struct {
	id         uint32
	isComplete bool
}

func (t *joinTable) replaceList(list *pb.JoinList) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	joiners := map[uint64][]joiner{}
	for _, join := range list.GetJoins() {
		for _, id := range join.GetHolders() {
			joiners[join.GetVersion()] = append(joiners[join.GetVersion()], joiner{id, true})
		}
		for _, id := range join.GetWorkers() {
			if slices.Contains(join.GetHolders(), id) {
				continue
			}
			isComplete := slices.Contains(t.joiners[join.GetVersion()], joiner{id, true})
			joiners[join.GetVersion()] = append(joiners[join.GetVersion()], joiner{id, isComplete})
		}
	}
	t.joiners = joiners
}

// ListJoiners returns the workers whose whole copy of a version in parts is known to be complete, and those that are building one.
func (s *Selector) ListJoiners(version uint64) (complete, incomplete []*snapshot.Worker) {
	newest := s.Snapshot()
	s.joins.mutex.Lock()
	defer s.joins.mutex.Unlock()
	for _, entry := range s.joins.joiners[version] {
		switch worker := newest.Worker(entry.id); {
		case worker == nil || newest.IsRevoked(worker.Name):
		case entry.isComplete:
			complete = append(complete, worker)
		default:
			incomplete = append(incomplete, worker)
		}
	}
	return complete, incomplete
}

// RecordJoinedCopy makes the worker a replica of the version, for as long as the schedulers name it.
func (s *Selector) RecordJoinedCopy(version uint64, workerID uint32) {
	s.joins.mutex.Lock()
	defer s.joins.mutex.Unlock()
	if index := slices.Index(s.joins.joiners[version], joiner{id: workerID}); index >= 0 {
		s.joins.joiners[version][index].isComplete = true
	}
}
