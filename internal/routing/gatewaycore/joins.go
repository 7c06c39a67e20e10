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
	id uint32
	// holderName is empty until the copy is complete. A recovery may give id to a worker of another name.
	holderName string
}

func (t *joinTable) replaceList(current *snapshot.Snapshot, list *pb.JoinList) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	joiners := map[uint64][]joiner{}
	for _, join := range list.GetJoins() {
		for _, id := range join.GetHolders() {
			entry := joiner{id: id}
			if worker := current.Worker(id); worker != nil {
				entry.holderName = worker.Name
			}
			joiners[join.GetVersion()] = append(joiners[join.GetVersion()], entry)
		}
		for _, id := range join.GetWorkers() {
			if slices.Contains(join.GetHolders(), id) {
				continue
			}
			entry := joiner{id: id}
			if previous := t.findJoiner(join.GetVersion(), id); previous != nil {
				entry = *previous
			}
			joiners[join.GetVersion()] = append(joiners[join.GetVersion()], entry)
		}
	}
	t.joiners = joiners
}

// findJoiner needs the mutex, and returns nil if the list lacks the worker.
func (t *joinTable) findJoiner(version uint64, id uint32) *joiner {
	if index := slices.IndexFunc(t.joiners[version], func(entry joiner) bool { return entry.id == id }); index >= 0 {
		return &t.joiners[version][index]
	}
	return nil
}

// ListJoiners returns the workers whose whole copy of a version in parts is known to be complete, and those that are building one.
func (s *Selector) ListJoiners(version uint64) (complete, incomplete []*snapshot.Worker) {
	newest := s.Snapshot()
	s.joins.mutex.Lock()
	defer s.joins.mutex.Unlock()
	for _, entry := range s.joins.joiners[version] {
		switch worker := newest.Worker(entry.id); {
		case worker == nil || newest.IsRevoked(worker.Name):
		case entry.holderName == worker.Name:
			complete = append(complete, worker)
		default:
			incomplete = append(incomplete, worker)
		}
	}
	return complete, incomplete
}

// RecordJoinedCopy makes the worker a replica of the version, for as long as the schedulers name it.
func (s *Selector) RecordJoinedCopy(version uint64, worker *snapshot.Worker) {
	s.joins.mutex.Lock()
	defer s.joins.mutex.Unlock()
	if entry := s.joins.findJoiner(version, worker.ID); entry != nil {
		entry.holderName = worker.Name
	}
}
