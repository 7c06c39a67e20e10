package placement

import (
	"sort"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file accumulates the monotonic time that leaders commit in barriers. An
// interval counts toward an event only if it began after the leader had applied that
// event, so every duration here is a lower bound, and it survives failovers and restarts.

// commitTimesPerRetention bounds the length of State.commitTimes. The rounding
// lengthens a retention by at most this fraction.
const commitTimesPerRetention = 1024

// Elapsed is the sum of the committed intervals.
func (s *State) Elapsed() time.Duration { return s.elapsed }

// GetExpiredNumber returns the highest number that is known to be older than the retention.
func (s *State) GetExpiredNumber() uint64 {
	if count := s.countExpiredCommitTimes(); count > 0 {
		return s.commitTimes[count-1].GetNumber()
	}
	return 0
}

func (s *State) countExpiredCommitTimes() int {
	limit := int64(s.elapsed - s.Retention())
	return sort.Search(len(s.commitTimes), func(i int) bool { return s.commitTimes[i].GetElapsedNanoseconds() > limit })
}

// addElapsedTime counts an interval that began after the number since was applied.
func (s *State) addElapsedTime(interval time.Duration, since uint64) {
	if interval <= 0 {
		return
	}
	// Until a recovery ends, gateways have none of its publications.
	if !s.restoring || s.CommandVersion() < 5 {
		s.recordCommitTime(min(since, s.number))
	}
	s.elapsed += interval
	s.commitTimes = s.commitTimes[max(s.countExpiredCommitTimes()-1, 0):]
	s.recordCommitAges(interval)
	for worker := range s.suspects {
		if worker.suspectSince <= since {
			worker.suspectDuration += interval
		}
	}
}

func (s *State) recordCommitTime(number uint64) {
	if count := len(s.commitTimes); count > 0 {
		last := s.commitTimes[count-1]
		isRecent := s.elapsed-time.Duration(last.GetElapsedNanoseconds()) < s.Retention()/commitTimesPerRetention
		if isRecent || number <= last.GetNumber() {
			return
		}
	}
	s.commitTimes = append(s.commitTimes, &pb.CommitTime{Number: number, ElapsedNanoseconds: int64(s.elapsed)})
}

// GetCommitAge returns a lower bound of the committed time since the commit number. It
// is at most about one retention.
func (s *State) GetCommitAge(number uint64) time.Duration {
	index := sort.Search(len(s.commitTimes), func(i int) bool { return s.commitTimes[i].GetNumber() >= number })
	if index == len(s.commitTimes) {
		return 0
	}
	return s.elapsed - time.Duration(s.commitTimes[index].GetElapsedNanoseconds())
}

// ExtendedLeaseEnd is the value of Elapsed from which no worker has any of the extended witness leases so far.
func (s *State) ExtendedLeaseEnd() time.Duration { return s.extendedLeaseEnd }

// MayHaveExtendedLease relies on barriers granting none to a worker that is not alive. name need not be registered.
func (s *State) MayHaveExtendedLease(name string) bool {
	if worker := s.workersByName[name]; !worker.IsZero() && worker.liveness != Alive {
		return s.elapsed < worker.extendedLeaseEnd
	}
	return s.elapsed < s.extendedLeaseEnd
}

func (s *State) recordExtendedLease(length time.Duration) {
	if length > 0 {
		s.extendedLeaseEnd = max(s.extendedLeaseEnd, s.elapsed+length)
	}
}
