package state

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// The low delayBits of a sequence are the milliseconds since its other bits last increased.
	delayBits            = 32
	maxDelayMilliseconds = 1<<delayBits - 1
	// maxRewoundChanges bounds the time that RewindPosition takes.
	maxRewoundChanges = 4096
)

// HistoryPosition mirrors pb.HistoryPosition.
type HistoryPosition struct{ Change, Version, Sequence uint64 }

// GetHistoryPosition returns the current position. Its sequence increases with each upload,
// because tombstones are never removed.
func (s *State) GetHistoryPosition() HistoryPosition {
	return HistoryPosition{s.lastChange, s.lastVersion, uint64(s.history.tombstones.Len()+1) << delayBits}
}

// AddDelay orders uploads between whose beginnings nothing was committed.
func (p HistoryPosition) AddDelay(delay time.Duration) HistoryPosition {
	p.Sequence += uint64(min(delay.Milliseconds(), maxDelayMilliseconds))
	return p
}

// LimitTo returns the earlier of two positions. limit may be nil.
func (p HistoryPosition) LimitTo(limit *pb.HistoryPosition) HistoryPosition {
	if limit == nil {
		return p
	}
	return HistoryPosition{min(p.Change, limit.GetChange()), min(p.Version, limit.GetVersion()), min(p.Sequence, limit.GetSequence())}
}

// ToProto returns a new message.
func (p HistoryPosition) ToProto() *pb.HistoryPosition {
	return &pb.HistoryPosition{Change: p.Change, Version: p.Version, Sequence: p.Sequence}
}

// RewindPosition moves position before the changes that were submitted after start, by the leaders'
// wall clocks. Uploads have no stored time, so the result precedes all of them.
func (s *State) RewindPosition(position HistoryPosition, start time.Time) HistoryPosition {
	position.Sequence = 0
	count := 0
	for id := range s.RecentChangeIDs(position.Change+1, false) {
		status, _ := s.GetChange(id) // A recent change exists.
		if count++; count > maxRewoundChanges || status.GetSubmittedAtUnixMilliseconds() <= start.UnixMilli() {
			break
		}
		position.Change = id - 1
		if first := status.GetFirstVersion(); first != 0 {
			position.Version = min(position.Version, first-1)
		}
	}
	return position
}
