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
	disk       *diskMonitor
	mark       *markFile

	// writeMutex serializes changes to the log and the set of snapshots.
	writeMutex sync.Mutex
	// mutex guards the fields below, and is never held during I/O.
	mutex        sync.Mutex
	term         uint64
	lastEntry    position
	snapshot     position
	snapshotSize int64
}

func openStore(config *Config, disk *diskMonitor, mark *markFile, logger hclog.Logger) (*store, error) {
	members := config.listMemberNames()
	lock, err := lockDirectory(config.Directory, manifest{FormatVersion: formatVersion, Name: config.Name, Members: members})
	if err != nil {
		return nil, err
	}
	s := &store{lock: lock, disk: disk, mark: mark}
	err = convertPanic(func() error { return s.openDatabase(filepath.Join(config.Directory, logFileName)) })
	if err != nil {
		return nil, errors.Join(describeCorruption(err), lock.Unlock())
	}
	err = convertPanic(func() error { return s.load(config.Directory, members, logger) })
	if err != nil {
		return nil, errors.Join(describeCorruption(err), s.Close())
	}
	return s, nil
}

func (s *store) openDatabase(path string) (err error) {
	if err := verifyDatabase(path); err != nil {
		return fmt.Errorf("verify %s: %w", logFileName, err)
	}
	// The freelist is large after a compaction; writing it would slow every commit.
	options := &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}
	s.BoltStore, err = raftboltdb.New(raftboltdb.Options{Path: path, BoltOptions: options, MsgpackUseNewTimeFormat: true})
	return err
}

func (s *store) load(directory string, members []string, logger hclog.Logger) error {
	term, err := s.GetUint64([]byte(keyCurrentTerm))
	if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return err
	}
	s.term = term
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
	isMissing := false
	err := s.disk.runOperation("reading the log", func() error {
		err := s.BoltStore.GetLog(index, entry)
		isMissing = errors.Is(err, raft.ErrLogNotFound)
		switch {
		case isMissing:
			return nil
		case err != nil:
			return err
		case entry.Index != index:
			return fmt.Errorf("log entry %d has the index %d", index, entry.Index)
		}
		return verifyEntry(entry)
	})
	if isMissing {
		return raft.ErrLogNotFound
	}
	return err
}

func (s *store) Set(key, value []byte) error {
	return s.disk.runWrite("writing "+string(key), func() error { return s.BoltStore.Set(key, value) })
}

func (s *store) SetUint64(key []byte, value uint64) error {
	err := s.disk.runWrite("writing "+string(key), func() error { return s.BoltStore.SetUint64(key, value) })
	if err != nil || string(key) != keyCurrentTerm {
		return err
	}
	s.mutex.Lock()
	s.term = value
	s.mutex.Unlock()
	return s.updateMark()
}

// updateMark follows each durable change of the term or the last position, and
// precedes the vote or acknowledgement that depends on it.
func (s *store) updateMark() error {
	return s.disk.runOperation("writing the recovery mark", func() error {
		return s.mark.update(func(content *mark) { content.Term, content.Last = s.getTerm(), s.getLastPosition() })
	})
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.disk.runWrite("appending to the log", func() error { return s.BoltStore.StoreLogs(entries) })
	if err != nil {
		return err
	}
	s.entrySizes.addEntries(entries...)
	return s.setLastEntry(getPosition(entries[len(entries)-1]))
}

func (s *store) DeleteRange(first, last uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.deleteEntries(first, last)
}

// deleteEntries requires writeMutex, once the store is shared.
func (s *store) deleteEntries(first, last uint64) error {
	err := s.disk.runWrite("deleting log entries", func() error { return s.BoltStore.DeleteRange(first, last) })
	if err != nil {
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
	if err != nil {
		return err
	}
	return s.setLastEntry(getPosition(&entry))
}

func (s *store) setLastEntry(last position) error {
	s.mutex.Lock()
	s.lastEntry = last
	s.mutex.Unlock()
	return s.updateMark()
}

func (s *store) getLastPosition() position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maxPosition(s.lastEntry, s.snapshot)
}

func (s *store) getTerm() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.term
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
