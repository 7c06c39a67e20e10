package placement

import (
	"sort"
	"time"
)

// GetCommitAge returns a lower bound of the committed time since the commit number. It
// is at most about one retention.
func (s *State) GetCommitAge(number uint64) time.Duration {
	index := sort.Search(len(s.commitTimes), func(i int) bool { return s.commitTimes[i].GetNumber() >= number })
	if index == len(s.commitTimes) {
		return 0
	}
	return s.elapsed - time.Duration(s.commitTimes[index].GetElapsedNanoseconds())
}
