package gatewaycore

import (
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxRetiredReplicas limits the memory of retiredReplicas to about 40 MB. The oldest are dropped first.
const maxRetiredReplicas = 1 << 18

// retiredReplicas remembers for a retention the replicas that a snapshot has stopped listing. Their
// workers keep them as long, for the readers of earlier snapshots. It is safe for concurrent use.
type retiredReplicas struct {
	mutex     sync.Mutex
	byVersion map[uint64][]retiredReplica
	// versions has the version of each entry of byVersion, the oldest first.
	versions []uint64
}

type retiredReplica struct {
	// worker is the entry of the last snapshot that has listed it, or of a later one.
	worker *snapshot.Worker
	// retiredIn is the number of the first snapshot without it.
	retiredIn uint64
	expiresAt time.Duration
}

// recordDelta takes a delta, or a page of a full snapshot, that follows previous.
func (r *retiredReplicas) recordDelta(previous *snapshot.Snapshot, delta *pb.SnapshotDelta, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for version, replicas := range snapshot.IterateReplicaLists(delta) {
		former := previous.Version(version)
		if former == nil {
			continue
		}
		for _, id := range former.Replicas {
			if !slices.Contains(replicas, id) {
				r.addReplica(former.Version, retiredReplica{previous.Worker(id), delta.GetNumber(), now + previous.Settings().Retention()})
			}
		}
	}
	r.dropOldest(now)
}

// recordList takes a list that describes current. Its entries may repeat those of deltas.
func (r *retiredReplicas) recordList(current *snapshot.Snapshot, list *pb.RetiredReplicaList, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, replica := range list.GetReplicas() {
		if worker := current.Worker(replica.GetWorker()); worker != nil {
			r.addReplica(replica.GetVersion(), retiredReplica{worker, replica.GetRetiredIn(), now + current.Settings().Retention()})
		}
	}
	r.dropOldest(now)
}

func (r *retiredReplicas) addReplica(version uint64, retired retiredReplica) {
	if r.byVersion == nil {
		r.byVersion = map[uint64][]retiredReplica{}
	}
	r.byVersion[version], r.versions = append(r.byVersion[version], retired), append(r.versions, version)
}

func (r *retiredReplicas) dropOldest(now time.Duration) {
	for len(r.versions) > maxRetiredReplicas || len(r.versions) > 0 && now > r.byVersion[r.versions[0]][0].expiresAt {
		version := r.versions[0]
		if r.versions, r.byVersion[version] = r.versions[1:], r.byVersion[version][1:]; len(r.byVersion[version]) == 0 {
			delete(r.byVersion, version)
		}
	}
}

// listWorkers returns the holders of the version that were retired after the snapshot asOf, and that pinned still knows.
func (r *retiredReplicas) listWorkers(version, asOf uint64, pinned *snapshot.Snapshot) (workers []*snapshot.Worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retired := range r.byVersion[version] {
		if worker := pinned.Worker(retired.worker.ID); retired.retiredIn > asOf && worker != nil && worker.Name == retired.worker.Name {
			workers = append(workers, worker)
		}
	}
	return workers
}
