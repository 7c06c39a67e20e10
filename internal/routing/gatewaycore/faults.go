package gatewaycore

import (
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// faultHeartbeats is how long a worker stays ejected and reported after its last fault.
	// It passes probes meanwhile.
	faultHeartbeats = 30
	// A refusal adds refusalWeight to a worker's score, and a complete answer subtracts one.
	// The score therefore grows if the worker refuses more than a fifth of its reads.
	refusalWeight   = 4
	maxRefusalScore = 3 * refusalWeight
	// maxReportedReads is the number of audits that one report can request, and of its outvoted workers.
	maxReportedReads = 8
)

// refusalScore decides whether a worker keeps refusing reads that other replicas serve.
type refusalScore struct {
	// positiveSince is when score last left zero.
	positiveSince time.Duration
	score         int
}

func (r *refusalScore) recordCompletion() { r.score = max(r.score-1, 0) }

// recordRefusal reports whether the refusals are a fault. They must span minDuration,
// in which an honest worker reports a lost copy.
func (r *refusalScore) recordRefusal(now, minDuration time.Duration) bool {
	if r.score == 0 {
		r.positiveSince = now
	}
	r.score = min(r.score+refusalWeight, maxRefusalScore)
	return r.score == maxRefusalScore && now-r.positiveSince >= minDuration
}

func (s *Selector) recordRefusal(id uint32, version uint64, now time.Duration) {
	isFault := false
	s.updateHealth(id, func(health workerHealth) workerHealth {
		isFault = health.refusals.recordRefusal(now, s.getHeartbeatInterval())
		return health
	})
	if isFault {
		s.recordFault(id, version, pb.WorkerFaultKind_WORKER_FAULT_KIND_REFUSAL, now)
		s.RecordUnansweredRead(id, version)
	}
}

func (s *Selector) recordFault(id uint32, version uint64, kind pb.WorkerFaultKind, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.ejectWorker(id, now)
	entry.fault = &pb.WorkerFault{Worker: id, Version: version, Kind: kind}
	entry.faultExpiresAt = now + faultHeartbeats*s.getHeartbeatInterval()
}

// Complete records that the winner's answer has ended regularly. Only that shows the
// request to have been valid, so only then do the failures of other replicas count as refusals.
func (r *Read) Complete(now time.Duration) {
	r.recordThroughput(now)
	r.selector.recordCompletion(r.candidates[r.winner].worker.ID, r.candidates[r.winner].isDetour, now)
	if r.request.Engine {
		// The client chooses what an engine does, and no proof shows which one was right.
		return
	}
	for index, entry := range r.candidates {
		hasRefused := entry.failure == Missing || entry.failure == Broken
		switch {
		case !hasRefused || index == r.winner || !r.isStillListed(entry.worker.ID):
		case entry.failure == Broken && (entry.wasBusy || r.selector.isCongested()):
			// Congestion at either end stalls the transfers of a healthy worker.
			r.selector.RecordUnansweredRead(entry.worker.ID, r.request.Chunk.Version)
		default:
			r.selector.recordRefusal(entry.worker.ID, r.request.Chunk.Version, now)
		}
	}
}

// isCongested reports whether this gateway's reads are slow at most workers.
func (s *Selector) isCongested() bool {
	return s.throughput.getMean() < minExpectedThroughput/slowdownFactor || time.Duration(s.latencies.baseline.Load()) > s.getHeartbeatInterval()/minBypassDivisor
}

// isStillListed reports whether the worker is known to be listed for the version now.
func (r *Read) isStillListed(id uint32) bool {
	chunk := r.selector.Snapshot().Version(r.request.Chunk.Version)
	return !r.request.Stale && !r.request.IsUnconfirmed && chunk != nil && slices.Contains(chunk.Replicas, id)
}

// RecordUnansweredRead starts test reads and an audit of the worker, with the next report. Hedges hide
// a worker that hangs every read from the clients, but its copies must not count.
func (s *Selector) RecordUnansweredRead(id uint32, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredReads = addReportedRead(s.unansweredReads, id, version)
}

// RecordOutvotedWorker makes the next report name a worker whose engine contradicted two other operators.
func (s *Selector) RecordOutvotedWorker(id uint32, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outvotedReads = addReportedRead(s.outvotedReads, id, version)
}

func addReportedRead(reads []*pb.WorkerFault, id uint32, version uint64) []*pb.WorkerFault {
	if len(reads) == maxReportedReads || slices.ContainsFunc(reads, func(read *pb.WorkerFault) bool { return read.Worker == id }) {
		return reads
	}
	return append(reads, &pb.WorkerFault{Worker: id, Version: version})
}

func (s *Selector) takeReportedReads() (unanswered, outvoted []*pb.WorkerFault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unanswered, outvoted = s.unansweredReads, s.outvotedReads
	s.unansweredReads, s.outvotedReads = nil, nil
	return unanswered, outvoted
}
