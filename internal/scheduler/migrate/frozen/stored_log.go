package frozen

import (
	"bytes"
	"io"
	"slices"
	"sync"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file loads a checkpoint of command version 2. That version keeps an outdated entry in
// Dataset.vacating which its checkpoints lack, so the next commands have two possible
// results. The right one is that on which the leader planned its later cycles.

// maxTrialCount limits the replays of the log at one start.
const maxTrialCount = 16

// StoredLog holds the commands that followed the checkpoint when the process started.
type StoredLog struct {
	entries []storedEntry
	// HasRaiseToVersion2 means that the state needs UseSecondReleaseRules.
	HasRaiseToVersion2 bool
}

type storedEntry struct {
	term uint64
	data []byte
}

// AddCommand ignores a command that DecodeCommand refuses.
func (l *StoredLog) AddCommand(term uint64, data []byte) {
	if command, err := DecodeCommand(data); err == nil {
		l.entries = append(l.entries, storedEntry{term, data})
		l.HasRaiseToVersion2 = l.HasRaiseToVersion2 || isRaiseToVersion2(command)
	}
}

// DiscardCommands follows the first use of the state, after which a checkpoint is another scheduler's.
func (l *StoredLog) DiscardCommands() { l.entries = nil }

// DecodeCheckpoint is Decode, with the outdated entries that make the most cycles of the log apply.
func (l *StoredLog) DecodeCheckpoint(reader io.Reader) (*State, error) {
	defer l.DiscardCommands()
	s, err := Decode(reader)
	if err != nil || s.commandVersion != 2 || len(l.entries) == 0 {
		return s, err
	}
	candidates := s.listInheritingChanges()
	if len(candidates) == 0 {
		return s, nil
	}
	var encoded bytes.Buffer
	checkpoint := s.BeginCheckpoint()
	defer checkpoint.Release()
	if err := checkpoint.Encode(&encoded, &sync.Mutex{}); err != nil {
		return nil, err
	}
	// The first wins a tie, because a leader has rarely loaded this very checkpoint.
	trials := slices.AppendSeq([][]uint64{candidates, nil}, slices.Chunk(candidates, 1))
	bestIndex, bestCount := 0, 0
	for index, changeIDs := range trials[:min(len(trials), maxTrialCount)] {
		trial, err := Decode(bytes.NewReader(encoded.Bytes()))
		if err != nil {
			return nil, err
		}
		trial.markVacating(changeIDs)
		if count := l.countRejectedOperations(trial); index == 0 || count < bestCount {
			bestIndex, bestCount = index, count
		}
		if bestCount == 0 {
			break
		}
	}
	s.markVacating(trials[bestIndex])
	return s, nil
}

// listInheritingChanges returns the pending changes that vacated keys of a change which was then aborted.
func (s *State) listInheritingChanges() (ids []uint64) {
	removers := map[uint64][]*Change{}
	s.history.tombstones.Scan(func(entry tombstone) bool {
		if change := s.PendingChange(entry.change); change != nil {
			removers[entry.version] = append(removers[entry.version], change)
		}
		return true
	})
	for details := range iterateValues(s.history.recent.Scan) {
		status := details.decode().GetStatus()
		if status.GetState() != pb.ChangeState_CHANGE_STATE_FAILED && status.GetState() != pb.ChangeState_CHANGE_STATE_CANCELLED {
			continue
		}
		for _, change := range removers[status.GetFirstVersion()] {
			isVacated := func(keys *pb.KeyRange) bool {
				return !coversRanges(change.Adds, []*Version{{Start: keys.GetStart(), End: keys.GetEnd()}})
			}
			if slices.ContainsFunc(status.GetRanges(), isVacated) {
				ids = append(ids, change.ID)
			}
		}
	}
	return ids
}

func (s *State) markVacating(changeIDs []uint64) {
	for _, id := range changeIDs {
		change := s.PendingChange(id)
		change.Dataset.vacating.Set(id, change)
	}
}

func (l *StoredLog) countRejectedOperations(s *State) (count int) {
	for _, entry := range l.entries {
		command, _ := DecodeCommand(entry.data) // AddCommand has checked it.
		result := s.Apply(entry.term, command)
		count += len(result.Skipped)
		if result.Err != nil {
			count += len(command.GetCycle().GetOperations())
		}
	}
	return count
}
