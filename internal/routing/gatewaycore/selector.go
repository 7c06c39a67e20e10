package gatewaycore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// ejectionFailureCount is the number of consecutive failed or overtaken attempts that ejects a worker.
	ejectionFailureCount = 3
	// sampleLifetimeHeartbeats is the age at which a worker's latency is
	// forgotten, so that one that was slow regains its share of the reads.
	sampleLifetimeHeartbeats = 60

	// These divide the heartbeat interval. The comments give the results for its default.
	initialHedgeDivisor = 20 // 100 ms, until latencies have been measured
	remoteHedgeDivisor  = 20 // 100 ms, about a round trip between sites
	minBypassDivisor    = 4  // 500 ms without an answer counts as a hang
)

// tier orders replicas: a read tries a higher tier only after every lower one.
type tier uint8

const (
	tierHealthy tier = iota
	tierHealthyRemote
	// tierUnhealthy holds suspect, ejected and quarantined workers.
	tierUnhealthy
	tierUnhealthyRemote
	tierDead
)

// workerHealth is what one gateway has observed of one worker.
type workerHealth struct {
	// latency is a moving average of the time to first byte, last updated at sampledAt.
	latency, sampledAt time.Duration
	// throughput is a moving geometric mean of large transfers, in bytes per second, or zero.
	throughput          float64
	throughputSampledAt time.Duration
	// Until reachableUntil, a read that the worker has served outweighs the leader's
	// suspicion, which may only mean that its site is cut off from the schedulers.
	reachableUntil time.Duration
	// Until runningUntil, a probe that the worker has answered outweighs that suspicion for an engine's request.
	runningUntil time.Duration
	// A duplicate of an engine attempt that has started before engineOvertakenUntil needs no permit.
	engineOvertakenUntil time.Duration
	// shedsUntil belongs to Read.mustShedLoad.
	shedsUntil time.Duration
	refusals   refusalScore
	// pendingCount is the number of attempts without an answer yet.
	pendingCount int32
	failureCount uint8
	// ejectionCount is the number of ejections since the last complete answer.
	ejectionCount uint8
	ejected       bool
	// isDuplicatePermitTaken belongs to Read.tryDuplicate.
	isDuplicatePermitTaken bool
}

// Selector holds what all reads of a gateway share: the newest snapshot, each
// worker's health, the latency distribution and the retry budget. It is safe for
// concurrent use.
type Selector struct {
	site                string
	newest              atomic.Pointer[snapshot.Snapshot]
	formerHolders       atomic.Pointer[formerHolders]
	absentWorkers       absentWorkers
	retiredReplicas     retiredReplicas
	historyReads        historyReads
	joins               joinTable
	latencies           latencyHistogram
	throughput          throughputAverage
	budget              retryBudget
	capacityWaiterCount atomic.Int32

	mutex   sync.Mutex
	workers map[uint32]workerHealth
	// ejections are sorted by ID. They are exactly the workers whose health has ejected set.
	ejections       []ejection
	probeRoundCount int
	// These have at most one entry for each worker, and are emptied by each report.
	unansweredReads, outvotedReads []*pb.WorkerFault
	// unservedAt holds, by replaced version, when a read last had no replica left to try.
	unservedAt map[uint64]time.Duration
}

// NewSelector returns a selector without observations. site may be empty.
func NewSelector(newest *snapshot.Snapshot, site string) *Selector {
	s := &Selector{site: site, workers: map[uint32]workerHealth{}, unservedAt: map[uint64]time.Duration{}}
	s.newest.Store(newest)
	return s
}

// SetSnapshot sets the snapshot that gives settings, addresses, liveness,
// revocations and further replicas to all reads.
func (s *Selector) SetSnapshot(newest *snapshot.Snapshot) {
	s.forgetRecoveredWorkers(s.newest.Swap(newest), newest)
}

// Snapshot returns the snapshot of the last SetSnapshot.
func (s *Selector) Snapshot() *snapshot.Snapshot { return s.newest.Load() }

func (s *Selector) getHeartbeatInterval() time.Duration {
	return s.newest.Load().Settings().HeartbeatInterval
}

// HedgeDelay returns the time without an answer after which a read tries a second replica.
func (s *Selector) HedgeDelay() time.Duration {
	if delay := s.latencies.hedgeDelay.Load(); delay > 0 {
		return time.Duration(delay)
	}
	return s.getHeartbeatInterval() / initialHedgeDivisor
}

// IsRemote is false unless both sites are known. Latency alone then steers the reads.
func (s *Selector) IsRemote(worker *snapshot.Worker) bool {
	return s.site != "" && worker.Site != "" && worker.Site != s.site
}

// rateWorker returns the worker's tier, and its weight in a random choice within that tier.
func (s *Selector) rateWorker(worker *snapshot.Worker, now time.Duration) (tier, float64) {
	s.mutex.Lock()
	health := s.workers[worker.ID]
	s.mutex.Unlock()

	// Workers at or below the baseline count as equal: preferring the fastest
	// would send all reads of a hot chunk to one replica.
	cost, baseline := float64(health.pendingCount+1), time.Duration(s.latencies.baseline.Load())
	if baseline > 0 && health.latency > baseline && s.hasRecentSample(health, now) {
		cost *= float64(health.latency) / float64(baseline)
	}
	return s.getTier(worker, health, now), 1 / (cost * cost)
}

