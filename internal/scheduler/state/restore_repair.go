package state

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// resolveRepairDuringRestore admits only new objects for chunks that have neither a copy nor an intact
// object. acceptChange publishes the change at once: no gateway gets a snapshot before the restore has placed its chunks.
func (s *State) resolveRepairDuringRestore(dataset *Dataset, request *pb.ChangeRequest) (*Change, error) {
	refusal := Errorf(Unavailable, "a restore is in progress")
	if !s.HasVersion3() || len(request.GetAdd()) == 0 || request.GetRevertChange() != 0 {
		return nil, refusal
	}
	isRecoverable := func(version *Version) bool {
		return version.Phase != Visible || version.Object != ObjectWrong || version.CountEligible(Listed) > 0
	}
	change, err := s.resolveContents(dataset, request, 0)
	if err != nil || len(change.Adds) == 0 || len(change.dependencies) > 0 || !s.isRepair(change) || slices.ContainsFunc(change.Removes, isRecoverable) {
		return nil, refusal
	}
	for index, version := range change.Adds {
		// No worker checks the request's root and format before the publication.
		version.Root, version.Format = change.Removes[index].Root, change.Removes[index].Format
		version.Patch, version.Object = nil, ObjectUnchecked
	}
	return change, nil
}
