package frozen

import (
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file stops a state that lacks commits which a gateway has applied, as after two
// schedulers return with old disks. Going on would reuse their numbers and version IDs.
// Only a restore ends the stop, because it enters a new epoch.

// HasLostCommits reports whether a gateway has shown a number that this state never reached.
func (s *State) HasLostCommits() bool { return s.lostNumber != 0 }

// DescribeLostCommits returns the cause of the stop and its remedy, or "".
func (s *State) DescribeLostCommits() string {
	if !s.HasLostCommits() {
		return ""
	}
	return fmt.Sprintf("publication has stopped, because a gateway has applied snapshot %d, which the schedulers have lost. "+
		"Restore a backup that has it; or accept the loss with 'chunksched backup FILE' and 'chunksched restore FILE', and repeat the lost changes", s.lostNumber)
}

// checkLostCommits records the evidence of a barrier, and then refuses every command but a revocation.
// A staged change is refused at its last entry, which has the key of its receipt.
func (s *State) checkLostCommits(command *pb.Command) error {
	if number := command.GetBarrier().GetGatewayNumber(); (number > s.number || s.IsSkippedNumber(number) || command.GetBarrier().GetGatewayDiffers()) && !s.restoring {
		s.lostNumber = max(s.lostNumber, number)
	}
	if s.HasLostCommits() && command.GetRevokeNode() == nil && command.GetBarrier() == nil && command.GetStageChunks() == nil {
		return Errorf(Conflict, "%s", s.DescribeLostCommits())
	}
	return nil
}

// skipNumbers continues above every number and ID that lost commits can have used. Unlike
// a restore it keeps the epoch and the history, because usually nothing is lost.
func (s *State) skipNumbers(unixMilliseconds int64) {
	first := GetEpoch(s.number)<<epochShift + ComputeRestoredCounter(unixMilliseconds)
	if first <= s.number {
		return
	}
	s.recordEpochChange(first)
	s.lastVersion, s.lastChange = max(s.lastVersion, first), max(s.lastChange, first)
	s.transaction.number, s.transaction.numbered = first, true
}

// listSkips returns the results of skipNumbers since the last restore.
func (s *State) listSkips() []*pb.EpochChange {
	for index, change := range s.epochChanges {
		if GetEpoch(change.GetPreviousNumber()) == GetEpoch(s.number) {
			return s.epochChanges[index:]
		}
	}
	return nil
}

// IsSkippedNumber reports whether only a lost commit can have had number.
func (s *State) IsSkippedNumber(number uint64) bool {
	return slices.ContainsFunc(s.listSkips(), func(skip *pb.EpochChange) bool {
		return skip.GetPreviousNumber() < number && number < skip.GetFirstNumber()
	})
}

// IsAbandonedNumber is IsAbandoned for this history. A skip is no restore, so it abandons nothing.
func (s *State) IsAbandonedNumber(number uint64) bool {
	current := s.number
	if skips := s.listSkips(); len(skips) > 0 {
		current = skips[0].GetPreviousNumber()
	}
	return IsAbandoned(number, current)
}
