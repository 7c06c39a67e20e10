package gatewaycore

import (
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxRedundantVersions is the number of versions at their floor that are kept of each inventory, in case their listed holders lie.
const maxRedundantVersions = 32_768

// absentWorkers holds the workers whose inventories a recovery lacks. The gateway requests each
// inventory once, so that it finds their copies even if it has never had a snapshot of the earlier epoch.
type absentWorkers struct {
	mutex   sync.Mutex
	entries []*absentWorker
	// checkAt is when requests are next due. expiresAt is zero before the first recovery.
	checkAt, expiresAt time.Duration
}

type absentWorker struct {
	// worker is dead and has no ID, like those of formerHolders.
	worker *snapshot.Worker
	// versions is sorted.
	versions                  []uint64
	isRequested, hasInventory bool
	failureCount              int
	retryAt                   time.Duration
}

// setContacts keeps the inventory of each worker whose contact is unchanged.
func (a *absentWorkers) setContacts(contacts []*pb.WorkerContact) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	known := map[snapshot.Worker]*absentWorker{}
	for _, entry := range a.entries {
		known[*entry.worker] = entry
	}
	a.entries, a.checkAt = nil, 0
	for _, contact := range contacts {
		worker := snapshot.Worker{Name: contact.GetName(), Address: contact.GetAddress(), Operator: contact.GetOperator(), Liveness: pb.Liveness_LIVENESS_DEAD}
		if known[worker] == nil {
			known[worker] = &absentWorker{worker: &worker}
		}
		a.entries = append(a.entries, known[worker])
	}
}

// beginEpoch follows the first snapshot after a recovery.
func (a *absentWorkers) beginEpoch(expiresAt time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.checkAt, a.expiresAt = 0, expiresAt
	// The inventories were filtered by a snapshot of another epoch.
	for _, entry := range a.entries {
		entry.hasInventory = false
	}
}

// TakeInventoryRequests returns the workers whose inventories the driver must request. It calls this after each
// event of the Core, before it publishes the View, and answers each request with FinishInventoryRequest.
func (s *Selector) TakeInventoryRequests(now time.Duration) (workers []*snapshot.Worker) {
	a, newest := &s.absentWorkers, s.Snapshot()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.entries) == 0 || a.expiresAt == 0 || now < a.checkAt || now > a.expiresAt {
		return nil
	}
	a.checkAt = now + newest.Settings().HeartbeatInterval
	isAlive := map[string]bool{}
	for worker := range newest.Workers() {
		isAlive[worker.Name] = worker.Liveness == pb.Liveness_LIVENESS_ALIVE
	}
	for _, entry := range a.entries {
		if name := entry.worker.Name; !entry.isRequested && !entry.hasInventory && now >= entry.retryAt && !isAlive[name] && !newest.IsRevoked(name) {
			workers, entry.isRequested = append(workers, entry.worker), true
		}
	}
	return workers
}

// FinishInventoryRequest takes ownership of versions. It keeps only those of the snapshot, and a limited
// number at their floor, which bounds the memory that a false inventory can take.
func (s *Selector) FinishInventoryRequest(worker *snapshot.Worker, versions []uint64, err error, now time.Duration) {
	a, newest := &s.absentWorkers, s.Snapshot()
	redundantCount := 0
	versions = slices.DeleteFunc(versions, func(version uint64) bool {
		chunk := newest.Version(version)
		if chunk == nil || !hasOperatorFloor(newest, chunk) {
			return chunk == nil
		}
		redundantCount++
		return redundantCount > maxRedundantVersions
	})
	slices.Sort(versions)
	versions = slices.Clone(slices.Compact(versions))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.IndexFunc(a.entries, func(entry *absentWorker) bool { return entry.worker == worker })
	if index < 0 {
		return
	}
	entry := a.entries[index]
	entry.versions, entry.isRequested, entry.hasInventory = versions, false, err == nil
	if err != nil {
		entry.retryAt = now + s.getHeartbeatInterval()<<min(entry.failureCount, maxProbeBackoff)
		entry.failureCount++
	}
}

// hasOperatorFloor reports whether the chunk's listed workers that are not quarantined have as many operators as its floor.
func hasOperatorFloor(newest *snapshot.Snapshot, chunk *snapshot.Chunk) bool {
	var operators []string
	for _, id := range chunk.Replicas {
		if worker := newest.Worker(id); !worker.Quarantined && !slices.Contains(operators, worker.Operator) {
			operators = append(operators, worker.Operator)
		}
	}
	dataset := newest.Dataset(chunk.Dataset())
	return dataset != nil && len(operators) >= int(dataset.Replicas)
}

// listHolders also reports whether a first request is pending, after which there may be more.
func (a *absentWorkers) listHolders(version uint64, now time.Duration) (holders []*snapshot.Worker, isIncomplete bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now > a.expiresAt {
		return nil, false
	}
	for _, entry := range a.entries {
		if _, isHeld := slices.BinarySearch(entry.versions, version); isHeld {
			holders = append(holders, entry.worker)
		}
		isIncomplete = isIncomplete || entry.isRequested && entry.failureCount == 0
	}
	return holders, isIncomplete
}

// addAbsentHolders follows the last listed candidate. It reports whether the read should wait for an inventory.
func (r *Read) addAbsentHolders(now time.Duration) (awaitsInventory bool) {
	holders, isIncomplete := r.selector.absentWorkers.listHolders(r.request.Chunk.Version, now)
	for _, worker := range holders {
		if !r.selector.Snapshot().IsRevoked(worker.Name) {
			r.addCandidate(worker)
		}
	}
	return isIncomplete
}
