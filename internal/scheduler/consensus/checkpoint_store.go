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

// checkpointDirectoryName is chosen by hashicorp/raft, which calls a checkpoint a snapshot.
const checkpointDirectoryName = "snapshots"

func getCheckpointPosition(meta *raft.SnapshotMeta) position {
	return position{Term: meta.Term, Index: meta.Index}
}

// openCheckpoints keeps only the newest checkpoint. An older one is useless once the
// log after it is compacted; the peers are the redundancy.
func (s *store) openCheckpoints(logger hclog.Logger) (err error) {
	// The library would choose what to delete by metadata that may be damaged.
	if s.FileSnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(s.directory, math.MaxInt, logger); err != nil {
		return err
	}
	checkpoints, err := s.FileSnapshotStore.List()
	if err != nil {
		return err
	}
	if len(checkpoints) > 0 {
		if err := s.verifyCheckpointMeta(checkpoints[0]); err != nil {
			return fmt.Errorf("meta.json of checkpoint %q: %w", checkpoints[0].ID, err)
		}
		if err := s.adoptCheckpoint(checkpoints[0]); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(filepath.Join(s.directory, checkpointDirectoryName))
	for _, entry := range entries {
		// A crash leaves these behind.
		isOlder := slices.IndexFunc(checkpoints, func(meta *raft.SnapshotMeta) bool { return meta.ID == entry.Name() }) > 0
		if isOlder || filepath.Ext(entry.Name()) == ".tmp" {
			err = errors.Join(err, s.removeCheckpoint(entry.Name()))
		} else if entry.IsDir() && len(checkpoints) == 0 {
			return fmt.Errorf("meta.json of checkpoint %q is unreadable", entry.Name())
		}
	}
	return err
}

func (s *store) removeCheckpoint(id string) error {
	return os.RemoveAll(filepath.Join(s.directory, checkpointDirectoryName, id))
}

// verifyCheckpointMeta checks the fields that the library's checksum omits. The ID, which
// is the name of the checkpoint's directory, repeats the position.
func (s *store) verifyCheckpointMeta(meta *raft.SnapshotMeta) error {
	content, err := os.Stat(filepath.Join(s.directory, checkpointDirectoryName, meta.ID, "state.bin"))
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

// adoptCheckpoint records a durable checkpoint, and deletes the entries up to it
// unless the log leads to it. The library keeps them, although they may be
// uncommitted entries of a deposed leader, and would replicate them later.
func (s *store) adoptCheckpoint(meta *raft.SnapshotMeta) error {
	s.mutex.Lock()
	s.checkpoint, s.isCheckpointDamaged = *meta, false
	s.mutex.Unlock()

	var entry raft.Log
	if err := s.GetLog(meta.Index, &entry); err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	if getPosition(&entry) == getCheckpointPosition(meta) {
		return s.updateMark()
	}
	return s.deleteEntries(0, meta.Index)
}

func (s *store) getCheckpointMeta() *raft.SnapshotMeta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.checkpoint)
}

func (s *store) getCheckpoint() (last position, size int64) {
	meta := s.getCheckpointMeta()
	return getCheckpointPosition(meta), meta.Size
}

// needsNewCheckpoint reports whether the newest checkpoint has failed to open.
func (s *store) needsNewCheckpoint() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isCheckpointDamaged
}

// List answers from memory, so that later damage to meta.json has no effect.
func (s *store) List() ([]*raft.SnapshotMeta, error) {
	if meta := s.getCheckpointMeta(); meta.ID != "" {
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
	return &checkpointSink{SnapshotSink: sink, store: s, meta: meta}, nil
}

// Open verifies the checksum of the whole checkpoint. After a failure, the compactor writes a new one from memory.
func (s *store) Open(id string) (meta *raft.SnapshotMeta, content io.ReadCloser, err error) {
	if meta = s.getCheckpointMeta(); meta.ID != id {
		return nil, nil, fmt.Errorf("checkpoint %q is superseded by %q", id, meta.ID)
	}
	err = s.disk.runCheckpointStep(func() (err error) {
		_, content, err = s.FileSnapshotStore.Open(id)
		return err
	})
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isCheckpointDamaged = s.isCheckpointDamaged || s.checkpoint.ID == id
		s.checkpointDamaged.notify()
		return nil, nil, fmt.Errorf("open checkpoint %q: %w", id, err)
	}
	return meta, content, nil
}

// checkpointSink tells the store about a completed checkpoint.
type checkpointSink struct {
	raft.SnapshotSink
	store *store
	meta  raft.SnapshotMeta
}

func (s *checkpointSink) Write(data []byte) (count int, err error) {
	err = s.store.disk.runCheckpointStep(func() (err error) {
		count, err = s.SnapshotSink.Write(data)
		return err
	})
	s.meta.Size += int64(count)
	return count, err
}

func (s *checkpointSink) Cancel() error { return s.store.disk.runCheckpointStep(s.SnapshotSink.Cancel) }

// Close fails if a newer checkpoint arrived from the leader in the meantime:
// the library would otherwise move its checkpoint index backward.
func (s *checkpointSink) Close() error {
	if err := s.store.disk.runCheckpointStep(s.SnapshotSink.Close); err != nil {
		return err
	}
	s.store.disk.recordCheckpoint()
	s.store.writeMutex.Lock()
	defer s.store.writeMutex.Unlock()
	previous := s.store.getCheckpointMeta()
	if getCheckpointPosition(&s.meta).isBefore(getCheckpointPosition(previous)) {
		err := fmt.Errorf("checkpoint at index %d is superseded by the one at index %d", s.meta.Index, previous.Index)
		return errors.Join(err, s.store.removeCheckpoint(s.meta.ID))
	}
	// Raft closes a sink again after Persist.
	if err := s.store.adoptCheckpoint(&s.meta); err != nil || previous.ID == "" || previous.ID == s.meta.ID {
		return err
	}
	// Raft must adopt the checkpoint in any case, and the next start repeats the removal.
	_ = s.store.disk.runCheckpointStep(func() error { return s.store.removeCheckpoint(previous.ID) })
	return nil
}
