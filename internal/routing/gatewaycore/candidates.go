package gatewaycore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// unconnectedWeight outweighs load and latency, because the latency of a newly
// connected replica includes its handshake.
const unconnectedWeight = 1e-9

// preferredWeight outweighs every other weight.
const preferredWeight = 1e30

type candidateState uint8

const (
	// candidateReady has not been tried in the current round.
	candidateReady candidateState = iota
	// candidatePending has an attempt without an answer.
	candidatePending
	// candidateFailed may succeed in a later round.
	candidateFailed
	// candidateExcluded cannot serve the version, until expireExclusion.
	candidateExcluded
)

// candidate is a worker that may hold the version of a Read.
type candidate struct {
	worker    *snapshot.Worker
	startedAt time.Duration
	attempt   int
	// tier is that of the last choice.
	tier tier
	// throughput is the latest sample of this read, in bytes per second, or zero.
	throughput float64
	// stalledTime is the duration of its transfers since the last one that made progress.
	stalledTime time.Duration
	// computeTime is the duration of its longest engine attempt that failed before an answer.
	computeTime time.Duration
	state       candidateState
	// failure is the outcome of the last failed attempt.
	failure Outcome
	// wasBusy means that the failure ended a transfer while the worker was completing others.
	wasBusy bool
	// wasReinstated means that reinstateFailedEngines has given it its last attempt.
	wasReinstated bool
	// isUnlisted means that the newest snapshot does not list the worker for the version.
	isUnlisted bool
	// isDetour describes the last attempt.
	isDetour bool
}

// expireExclusion returns the candidate to the next round, unless it has sent an invalid proof.
func (c *candidate) expireExclusion() {
	if c.state == candidateExcluded && c.failure != InvalidProof {
		c.state = candidateFailed
	}
}

// expireExclusions follows progress, which bounds the repeated attempts. A read can outlast
// a worker's restart, or the repair of its copy.
func (r *Read) expireExclusions() {
	for index := range r.candidates {
		r.candidates[index].expireExclusion()
	}
}

// refreshCandidates adds the version's replicas in the pinned and the newest
// snapshot. Both are valid because a version is immutable. Workers are matched
// by name, since a restore reassigns their IDs.
func (r *Read) refreshCandidates() {
	newest := r.selector.newest.Load()
	if len(r.request.Chunk.Replicas) == 0 {
		// These come without a new snapshot.
		joined, _ := r.selector.ListJoiners(r.request.Chunk.Version)
		for _, worker := range joined {
			r.addCandidate(worker)
		}
	}
	if newest == r.refreshedFrom {
		return
	}
	if r.refreshedFrom == nil {
		r.addCandidates(r.request.Snapshot, r.request.Chunk)
		if r.request.AsOf != 0 {
			for _, worker := range r.selector.retiredReplicas.listWorkers(r.request.Chunk.Version, r.request.AsOf, r.request.Snapshot) {
				r.addCandidate(worker)
			}
		}
	}
	r.refreshedFrom = newest
	if newest != r.request.Snapshot {
		if chunk := newest.Version(r.request.Chunk.Version); chunk != nil {
			r.addCandidates(newest, chunk)
			r.updateListings(chunk)
		}
		for index := range r.candidates {
			entry := &r.candidates[index]
			if worker := newest.Worker(entry.worker.ID); worker != nil && worker.Name == entry.worker.Name {
				entry.worker = worker
			}
		}
	}
	for _, worker := range r.selector.formerHolders.Load().listWorkers(r.request.Chunk) {
		r.addCandidate(worker)
	}
	for index := range r.candidates {
		if entry := &r.candidates[index]; entry.state != candidatePending && newest.IsRevoked(entry.worker.Name) {
			entry.state = candidateExcluded
		}
	}
}

