package core

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	shardCount = 64
	// ejectionFailureCount is the number of consecutive failed or overtaken attempts that ejects a worker.
	ejectionFailureCount = 3
	// sampleLifetimeHeartbeats is the age at which a worker's latency is
	// forgotten, so that one that was slow regains its share of the reads.
	sampleLifetimeHeartbeats = 60
)

// tier orders replicas: a read tries a higher tier only after every lower one.
type tier int

const (
	tierHealthy tier = iota
	tierDoubtful
	tierDead
)

// workerHealth is what one gateway has observed of one worker.
type workerHealth struct {
	// latency is a moving average of the time to first byte, last updated at sampledAt.
	latency, sampledAt time.Duration
	// pendingCount is the number of attempts without an answer yet.
	pendingCount int32
	failureCount uint8
	// ejectionCount is the number of ejections since the last successful read.
	ejectionCount uint8
	ejected       bool
}

type healthShard struct {
	mutex   sync.Mutex
	workers map[uint32]workerHealth
	_       [48]byte // fills the cache line
}

// Selector holds what all reads of a gateway share: the newest snapshot, each
// worker's health, the latency distribution and the hedge budget. It is safe for
// concurrent use, and a read of a healthy worker takes no global lock.
type Selector struct {
	newest     atomic.Pointer[snapshot.Snapshot]
	shards     [shardCount]healthShard
	latencies  latencyHistogram
	throughput throughputAverage
	budget     hedgeBudget
	ejections  ejectionList
}

// NewSelector returns a selector without observations.
func NewSelector(newest *snapshot.Snapshot) *Selector {
	s := new(Selector)
	s.SetSnapshot(newest)
	return s
}

// SetSnapshot sets the snapshot that gives settings, addresses, liveness,
// revocations and further replicas to all reads.
func (s *Selector) SetSnapshot(newest *snapshot.Snapshot) { s.newest.Store(newest) }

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
	return s.getHeartbeatInterval() / 20
}

// MinBypassDelay returns the shortest time without an answer after which a worker counts as hung.
func (s *Selector) MinBypassDelay() time.Duration { return s.getHeartbeatInterval() / 4 }

// updateHealth replaces the worker's health by the result of update, which runs under the shard's lock.
func (s *Selector) updateHealth(id uint32, update func(workerHealth) workerHealth) {
	shard := &s.shards[id%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.workers == nil {
		shard.workers = map[uint32]workerHealth{}
	}
	shard.workers[id] = update(shard.workers[id])
}

// rateWorker returns the worker's tier, and its weight in a random choice within that tier.
func (s *Selector) rateWorker(worker *snapshot.Worker, now time.Duration) (tier, float64) {
	shard := &s.shards[worker.ID%shardCount]
	shard.mutex.Lock()
	health := shard.workers[worker.ID]
	shard.mutex.Unlock()

	// Workers at or below the baseline count as equal: preferring the fastest
	// would send all reads of a hot chunk to one replica.
	cost := float64(health.pendingCount + 1)
	if baseline := time.Duration(s.latencies.baseline.Load()); baseline > 0 && health.latency > baseline && s.hasRecentSample(health, now) {
		cost *= float64(health.latency) / float64(baseline)
	}
	weight := 1 / (cost * cost)
	switch {
	case worker.Liveness == pb.Liveness_LIVENESS_DEAD:
		return tierDead, weight
	case worker.Liveness == pb.Liveness_LIVENESS_SUSPECT || health.ejected:
		return tierDoubtful, weight
	}
	return tierHealthy, weight
}

func (s *Selector) hasRecentSample(health workerHealth, now time.Duration) bool {
	return health.latency > 0 && now-health.sampledAt < sampleLifetimeHeartbeats*s.getHeartbeatInterval()
}

func (s *Selector) addPending(id uint32, change int32) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.pendingCount += change
		return health
	})
}

// recordSuccess records an answer. latency is zero if it is not comparable with other reads.
func (s *Selector) recordSuccess(id uint32, latency, now time.Duration) {
	wasEjected := false
	s.updateHealth(id, func(health workerHealth) workerHealth {
		wasEjected = health.ejected
		health.failureCount, health.ejectionCount = 0, 0
		if latency > 0 {
			if s.hasRecentSample(health, now) {
				health.latency += (latency - health.latency) / 2
			} else {
				health.latency = latency
			}
			health.sampledAt = now
		}
		return health
	})
	if wasEjected {
		s.readmitWorker(id)
	}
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
		s.ejectWorker(id, false, now)
	}
}

// forgetRemovedWorkers frees the health of idle workers that the newest snapshot does not have.
func (s *Selector) forgetRemovedWorkers(shardIndex int) {
	newest, shard := s.newest.Load(), &s.shards[shardIndex]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for id, health := range shard.workers {
		if health.pendingCount == 0 && !health.ejected && newest.Worker(id) == nil {
			delete(shard.workers, id)
		}
	}
}
