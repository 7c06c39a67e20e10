package frozen

import (
	"encoding/binary"
	"slices"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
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
	change, err := s.resolveVisibleContents(dataset, request)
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

// resolveVisibleContents resolves the repair of a version that a pending change removes against
// that version, and any other request against the head.
func (s *State) resolveVisibleContents(dataset *Dataset, request *pb.ChangeRequest) (*Change, error) {
	if adds, err := parseAdditions(dataset, request.GetAdd()); err == nil && len(adds) == 1 && len(request.GetReplace()) == 0 {
		for pending := range s.PendingChanges() {
			removes := FindOverlapping(pending.Removes, adds[0].Start, adds[0].End)
			if pending.Dataset == dataset && len(removes) == 1 && removes[0].Phase == Visible {
				change := &Change{
					Dataset: dataset, State: pb.ChangeState_CHANGE_STATE_PENDING, Adds: adds, Removes: slices.Clone(removes), AddedBytes: adds[0].Size,
					request: request, pendingSuccessor: pending,
				}
				return change, s.prepareAddition(adds[0], request, false)
			}
		}
	}
	return s.resolveContents(dataset, request, 0)
}

func (v *Version) getRepairKey() contentKey {
	return hashContents("repaired version", v.Dataset, binary.BigEndian.AppendUint64(nil, v.ID))
}

// getRepairedVersionID returns the ID of the version that version repaired during a restore, or else its own.
func (s *State) getRepairedVersionID(version *Version) uint64 {
	if s.restoreStart != nil {
		if entry, found := s.history.tombstones.Get(tombstone{key: version.getRepairKey()}); found {
			return entry.version
		}
	}
	return version.ID
}

// isEarlierRepair reports whether status is a repair that a restore published while change id was pending.
func (s *State) isEarlierRepair(dataset *Dataset, status *pb.Change, id uint64) bool {
	version := &Version{Dataset: dataset, ID: status.GetFirstVersion()}
	if s.getRepairedVersionID(version) == version.ID {
		return false
	}
	other, _ := s.GetChange(id) // A missing change has no snapshot.
	return status.GetSnapshot() < other.GetSnapshot()
}

// publishRepair takes an accepted result of resolveRepairDuringRestore. Its versions keep the age of the repaired ones.
func (s *State) publishRepair(change *Change) {
	for index, version := range change.Adds {
		s.history.tombstones.Set(tombstone{key: version.getRepairKey(), version: s.getRepairedVersionID(change.Removes[index])})
	}
	if successor := change.pendingSuccessor; successor != nil {
		successor.Removes = slices.Clone(successor.Removes) // A checkpoint may share the slice.
		successor.Removes[slices.Index(successor.Removes, change.Removes[0])] = change.Adds[0]
	}
	s.transaction.numbered = true
	s.publishChange(change)
}
