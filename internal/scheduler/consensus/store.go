package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// The first three keys are part of hashicorp/raft's stored format.
const (
	keyCurrentTerm       = "CurrentTerm"
	keyLastVoteTerm      = "LastVoteTerm"
	keyLastVoteCandidate = "LastVoteCand"
	keyHistoryID         = "chunksched/history"
	keyPeerAddressPrefix = "chunksched/peer/"
)

// store is a node's durable state. It implements raft.LogStore, raft.StableStore
// and raft.SnapshotStore, and knows its last position whether or not Raft runs.
type store struct {
	*raftboltdb.BoltStore
	*raft.FileSnapshotStore
	lock       *flock.Flock
	entrySizes entrySizes

	// writeMutex serializes changes to the log and the set of snapshots.
	writeMutex sync.Mutex
	// mutex guards the fields below, and is never held during I/O.
	mutex        sync.Mutex
	lastEntry    position
	snapshot     position
	snapshotSize int64
}

func openStore(directory, name string, members []string, logger hclog.Logger) (*store, error) {
	lock, err := lockDirectory(directory, manifest{FormatVersion: formatVersion, Name: name, Members: members})
	if err != nil {
		return nil, err
	}
	// The freelist is large after a compaction; writing it would slow every commit.
	options := &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}
	database, err := raftboltdb.New(raftboltdb.Options{Path: filepath.Join(directory, logFileName), BoltOptions: options, MsgpackUseNewTimeFormat: true})
	if err != nil {
		return nil, errors.Join(describeCorruption(err), lock.Unlock())
	}
	s := &store{BoltStore: database, lock: lock}
	if err := s.load(directory, members, logger); err != nil {
		return nil, errors.Join(describeCorruption(err), s.Close())
	}
	return s, nil
}

func (s *store) load(directory string, members []string, logger hclog.Logger) error {
	if err := s.openSnapshots(directory, logger); err != nil {
		return err
	}
	if err := s.verifyLog(); err != nil {
		return err
	}
	if err := s.reloadLastEntry(); err != nil {
		return err
	}
	if s.getLastPosition() == (position{}) {
		if err := s.StoreLog(buildMembershipEntry(members)); err != nil {
			return err
		}
	}
	return errors.Join(fsync.SyncPath(directory), fsync.SyncPath(filepath.Dir(directory)))
}

// buildMembershipEntry returns entry 1, which is the same in every log. Writing
// it decides nothing: the recovery rule lets such a log win an election only if
// both peers are empty too, so bootstrap needs no protocol of its own.
func buildMembershipEntry(members []string) *raft.Log {
	var configuration raft.Configuration
	for _, name := range members {
		configuration.Servers = append(configuration.Servers, raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return &raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configuration)}
}

// verifyLog reads every entry, so that damage stops the node before it reports a position.
func (s *store) verifyLog() error {
	first, firstErr := s.FirstIndex()
	last, lastErr := s.LastIndex()
	if err := errors.Join(firstErr, lastErr); err != nil || last == 0 {
		return err
	}
	for index := min(first, s.snapshot.Index+1); index <= last; index++ {
		var entry raft.Log
		if err := s.GetLog(index, &entry); err != nil {
			return fmt.Errorf("read log entry %d: %w", index, err)
		}
		s.entrySizes.addEntries(&entry)
	}
	return nil
}

func (s *store) Close() error { return errors.Join(s.BoltStore.Close(), s.lock.Unlock()) }

func (s *store) GetLog(index uint64, entry *raft.Log) error {
	if err := s.BoltStore.GetLog(index, entry); err != nil {
		return err
	}
	return verifyEntry(entry)
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.BoltStore.StoreLogs(entries); err != nil {
		return err
	}
	s.entrySizes.addEntries(entries...)
	s.setLastEntry(getPosition(entries[len(entries)-1]))
	return nil
}

func (s *store) DeleteRange(first, last uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.deleteEntries(first, last)
}

// deleteEntries requires writeMutex, once the store is shared.
func (s *store) deleteEntries(first, last uint64) error {
	if err := s.BoltStore.DeleteRange(first, last); err != nil {
		return err
	}
	s.entrySizes.deleteRange(first, last)
	return s.reloadLastEntry()
}

func (s *store) reloadLastEntry() error {
	var entry raft.Log
	index, err := s.LastIndex()
	if err == nil && index > 0 {
		err = s.GetLog(index, &entry)
	}
	if err == nil {
		s.setLastEntry(getPosition(&entry))
	}
	return err
}

func (s *store) setLastEntry(last position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastEntry = last
}

func (s *store) getLastPosition() position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maxPosition(s.lastEntry, s.snapshot)
}

func (s *store) getTerm() (uint64, error) {
	term, err := s.GetUint64([]byte(keyCurrentTerm))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return 0, nil
	}
	return term, err
}

// abstainThrough makes Raft reject leaders below term and grant no vote in it.
// A crash between the writes is harmless, because every start repeats them.
func (s *store) abstainThrough(term uint64) error {
	const noCandidate = "\x00"
	if err := s.Set([]byte(keyLastVoteCandidate), []byte(noCandidate)); err != nil {
		return err
	}
	if err := s.SetUint64([]byte(keyLastVoteTerm), term); err != nil {
		return err
	}
	return s.SetUint64([]byte(keyCurrentTerm), term)
}

// loadJSON leaves value unchanged if key is absent.
func (s *store) loadJSON(key string, value any) error {
	content, err := s.Get([]byte(key))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (s *store) saveJSON(key string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.Set([]byte(key), content)
}
