package frozen

import (
	"bufio"
	"bytes"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file holds what a restore does besides decoding, and the rules while it is in progress.

// InspectBackup returns the state in a backup, without the changes that a restore makes.
func InspectBackup(reader io.Reader) (*State, error) { return decodeFormat(reader, backupFormat) }

// migrateBackup takes no number, because every node gets the restored state in full.
func (s *State) migrateBackup(backupVersion uint32) {
	s.beginTransaction()
	s.migrateFromVersion(backupVersion)
	s.transaction.numbered = false
	s.commitTransaction()
}

// markMissingObjects also has the objects of pending uploads checked again: the discarded
// history may have collected them, and workers' remaining copies would hide that.
func (s *State) markMissingObjects(missingVersions []uint64) {
	for _, id := range missingVersions {
		if version := s.Version(id); version != nil {
			version.Object = ObjectWrong
		}
	}
	for change := range s.PendingChanges() {
		for _, version := range change.Adds {
			if _, isUpload := s.uploads.Get(getObjectName(version.URL)); isUpload {
				version.Object = ObjectUnchecked
			}
		}
	}
}

// raiseEpoch moves above a number that a node has from another history.
func (s *State) raiseEpoch(reported uint64) bool {
	epoch, number := GetEpoch(reported)+1, s.transaction.number
	isAllowed := s.restoring || s.HasVersion3() && s.IsAbandonedNumber(reported)
	if !isAllowed || epoch <= GetEpoch(number) || epoch > maxEpoch {
		return false
	}
	var counter uint64
	if s.HasVersion3() {
		counter = ComputeRaisedCounter(number, reported)
	}
	s.transaction.number = s.enterEpoch(epoch, counter)
	if s.HasVersion3() {
		s.epochChanges[len(s.epochChanges)-1].Raised = true
	}
	return true
}

// HasRestoreSince reports whether more than raiseEpoch separates the epoch of number from the current one.
func (s *State) HasRestoreSince(number uint64) bool {
	epoch := GetEpoch(number)
	for _, change := range s.epochChanges {
		if change.GetRaised() && GetEpoch(change.GetPreviousNumber()) == epoch {
			epoch = GetEpoch(change.GetFirstNumber())
		}
	}
	return epoch != GetEpoch(s.number)
}

// endRestore expires the replaced versions whose retention may have ended after the backup: no worker
// has reported a copy, and they were replaced before firstRetainedNumber, which is zero if unknown.
func (s *State) endRestore(mayLackRevocations bool, firstRetainedNumber uint64) {
	s.restoring = false
	if !s.HasVersion3() {
		return
	}
	s.areRevocationsUnknown, s.arePublishersPaused = s.areRevocationsUnknown || mayLackRevocations, true
	// Gateways get no earlier number of this epoch.
	s.historyStart = s.transaction.number
	for _, version := range s.replaced.Values() {
		if len(version.Replicas) == 0 && (firstRetainedNumber == 0 || version.ReplacedAt < firstRetainedNumber) {
			s.expireVersion(version)
		}
	}
}

// IsFormerHistoryRetained reports whether gateways may still route by a snapshot from before
// a restore. Its retention starts only when the restore ends.
func (s *State) IsFormerHistoryRetained(expiredNumber uint64) bool {
	return s.restoring || s.HasVersion3() && GetEpoch(s.number) > 0 && s.historyStart > expiredNumber
}

func (s *State) recordEpochChange(firstNumber uint64) {
	s.epochChanges = append(slices.Clip(s.epochChanges), &pb.EpochChange{PreviousNumber: s.number, FirstNumber: firstNumber})
}

// HasUnfinishedRestore reports whether a restore is in progress, or awaits `resume deletions`.
func (s *State) HasUnfinishedRestore() bool { return s.restoring || s.arePublishersPaused }

// ReadBackupHeader reads the header of a backup of any format version. It returns nil for other data.
func ReadBackupHeader(reader io.Reader) *pb.CheckpointHeader {
	buffered := bufio.NewReader(reader)
	if _, err := readFormatLine(buffered, backupFormat); err != nil {
		return nil
	}
	decompressor, err := gzip.NewReader(buffered)
	if err != nil {
		return nil
	}
	record, err := readRecord(bufio.NewReader(decompressor), &bytes.Buffer{})
	if err != nil {
		return nil
	}
	return record.GetHeader()
}
