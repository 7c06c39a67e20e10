package gatewaycore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file collects the workers that spend capacity on this gateway. From the lists
// of all gateways, the leader tells a busy worker from one that serves only audits.

// From starvationGuardFeatureLevel on, a worker admits some other reads under any load of engine queries.
const starvationGuardFeatureLevel = 2

// RecordOutcome takes the outcome of an attempt, which may have been cancelled.
func (s *Selector) RecordOutcome(id uint32, outcome Outcome) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.hasServed = health.hasServed || outcome == Succeeded || outcome == Rejected
		health.wasOverloaded = health.wasOverloaded || outcome == Overloaded
		return health
	})
}

func (s *Selector) recordServingWorker(id uint32) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.hasServed = true
		return health
	})
}

// recordUnansweredEngineQuery follows a failed, rejected or cancelled query. Any client
// can use up the capacity of a worker of an earlier release with those.
func (s *Selector) recordUnansweredEngineQuery(worker *snapshot.Worker) {
	if worker.FeatureLevel < starvationGuardFeatureLevel {
		s.recordServingWorker(worker.ID)
	}
}

// RecordReceivedBytes covers a long transfer, which can take its worker's whole upload limit.
func (r *Read) RecordReceivedBytes(now time.Duration) {
	if now-r.servingRecordedAt >= r.selector.getHeartbeatInterval() {
		r.servingRecordedAt = now
		r.selector.recordServingWorker(r.candidates[r.winner].worker.ID)
	}
}

// ExtendCancelledAttempt returns how much longer the driver awaits an outcome for RecordOutcome. One
// attempt of each worker at a time is extended, so that a worker that loses every hedge still counts as serving.
func (s *Selector) ExtendCancelledAttempt(id uint32, now time.Duration) (extension time.Duration) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		if now >= health.extendedUntil {
			extension = s.Snapshot().Settings().AttemptTimeout()
			health.extendedUntil = now + extension
		}
		return health
	})
	return extension
}

// takeServingWorkers returns nil unless the list is due.
func (s *Selector) takeServingWorkers(now time.Duration) *pb.ServingWorkers {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now < s.servingReportAt {
		return nil
	}
	s.servingReportAt = now + nodeprotocol.ServingReportHeartbeats*s.getHeartbeatInterval()
	serving := &pb.ServingWorkers{}
	for id, health := range s.workers {
		if health.hasServed {
			serving.Workers = append(serving.Workers, id)
		} else if health.wasOverloaded {
			// The penalty of recordOverload would prevent the reads that show whether it ever serves.
			health.latency = 0
		}
		health.hasServed, health.wasOverloaded = false, false
		s.workers[id] = health
	}
	slices.Sort(serving.Workers)
	return serving
}