// updateListings ends the exclusion of each worker that chunk lists again.
func (r *Read) updateListings(chunk *snapshot.Chunk) {
	for index := range r.candidates {
		entry := &r.candidates[index]
		isListed := slices.Contains(chunk.Replicas, entry.worker.ID)
		if isListed && entry.isUnlisted {
			entry.expireExclusion()
		}
		entry.isUnlisted = !isListed
	}
}

// isReplaced reports whether a snapshot after the pinned one no longer shows the version.
func (r *Read) isReplaced() bool {
	if r.refreshedFrom.Number() <= r.request.Snapshot.Number() {
		return false
	}
	chunk := r.refreshedFrom.Version(r.request.Chunk.Version)
	return chunk == nil || chunk.ReplacedAt != 0
}

func (r *Read) addCandidates(source *snapshot.Snapshot, chunk *snapshot.Chunk) {
	for _, id := range chunk.Replicas {
		worker := source.Worker(id)
		if entry := r.addCandidate(worker); entry != nil && entry.state != candidatePending {
			entry.worker = worker
		}
	}
}

// addCandidate adds the worker if it may serve the read. If a candidate has its name, it returns that one instead.
func (r *Read) addCandidate(worker *snapshot.Worker) (existing *candidate) {
	if r.request.Operator != "" && worker.Operator != r.request.Operator || r.request.IsEligible != nil && !r.request.IsEligible(worker) {
		return nil
	}
	if index := slices.IndexFunc(r.candidates, func(entry candidate) bool { return entry.worker.Name == worker.Name }); index >= 0 {
		return &r.candidates[index]
	}
	r.candidates = append(r.candidates, candidate{worker: worker})
	return nil
}

// chooseCandidate draws a ready candidate of the lowest tier by weight, or returns nil.
func (r *Read) chooseCandidate(now time.Duration) (chosen *candidate, chosenTier tier) {
	r.refreshCandidates()
	var totalWeight float64
	for index := range r.candidates {
		entry := &r.candidates[index]
		if entry.state != candidateReady {
			continue
		}
		entryTier, weight := r.selector.rateWorker(entry.worker, now)
		if r.request.Size >= minLargeSize {
			weight = r.selector.weighFinishTime(entry.worker.ID, r.request.Size, now)
		}
		if entry.tier = entryTier; r.request.IsConnected != nil && !r.request.IsConnected(entry.worker) {
			weight *= unconnectedWeight
		}
		if r.attemptCount == 0 && entry.worker.ID == r.request.PreferredWorkerID && entry.worker.ID != 0 {
			weight = preferredWeight
		}
		if chosen == nil || entryTier < chosenTier {
			chosen, chosenTier, totalWeight = entry, entryTier, weight
		} else if entryTier == chosenTier {
			totalWeight += weight
			if r.drawFraction()*totalWeight < weight {
				chosen = entry
			}
		}
	}
	return chosen, chosenTier
}

// RankReplicas returns the replicas in the order in which a read would try them.
func (s *Selector) RankReplicas(request ReadRequest, now time.Duration) (workers []*snapshot.Worker) {
	r := s.newRead(request, nil)
	r.refreshCandidates()
	r.addAbsentHolders(now)
	for {
		next, _ := r.chooseCandidate(now)
		if next == nil {
			return workers
		}
		workers, next.state = append(workers, next.worker), candidateExcluded
	}
}

// drawFraction returns a uniform number in [0, 1).
func (r *Read) drawFraction() float64 { return float64(r.random.Uint64()>>11) / (1 << 53) }

func (r *Read) hasCandidate(state candidateState) bool {
	return slices.ContainsFunc(r.candidates, func(entry candidate) bool { return entry.state == state })
}

func (r *Read) resetFailedCandidates() {
	for index := range r.candidates {
		if entry := &r.candidates[index]; entry.state == candidateFailed {
			entry.state = candidateReady
		}
	}
	// Exclude again any worker that was revoked while its attempt was pending.
	r.refreshedFrom = nil
}