func (s *Selector) getTier(worker *snapshot.Worker, health workerHealth, now time.Duration) tier {
	isSuspect := worker.Liveness == pb.Liveness_LIVENESS_SUSPECT && now >= health.reachableUntil
	isUnhealthy, isRemote := isSuspect || health.ejected || worker.Quarantined, s.IsRemote(worker)
	switch {
	case worker.Liveness == pb.Liveness_LIVENESS_DEAD:
		return tierDead
	case isUnhealthy && isRemote:
		return tierUnhealthyRemote
	case isUnhealthy:
		return tierUnhealthy
	case isRemote:
		return tierHealthyRemote
	}
	return tierHealthy
}

// IsVersionBlocked reports whether each replica of the version is unhealthy or has a pending attempt,
// and has completed no answer for a heartbeat interval. It is false for a replaced version, whose queries can restart.
// A version in parts is blocked if each part is.
func (s *Selector) IsVersionBlocked(version uint64, now time.Duration) bool {
	newest := s.Snapshot()
	chunk := newest.Version(version)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasAnsweringReplica := func(held *snapshot.Chunk) bool {
		return slices.ContainsFunc(held.Replicas, func(id uint32) bool {
			health := s.workers[id]
			return now < health.reachableUntil || health.pendingCount == 0 && s.getTier(newest.Worker(id), health, now) < tierUnhealthy
		})
	}
	return chunk != nil && chunk.ReplacedAt == 0 && !hasAnsweringReplica(chunk) && !slices.ContainsFunc(newest.Parts(chunk), hasAnsweringReplica)
}

func (s *Selector) hasRecentSample(health workerHealth, now time.Duration) bool {
	return health.latency > 0 && now-health.sampledAt < sampleLifetimeHeartbeats*s.getHeartbeatInterval()
}

// updateHealth replaces the worker's health by the result of update, which runs under the mutex.
func (s *Selector) updateHealth(id uint32, update func(workerHealth) workerHealth) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers[id] = update(s.workers[id])
}

func (s *Selector) addPending(id uint32, change int32) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.pendingCount += change
		return health
	})
}

func (s *Selector) recordLatency(id uint32, latency, now time.Duration) {
	s.latencies.addSample(latency)
	s.updateHealth(id, func(health workerHealth) workerHealth {
		if s.hasRecentSample(health, now) {
			latency = (latency + health.latency) / 2
		}
		health.latency, health.sampledAt = latency, now
		return health
	})
}

// recordCompletion records a whole answer. A header alone shows nothing about the worker.
func (s *Selector) recordCompletion(id uint32, isDetour bool, now time.Duration) {
	wasEjected := false
	s.updateHealth(id, func(health workerHealth) workerHealth {
		wasEjected = health.ejected
		health.failureCount, health.ejectionCount = 0, 0
		health.reachableUntil = now + s.getHeartbeatInterval()
		health.refusals.recordCompletion()
		return health
	})
	if wasEjected && !isDetour {
		s.ProbeFinished(id, true)
	}
}

func (s *Selector) hasRecentCompletion(id uint32, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reachableUntil := s.workers[id].reachableUntil
	return reachableUntil > 0 && now < reachableUntil+s.Snapshot().Settings().SilenceTimeout()
}

// RecordResponse takes a worker's answer to a probe, over any path.
func (s *Selector) RecordResponse(id uint32, now time.Duration) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.runningUntil = now + s.Snapshot().Settings().AttemptTimeout()
		return health
	})
}

// IsRunning reports whether the worker is alive, or has answered this gateway's probe within an attempt timeout.
func (s *Selector) IsRunning(worker *snapshot.Worker, now time.Duration) bool {
	return worker.Liveness == pb.Liveness_LIVENESS_ALIVE || now < s.getRunningUntil(worker.ID)
}

func (s *Selector) getRunningUntil(id uint32) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.workers[id].runningUntil
}

// recordOverload lowers the worker's share of the reads. Overload is not a reason to eject.
func (s *Selector) recordOverload(id uint32, now time.Duration) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.latency, health.sampledAt = max(health.latency, 2*s.HedgeDelay()), now
		return health
	})
}

// recordFailedAttempt records an attempt that broke, or had no answer after elapsed.
func (s *Selector) recordFailedAttempt(id uint32, elapsed, now time.Duration) {
	isOutlier := false
	s.updateHealth(id, func(health workerHealth) workerHealth {
		// elapsed is only a lower bound of the latency, hence the factor.
		health.latency, health.sampledAt = max(health.latency, 2*elapsed), now
		health.failureCount = min(health.failureCount+1, ejectionFailureCount)
		isOutlier = health.failureCount == ejectionFailureCount
		return health
	})
	if isOutlier {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.ejectWorker(id, now)
	}
}
