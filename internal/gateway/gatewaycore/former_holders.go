package gatewaycore

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// formerHolders holds the replicas that an earlier epoch listed, and the first snapshot of a recovery did not.
// A recovery knows only the workers that reach it, and the others may still serve gateways. It is immutable.
type formerHolders struct {
	// Each worker is dead, so that reads try it last. It has no ID, because the new epoch may give that to another.
	byVersion map[versionIdentity][]*snapshot.Worker
	expiresAt time.Duration
}

type versionIdentity struct {
	id     uint64
	sha256 [sha256.Size]byte
}

func identifyVersion(chunk *snapshot.Chunk) versionIdentity {
	return versionIdentity{chunk.Version, chunk.SHA256}
}

// listWorkers accepts a nil receiver.
func (f *formerHolders) listWorkers(chunk *snapshot.Chunk) []*snapshot.Worker {
	if f == nil {
		return nil
	}
	return f.byVersion[identifyVersion(chunk)]
}

// recordFormerHolders takes the last snapshot of one epoch, and the first of a later one.
func (s *Selector) recordFormerHolders(previous, next *snapshot.Snapshot, now time.Duration) {
	workers := map[uint32]*snapshot.Worker{}
	for worker := range previous.Workers() {
		detached := *worker
		detached.ID, detached.Liveness = 0, pb.Liveness_LIVENESS_DEAD
		workers[worker.ID] = &detached
	}
	earlier, byVersion := s.formerHolders.Load(), map[versionIdentity][]*snapshot.Worker{}
	var holders []*snapshot.Worker
	for chunk := range previous.Versions() {
		recovered := next.Version(chunk.Version)
		if recovered == nil {
			continue
		}
		holders = append(holders[:0], earlier.listWorkers(chunk)...)
		for _, id := range chunk.Replicas {
			holders = append(removeWorkerByName(holders, workers[id].Name), workers[id])
		}
		for _, id := range recovered.Replicas {
			holders = removeWorkerByName(holders, next.Worker(id).Name)
		}
		if len(holders) > 0 {
			byVersion[identifyVersion(chunk)] = slices.Clone(holders)
		}
	}
	s.formerHolders.Store(&formerHolders{byVersion, now + next.Settings().Retention()})
}

func removeWorkerByName(workers []*snapshot.Worker, name string) []*snapshot.Worker {
	return slices.DeleteFunc(workers, func(worker *snapshot.Worker) bool { return worker.Name == name })
}

func (s *Selector) expireFormerHolders(now time.Duration) {
	if former := s.formerHolders.Load(); former != nil && now > former.expiresAt {
		s.formerHolders.Store(nil)
	}
}
