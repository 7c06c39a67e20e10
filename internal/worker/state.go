package worker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	chunkstore "github.com/fathom-archive/chunksched/internal/worker/store"
)

const (
	stateFileName = "worker.json"
	stateFormat   = 1
)

// storedState is what a worker remembers besides its chunks and its identity.
type storedState struct {
	Format int    `json:"format"`
	Epoch  uint64 `json:"epoch"`
	// Number is the first applied in Epoch. Earlier releases did not store it.
	Number       uint64   `json:"number,omitempty"`
	Leaving      bool     `json:"leaving"`
	RevokedNodes []string `json:"revoked_nodes"`
	// Limits are in force, and Configured are those of the last Config.
	Limits     Limits `json:"limits"`
	Configured Limits `json:"configured"`
}

// applyConfigured lets the later change of each limit win: a value set at run time
// survives a restart with the same configuration, and yields to a new one.
func (s *storedState) applyConfigured(configured Limits) {
	if configured.Capacity != s.Configured.Capacity {
		s.Limits.Capacity = configured.Capacity
	}
	if configured.DownloadBudget != s.Configured.DownloadBudget {
		s.Limits.DownloadBudget = configured.DownloadBudget
	}
	if configured.UploadLimit != s.Configured.UploadLimit {
		s.Limits.UploadLimit = configured.UploadLimit
	}
	s.Configured = configured
}

// stateFile holds the storedState of a data directory.
type stateFile struct {
	store *chunkstore.Store
	path  string
	// writeMutex orders the updates. Readers do not take it, because a write can hang.
	writeMutex sync.Mutex
	state      atomic.Pointer[storedState]
}

func openStateFile(store *chunkstore.Store, directory string) (*stateFile, error) {
	file, state := &stateFile{store: store, path: filepath.Join(directory, stateFileName)}, &storedState{Format: stateFormat}
	file.state.Store(state)
	data, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err == nil {
		err = json.Unmarshal(data, state)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", file.path, err)
	}
	if state.Format != stateFormat {
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d", file.path, state.Format, stateFormat)
	}
	return file, nil
}

func (f *stateFile) getState() storedState { return *f.state.Load() }

// updateState applies change durably or not at all. It writes only if the state
// differs, so that a worker restarts on a full disk.
func (f *stateFile) updateState(change func(state *storedState)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	next := f.getState()
	previousData, previousErr := json.Marshal(next)
	change(&next)
	data, err := json.Marshal(next)
	err = errors.Join(previousErr, err)
	if err != nil || slices.Equal(data, previousData) {
		return err
	}
	err = f.store.TrackOperation(func() error { return fsync.WriteFile(f.path, data, 0o644) })
	if err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	f.state.Store(&next)
	return nil
}
