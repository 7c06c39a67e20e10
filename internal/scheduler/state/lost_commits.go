package state

import (
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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
	if number := command.GetBarrier().GetGatewayNumber(); (number > s.number || command.GetBarrier().GetGatewayDiffers()) && !s.restoring {
		s.lostNumber = max(s.lostNumber, number)
	}
	if s.HasLostCommits() && command.GetRevokeNode() == nil && command.GetBarrier() == nil && command.GetStageChunks() == nil {
		return Errorf(Conflict, "%s", s.DescribeLostCommits())
	}
	return nil
}
