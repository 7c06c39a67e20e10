package frozen

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

const (
	// The low delayBits of a sequence are the milliseconds since its other bits last increased.
	delayBits            = 32
	maxDelayMilliseconds = 1<<delayBits - 1
)

// HistoryPosition mirrors pb.HistoryPosition.
type HistoryPosition struct {
	Change, Version, Sequence uint64
	UnixMicroseconds          int64
}

// GetHistoryPosition returns the current position. Its sequence increases with each upload,
// because tombstones are never removed.
func (s *State) GetHistoryPosition() HistoryPosition {
	return HistoryPosition{Change: s.lastChange, Version: s.lastVersion, Sequence: uint64(s.history.tombstones.Len()+1) << delayBits}
}

// LimitTo returns the earlier of two positions. limit may be nil.
func (p HistoryPosition) LimitTo(limit *pb.HistoryPosition) HistoryPosition {
	if limit == nil {
		return p
	}
	return HistoryPosition{
		min(p.Change, limit.GetChange()), min(p.Version, limit.GetVersion()), min(p.Sequence, limit.GetSequence()),
		min(cmp.Or(p.UnixMicroseconds, math.MaxInt64), limit.GetUnixMicroseconds()),
	}
}

// ToProto returns a new message.
func (p HistoryPosition) ToProto() *pb.HistoryPosition {
	return &pb.HistoryPosition{Change: p.Change, Version: p.Version, Sequence: p.Sequence, UnixMicroseconds: p.UnixMicroseconds}
}

// recordDiscardedHistoryEnd lowers the time of restoreStart to just after the last change of replaced, if that has a time.
func (s *State) recordDiscardedHistoryEnd(replaced *State) {
	status, _ := replaced.GetChange(replaced.lastChange) // A missing change has no time.
	if milliseconds := status.GetSubmittedAtUnixMilliseconds(); milliseconds != 0 {
		s.restoreStart = &pb.HistoryPosition{Change: s.restoreStart.GetChange(), UnixMicroseconds: time.UnixMilli(milliseconds + 1).UnixMicro()}
	}
	s.raiseRestoreStartTime(replaced.restoreStart)
}

// raiseRestoreStartTime keeps restoreStart after the changes that an earlier restore discarded, even if
// this one's clock is behind. earlier is the restoreStart of that restore, or nil.
func (s *State) raiseRestoreStartTime(earlier *pb.HistoryPosition) {
	if earlier.GetUnixMicroseconds() > s.restoreStart.GetUnixMicroseconds() {
		s.restoreStart = &pb.HistoryPosition{Change: s.restoreStart.GetChange(), UnixMicroseconds: earlier.GetUnixMicroseconds()}
	}
}

// followsDiscardedHistory reports whether beginning follows the first run of every change that a restore discarded.
func (s *State) followsDiscardedHistory(beginning tombstone) bool {
	return s.restoreStart != nil && beginning.change >= s.restoreStart.GetChange() && beginning.unixMicroseconds >= s.restoreStart.GetUnixMicroseconds()
}

// upgradeTimeKey has the time of the first command of command version 3 that had one.
var upgradeTimeKey = contentKey([]byte("time of upgrade."))

// recordUpgradeTime stores an upper bound for the changes without a time.
func (s *State) recordUpgradeTime() {
	if milliseconds := s.transaction.unixMilliseconds; s.HasVersion3() && s.lastUndatedChange != 0 && milliseconds != 0 {
		s.addFirstTombstone(tombstone{key: upgradeTimeKey, unixMicroseconds: time.UnixMilli(milliseconds).UnixMicro()})
	}
}

// mayFollowRepeatedChange reports whether version was never submitted, and its import began before the upgrade to
// command version 3, or between a restored backup and the last repetition. A change of that time may repeat an older one.
func (s *State) mayFollowRepeatedChange(version *Version, importHash uint64) bool {
	return s.mayBeginningFollowRepeatedChange(version, getImportKey(version.Dataset, importHash)) ||
		s.mayBeginningFollowRepeatedChange(version, version.getEarlierImportKey())
}

func (s *State) mayBeginningFollowRepeatedChange(version *Version, beginningKey contentKey) bool {
	beginning, found := s.history.tombstones.Get(tombstone{key: beginningKey})
	precedesRepetition := s.restoreStart != nil && beginning.change >= s.restoreStart.GetChange()
	if end := s.restoreEnd; precedesRepetition && end != nil {
		// A change after the admission of publishers is no repetition.
		admission := beginning
		admission.change, admission.version = end.GetChange(), end.GetVersion()
		precedesRepetition = beginning.change < admission.change && s.explainChangeAfter(version, "import", admission) == ""
	}
	return found && (precedesRepetition || beginning.change < s.lastUndatedChange) && !s.hasEarlierSubmission(version)
}

// hasEarlierSubmission reports whether the bytes of version have a tombstone, and its URL and format too if only those would change.
func (s *State) hasEarlierSubmission(version *Version) bool {
	current, _ := version.Dataset.head.Get(version.Start)
	keys := s.listEarlierKeys(version, current) // A repair has none.
	return s.hasTombstone(s.getChunkKey(version, nil)) && (len(keys) == 0 || slices.ContainsFunc(keys, s.hasTombstone))
}
