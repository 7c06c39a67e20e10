package consensus

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

const snapshotDirectoryName = "snapshots"

func getSnapshotPosition(meta *raft.SnapshotMeta) position {
	return position{Term: meta.Term, Index: meta.Index}
}

// openSnapshots keeps only the newest snapshot. An older one is useless once the
// log after it is compacted; the peers are the redundancy.
func (s *store) openSnapshots(logger hclog.Logger) (err error) {
	// The library would choose what to delete by metadata that may be damaged.
	if s.FileSnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(s.directory, math.MaxInt, logger); err != nil {
		return err
	}
	snapshots, err := s.FileSnapshotStore.List()
	if err != nil {
		return err
	}
	if len(snapshots) > 0 {
		if err := s.verifySnapshotMeta(snapshots[0]); err != nil {
			return fmt.Errorf("meta.json of checkpoint %q: %w", snapshots[0].ID, err)
		}
		if err := s.adoptSnapshot(snapshots[0]); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(filepath.Join(s.directory, snapshotDirectoryName))
	for _, entry := range entries {
		// A crash leaves these behind.
		isOlder := slices.IndexFunc(snapshots, func(meta *raft.SnapshotMeta) bool { return meta.ID == entry.Name() }) > 0
		if isOlder || filepath.Ext(entry.Name()) == ".tmp" {
			err = errors.Join(err, s.removeSnapshot(entry.Name()))
		} else if entry.IsDir() && len(snapshots) == 0 {
			return fmt.Errorf("meta.json of checkpoint %q is unreadable", entry.Name())
		}
	}
	return err
}

func (s *store) removeSnapshot(id string) error {
	return os.RemoveAll(filepath.Join(s.directory, snapshotDirectoryName, id))
}

// verifySnapshotMeta checks the fields that the library's checksum omits. The ID, which
// is the name of the snapshot's directory, repeats the position.
func (s *store) verifySnapshotMeta(meta *raft.SnapshotMeta) error {
	content, err := os.Stat(filepath.Join(s.directory, snapshotDirectoryName, meta.ID, "state.bin"))
	switch {
	case err != nil:
		return err
	case !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)):
		return fmt.Errorf("term %d and index %d do not match the ID", meta.Term, meta.Index)
	case meta.Size != content.Size():
		return fmt.Errorf("the size is %d, but state.bin has %d bytes", meta.Size, content.Size())
	case meta.Version != 1 || meta.ConfigurationIndex != 1:
		return fmt.Errorf("the version is %d and the configuration index %d, expected 1 and 1", meta.Version, meta.ConfigurationIndex)
	}
	return s.verifyConfiguration(meta.Configuration)
}

// adoptSnapshot records a durable snapshot, and deletes the entries up to it
// unless the log leads to it. The library keeps them, although they may be
// uncommitted entries of a deposed leader, and would replicate them later.
func (s *store) adoptSnapshot(meta *raft.SnapshotMeta) error {
	s.mutex.Lock()
	s.snapshot, s.isSnapshotDamaged = *meta, false
	s.mutex.Unlock()

	var entry raft.Log
	if err := s.GetLog(meta.Index, &entry); err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	if getPosition(&entry) == getSnapshotPosition(meta) {
		return s.updateMark()
	}
	return s.deleteEntries(0, meta.Index)
}

func (s *store) getSnapshotMeta() *raft.SnapshotMeta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.snapshot)
}

func (s *store) getSnapshot() (last position, size int64) {
	meta := s.getSnapshotMeta()
	return getSnapshotPosition(meta), meta.Size
}

// needsNewSnapshot reports whether the newest snapshot has failed to open.
func (s *store) needsNewSnapshot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSnapshotDamaged
}

// List answers from memory, so that later damage to meta.json has no effect.
func (s *store) List() ([]*raft.SnapshotMeta, error) {
	if meta := s.getSnapshotMeta(); meta.ID != "" {
		return []*raft.SnapshotMeta{meta}, nil
	}
	return nil, nil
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
	meta := raft.SnapshotMeta{Version: version, ID: sink.ID(), Index: index, Term: term, Configuration: configuration, ConfigurationIndex: configurationIndex}
	return &snapshotSink{SnapshotSink: sink, store: s, meta: meta}, nil
}

// Open verifies the checksum of the whole checkpoint. After a failure, the compactor writes a new one from memory.
func (s *store) Open(id string) (meta *raft.SnapshotMeta, content io.ReadCloser, err error) {
	if meta = s.getSnapshotMeta(); meta.ID != id {
		return nil, nil, fmt.Errorf("checkpoint %q is superseded by %q", id, meta.ID)
	}
	err = s.disk.runCheckpointStep(func() (err error) {
		_, content, err = s.FileSnapshotStore.Open(id)
		return err
	})
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isSnapshotDamaged = s.isSnapshotDamaged || s.snapshot.ID == id
		s.snapshotDamaged.notify()
		return nil, nil, fmt.Errorf("open checkpoint %q: %w", id, err)
	}
	return meta, content, nil
}

// snapshotSink tells the store about a completed snapshot.
type snapshotSink struct {
	raft.SnapshotSink
	store *store
	meta  raft.SnapshotMeta
}

func (s *snapshotSink) Write(data []byte) (count int, err error) {
	err = s.store.disk.runCheckpointStep(func() (err error) {
		count, err = s.SnapshotSink.Write(data)
		return err
	})
	s.meta.Size += int64(count)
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
	previous := s.store.getSnapshotMeta()
	if getSnapshotPosition(&s.meta).isBefore(getSnapshotPosition(previous)) {
		err := fmt.Errorf("snapshot at index %d is superseded by the one at index %d", s.meta.Index, previous.Index)
		return errors.Join(err, s.store.removeSnapshot(s.meta.ID))
	}
	// Raft closes a sink again after Persist.
	if err := s.store.adoptSnapshot(&s.meta); err != nil || previous.ID == "" || previous.ID == s.meta.ID {
		return err
	}
	// Raft must adopt the snapshot in any case, and the next start repeats the removal.
	_ = s.store.disk.runCheckpointStep(func() error { return s.store.removeSnapshot(previous.ID) })
	return nil
}
