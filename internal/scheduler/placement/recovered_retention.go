package placement

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// From command version 5 on, the retention of replaced versions continues across a
// recovery. A lease ends a grace window after its snapshot was replaced, whatever the schedulers do.

// ageRecordsPerRetention bounds the part of a retention that each further recovery repeats.
const ageRecordsPerRetention = 16

// recordCommitAges follows a barrier that has added interval. It records nothing
// without a recent recovery, so a single one still starts the retention again.
func (s *State) recordCommitAges(interval time.Duration) {
	period := s.Retention() / ageRecordsPerRetention
	if s.recoveryEnd <= s.GetExpiredNumber() || s.replaced.Len() == 0 || s.elapsed.Truncate(period) <= s.elapsed-interval {
		return
	}
	ages := &pb.CommitAges{}
	for _, entry := range s.commitTimes {
		ages.Numbers, ages.Nanoseconds = append(ages.Numbers, entry.GetNumber()), append(ages.Nanoseconds, int64(s.elapsed)-entry.GetElapsedNanoseconds())
	}
	s.applyEffect(catalog.NewCommitAgesEffect(ages))
}

func (s *State) loadCommitAges() {
	ages := s.catalog.CommitAges()
	for index := range min(len(ages.GetNumbers()), len(ages.GetNanoseconds())) {
		s.commitTimes = append(s.commitTimes, &pb.CommitTime{Number: ages.Numbers[index], ElapsedNanoseconds: int64(s.elapsed) - ages.Nanoseconds[index]})
	}
}

// GetExpiryLimit returns the highest ReplacedAt of a version that may expire, if the leader knows expiredNumber to be older than the retention.
func (s *State) GetExpiryLimit(expiredNumber uint64) uint64 {
	switch {
	case !s.IsFormerHistoryRetained(expiredNumber):
		return expiredNumber
	case s.restoring || s.CommandVersion() < 5:
		return 0
	}
	return min(expiredNumber, s.GetExpiredNumber())
}

// hasExpiredSinceRecovery reports whether no gateway needs a copy of the version, although
// the recovery has given those new records, and other copies are still retained.
func (s *State) hasExpiredSinceRecovery(version Version, expiredNumber uint64) bool {
	return s.IsFormerHistoryRetained(expiredNumber) && version.Phase() == catalog.Expired &&
		version.ReplacedAt() != 0 && version.ReplacedAt() <= s.GetExpiryLimit(expiredNumber)
}
