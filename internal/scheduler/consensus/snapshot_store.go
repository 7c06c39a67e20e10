package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// An older snapshot is useless once the log after it is compacted; the peers are the redundancy.
const retainedSnapshotCount = 1

func (s *store) openSnapshots(directory string, logger hclog.Logger) (err error) {
	if s.FileSnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(directory, retainedSnapshotCount, logger); err != nil {
		return err
	}
	if err := removePartialSnapshots(directory); err != nil {
		return err
	}
	snapshots, err := s.List()
	if err != nil || len(snapshots) == 0 {
		return err
	}
	return s.adoptSnapshot(position{Term: snapshots[0].Term, Index: snapshots[0].Index}, snapshots[0].Size)
}

// adoptSnapshot records a durable snapshot, and deletes the entries up to it
// unless the log leads to it. The library keeps them, although they may be
// uncommitted entries of a deposed leader, and would replicate them later.
func (s *store) adoptSnapshot(snapshot position, size int64) error {
	s.mutex.Lock()
	s.snapshot, s.snapshotSize = snapshot, size
	s.mutex.Unlock()

	var entry raft.Log
	if err := s.GetLog(snapshot.Index, &entry); err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	if getPosition(&entry) == snapshot {
		return s.updateMark()
	}
	return s.deleteEntries(0, snapshot.Index)
}

func (s *store) getSnapshot() (last position, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshot, s.snapshotSize
}

func (s *store) Create(version raft.SnapshotVersion, index, term uint64, configuration raft.Configuration, configurationIndex uint64, transport raft.Transport) (raft.SnapshotSink, error) {
	var sink raft.SnapshotSink
	err := s.disk.runCheckpointStep(func() (err error) {
		sink, err = s.FileSnapshotStore.Create(version, index, term, configuration, configurationIndex, transport)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &snapshotSink{SnapshotSink: sink, store: s, position: position{Term: term, Index: index}}, nil
}

// Open verifies the checksum of the whole checkpoint.
func (s *store) Open(id string) (meta *raft.SnapshotMeta, content io.ReadCloser, err error) {
	err = s.disk.runCheckpointStep(func() (err error) {
		meta, content, err = s.FileSnapshotStore.Open(id)
		return err
	})
	return meta, content, err
}

// snapshotSink tells the store about a completed snapshot.
type snapshotSink struct {
	raft.SnapshotSink
	store    *store
	position position
	size     int64
}

func (s *snapshotSink) Write(data []byte) (count int, err error) {
	err = s.store.disk.runCheckpointStep(func() (err error) {
		count, err = s.SnapshotSink.Write(data)
		return err
	})
	s.size += int64(count)
	return count, err
}

func (s *snapshotSink) Cancel() error { return s.store.disk.runCheckpointStep(s.SnapshotSink.Cancel) }

// Close fails if a newer snapshot arrived from the leader in the meantime:
// the library would otherwise move its snapshot index backward.
func (s *snapshotSink) Close() error {
	if err := s.store.disk.runCheckpointStep(s.SnapshotSink.Close); err != nil {
		return err
	}
	s.store.disk.recordCheckpoint()
	s.store.writeMutex.Lock()
	defer s.store.writeMutex.Unlock()
	if newest, _ := s.store.getSnapshot(); s.position.isBefore(newest) {
		return fmt.Errorf("snapshot at index %d is superseded by the one at index %d", s.position.Index, newest.Index)
	}
	return s.store.adoptSnapshot(s.position, s.size)
}

// removePartialSnapshots deletes what a crash left behind, which the library never does.
func removePartialSnapshots(directory string) error {
	snapshotDirectory := filepath.Join(directory, "snapshots")
	entries, err := os.ReadDir(snapshotDirectory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".tmp" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(snapshotDirectory, entry.Name())))
		}
	}
	return err
}
