package frozen

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// testdata/record-logs also compiles this file into the released builds.

// recordedEntry is a command or a restore, with the digest that a released build had after it.
type recordedEntry struct {
	Term            uint64
	Command, Backup []byte
	Digest          []byte
}

// applyRecordedEntry returns the next state, and a digest of it and of the entry's result.
func applyRecordedEntry(t *testing.T, s *State, entry recordedEntry) (*State, []byte) {
	hash := sha256.New()
	if entry.Backup != nil {
		var err error
		s, err = DecodeBackup(bytes.NewReader(entry.Backup), s)
		require.NoError(t, err)
	} else {
		command, err := DecodeCommand(entry.Command)
		require.NoError(t, err)
		result := s.Apply(entry.Term, command)
		hash.Write(fmt.Appendln(nil, result.Err == nil, len(result.Skipped)))
		for _, submission := range result.Submissions {
			hash.Write(fmt.Appendln(nil, submission.Err == nil, submission.Change.GetId()))
		}
	}
	checkpoint := s.BeginCheckpoint()
	defer checkpoint.Release()
	for record := range checkpoint.iterateRecords(&sync.Mutex{}, false) {
		if change := record.GetPendingChange(); change != nil {
			// Decode omits the dependencies that have ended.
			change.Dependencies = slices.DeleteFunc(change.Dependencies, func(id uint64) bool { return s.PendingChange(id) == nil })
		}
		// Start of the lines that b376605 omits.
		record = restrictToVersion(record, s.commandVersion)
		if header := record.GetHeader(); header != nil && !s.HasVersion2() {
			header.DatasetDeletions = nil
		}
		if worker := record.GetWorker(); worker != nil && !s.HasVersion2() {
			worker.SuspectSince = 0
		}
		// End of the lines that b376605 omits.
		data, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		require.NoError(t, err)
		hash.Write(data)
	}
	return s, hash.Sum(nil)[:4]
}
