package consensus

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// store is a node's durable state. It implements raft.LogStore, raft.StableStore
// and raft.SnapshotStore, and knows its last position whether or not Raft runs.
type store struct {
	*database
	*raft.FileSnapshotStore
	directory  string
	members    []string
	lock       *flock.Flock
	entrySizes entrySizes
	disk       *diskMonitor
	mark       *markFile
	// onCommand is Config.OnStoredCommand.
	onCommand func(term uint64, data []byte)
	// checkpointDamaged wakes the compactor.
	checkpointDamaged signal

	// writeMutex serializes changes to the log and the set of checkpoints.
	writeMutex sync.Mutex
	// mutex guards the fields below, and is never held during I/O.
	mutex     sync.Mutex
	term      uint64
	lastEntry position
	vote      vote
	// checkpoint is the zero value if there is none.
	checkpoint          raft.SnapshotMeta
	isCheckpointDamaged bool
}

func openStore(config *Config, disk *diskMonitor, mark *markFile, logger hclog.Logger) (*store, error) {
	members := config.listMemberNames()
	lock, err := lockDirectory(config.Directory, manifest{FormatVersion: formatVersion, Name: config.Name, Members: members})
	if err != nil {
		return nil, err
	}
	s := &store{directory: config.Directory, members: members, lock: lock, disk: disk, mark: mark, checkpointDamaged: newSignal(), onCommand: config.OnStoredCommand}
	next, err := s.moveHistoryFiles()
	if err == nil {
		err = convertPanic(func() error { return s.openDatabase(filepath.Join(config.Directory, logFileName)) })
	}
	if err != nil {
		return nil, errors.Join(describeCorruption(err), lock.Unlock())
	}
	err = convertPanic(func() error { return s.load(next, logger) })
	if err != nil {
		return nil, errors.Join(describeCorruption(err), s.Close())
	}
	return s, nil
}

func (s *store) openDatabase(path string) (err error) {
	err = verifyDatabase(path)
	if errors.Is(err, errMetaPageDamaged) {
		// A power loss can tear that page, so it must not prevent the start.
		err = s.recordDataLoss()
	}
	if err != nil {
		return fmt.Errorf("verify %s: %w", logFileName, err)
	}
	s.database, err = openDatabase(path)
	return err
}

func (s *store) load(next *nextHistory, logger hclog.Logger) error {
	if next != nil {
		if err := s.finishHistoryChange(next); err != nil {
			return err
		}
	}
	if err := s.loadTerm(); err != nil {
		return err
	}
	if err := s.openCheckpoints(logger); err != nil {
		return err
	}
	if err := s.verifyLog(); err != nil {
		return err
	}
	if err := s.reloadLastEntry(); err != nil {
		return err
	}
	if s.getLastPosition() == (position{}) {
		if err := s.StoreLog(buildMembershipEntry(s.members)); err != nil {
			return err
		}
	}
	return errors.Join(fsync.SyncPath(s.directory), fsync.SyncPath(filepath.Dir(s.directory)))
}

// buildMembershipEntry returns entry 1, which is the same in every log. Writing
// it decides nothing: the recovery rule lets such a log win an election only if
// both peers are empty too, so bootstrap needs no protocol of its own.
func buildMembershipEntry(members []string) *raft.Log {
	return &raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(buildConfiguration(members))}
}

func buildConfiguration(members []string) (configuration raft.Configuration) {
	for _, name := range members {
		configuration.Servers = append(configuration.Servers, raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return configuration
}

func (s *store) Close() error { return errors.Join(s.database.Close(), s.lock.Unlock()) }

func (s *store) GetLog(index uint64, entry *raft.Log) error {
	isMissing := false
	err := s.disk.runOperation("reading the log", func() error {
		err := s.readEntry(index, entry)
		isMissing = errors.Is(err, raft.ErrLogNotFound)
		switch {
		case isMissing && !s.entrySizes.hasEntry(index):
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

// updateMark follows each durable change of the term or the last position, and
// precedes the vote or acknowledgement that depends on it.
func (s *store) updateMark() error {
	return s.disk.runOperation("writing the recovery mark", func() error {
		return s.mark.update(func(content *mark) {
			content.Term, content.Last = s.getTerm(), s.getLastPosition()
			content.UpdateCount++
		})
	})
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *store) StoreLogs(entries []*raft.Log) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.disk.runWrite("appending to the log", func() error { return s.writeEntries(entries) })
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
	// This comes first, so that GetLog does not take a deleted entry for a lost one.
	s.entrySizes.deleteRange(first, last)
	err := s.disk.runWrite("deleting log entries", func() error { return s.removeEntries(first, last) })
	if err != nil {
		return err
	}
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
	return maxPosition(s.lastEntry, getCheckpointPosition(&s.checkpoint))
}
