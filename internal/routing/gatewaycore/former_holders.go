package gatewaycore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxFormerEpochs limits the snapshots of earlier epochs that a gateway keeps in memory.
const maxFormerEpochs = 3

// formerHolders finds the replicas that an earlier epoch listed, and the first snapshot of a recovery did not.
// A recovery knows only the workers that reach it, and the others may still serve gateways. It is immutable.
type formerHolders struct {
	recoveries []recovery
	expiresAt  time.Duration
}

// recovery has the last snapshot of one epoch, and the first of a later one.
type recovery struct {
	previous, next *snapshot.Snapshot
	// Each worker of previous is dead here, so that reads try it last. It has no ID, because the new epoch may give that to another.
	workers map[uint32]*snapshot.Worker
}

// listWorkers accepts a nil receiver.
func (f *formerHolders) listWorkers(chunk *snapshot.Chunk) (holders []*snapshot.Worker) {
	if f == nil {
		return nil
	}
	for _, r := range f.recoveries {
		former, recovered := r.previous.Version(chunk.Version), r.next.Version(chunk.Version)
		if former == nil || recovered == nil || former.SHA256 != chunk.SHA256 {
			continue
		}
		for _, id := range former.Replicas {
			holders = append(removeWorkerByName(holders, r.workers[id].Name), r.workers[id])
		}
		for _, id := range recovered.Replicas {
			holders = removeWorkerByName(holders, r.next.Worker(id).Name)
		}
	}
	return holders
}

func (s *Selector) recordFormerHolders(previous, next *snapshot.Snapshot, now time.Duration) {
	recoveries := []recovery{{previous, next, map[uint32]*snapshot.Worker{}}}
	for worker := range previous.Workers() {
		detached := *worker
		detached.ID, detached.Liveness = 0, pb.Liveness_LIVENESS_DEAD
		recoveries[0].workers[worker.ID] = &detached
	}
	if earlier := s.formerHolders.Load(); earlier != nil {
		// The oldest stay, because a worker that missed the first recovery is in no later snapshot.
		recoveries = slices.Concat(earlier.recoveries[:min(len(earlier.recoveries), maxFormerEpochs-1)], recoveries)
	}
	s.formerHolders.Store(&formerHolders{recoveries, now + next.Settings().Retention()})
}

func removeWorkerByName(workers []*snapshot.Worker, name string) []*snapshot.Worker {
	return slices.DeleteFunc(workers, func(worker *snapshot.Worker) bool { return worker.Name == name })
}

func (s *Selector) expireFormerHolders(now time.Duration) {
	if former := s.formerHolders.Load(); former != nil && now > former.expiresAt {
		s.formerHolders.Store(nil)
	}
}
