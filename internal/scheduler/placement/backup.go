package placement

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds what a restore does besides decoding, and the rules while it is in progress.

// InspectBackup returns the state in a backup, without the changes that a restore makes.
func InspectBackup(reader io.Reader) (*State, error) { return decodeFormat(reader, backupFormat) }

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
			version.Object = catalog.ObjectWrong
		}
	}
	for change := range s.PendingChanges() {
		for _, version := range change.Adds {
			if _, isUpload := s.uploads.Get(getObjectName(version.URL)); isUpload {
				version.Object = catalog.ObjectUnchecked
			}
		}
	}
	s.indexIrregular(s.Versions())
}

// raiseEpoch moves above a number that a node has from another history.
func (s *State) raiseEpoch(reported uint64) bool {
	epoch, number := nodeprotocol.GetEpoch(reported)+1, s.transaction.number
	isAllowed := s.restoring || s.HasVersion3() && s.IsAbandonedNumber(reported)
	if !isAllowed || epoch <= nodeprotocol.GetEpoch(number) || epoch > maxEpoch {
		return false
	}
	var counter uint64
	if s.HasVersion3() {
		counter = nodeprotocol.ComputeRaisedCounter(number, reported)
	}
	s.transaction.number = s.enterEpoch(epoch, counter)
	if s.HasVersion3() {
		s.epochChanges[len(s.epochChanges)-1].Raised = true
	}
	return true
}

// HasRestoreSince reports whether more than raiseEpoch separates the epoch of number from the current one.
func (s *State) HasRestoreSince(number uint64) bool {
	epoch := nodeprotocol.GetEpoch(number)
	for _, change := range s.epochChanges {
		if change.GetRaised() && nodeprotocol.GetEpoch(change.GetPreviousNumber()) == epoch {
			epoch = nodeprotocol.GetEpoch(change.GetFirstNumber())
		}
	}
	return epoch != nodeprotocol.GetEpoch(s.number)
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

// FindReplacementsAround returns the last replacement of a retained version up to limit, by the leaders'
// wall clocks, and the first one after it. Either is zero if there is none with a known time.
func (s *State) FindReplacementsAround(limit time.Time) (lastBefore, firstAfter uint64) {
	replacements := map[uint64]bool{}
	for version := range s.ReplacedVersions() {
		replacements[version.ReplacedAt] = true
	}
	for id, ended := range s.history.outcomes.Reverse {
		if len(replacements) == 0 {
			break
		}
		if ended.state != pb.ChangeState_CHANGE_STATE_VISIBLE || !replacements[ended.number] {
			continue
		}
		delete(replacements, ended.number)
		status, _ := s.GetChange(id) // A change with an outcome exists.
		switch endedAt := status.GetEndedAtUnixMilliseconds(); {
		case endedAt == 0:
		case endedAt <= limit.UnixMilli():
			lastBefore = max(lastBefore, ended.number)
		case firstAfter == 0 || ended.number < firstAfter:
			firstAfter = ended.number
		}
	}
	return lastBefore, firstAfter
}

// IsFormerHistoryRetained reports whether gateways may still route by a snapshot from before
// a restore. Its retention starts only when the restore ends.
func (s *State) IsFormerHistoryRetained(expiredNumber uint64) bool {
	return s.restoring || s.HasVersion3() && nodeprotocol.GetEpoch(s.number) > 0 && s.historyStart > expiredNumber
}

// IsRestoreForced reports whether the operator accepts restored chunks that cannot be placed.
func (s *State) IsRestoreForced() bool { return s.isRestoreForced }

// AreRevocationsUnknown reports whether the last restore could not recover the revocations that followed
// its backup. The operator repeats them, and confirms that by resuming deletions after the restore has ended.
func (s *State) AreRevocationsUnknown() bool { return s.areRevocationsUnknown }

// ArePublishersPaused reports whether the operator may still repeat changes that a restore discarded. The
// state cannot tell those from new ones, so they would undo the corrections that publishers made meanwhile.
func (s *State) ArePublishersPaused() bool { return s.arePublishersPaused }

func (s *State) recordEpochChange(firstNumber uint64) {
	s.epochChanges = append(slices.Clip(s.epochChanges), &pb.EpochChange{PreviousNumber: s.number, FirstNumber: firstNumber})
}

// ContainsCommit reports whether the history of a backup passed through a number of the same cluster.
func ContainsCommit(header *pb.CheckpointHeader, number uint64) bool {
	return number <= header.GetNumber() && !slices.ContainsFunc(header.GetEpochChanges(), func(change *pb.EpochChange) bool {
		return change.GetPreviousNumber() < number && number < change.GetFirstNumber()
	})
}
