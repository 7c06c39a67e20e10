package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	stateFileName = "worker.json"
	stateFormat   = 1
	// The reserve file is deleted to make room for the state on a full disk.
	reserveFileName = "worker.reserve"
	reserveSize     = 64 << 10
)

// storedState is what a worker remembers besides its chunks and its identity.
type storedState struct {
	Format int    `json:"format"`
	Epoch  uint64 `json:"epoch"`
	// Position is that of pb.Hello. It changes often, so it is in the first sector.
	Position []byte `json:"position,omitempty"`
	// Number is the first applied in Epoch. Earlier releases did not store it.
	Number         uint64   `json:"number,omitempty"`
	Leaving        bool     `json:"leaving"`
	RevokedNodes   []string `json:"revoked_nodes"`
	SchedulerNames []string `json:"scheduler_names,omitempty"`
	// ArchiveProof authenticates RevokedNodes.
	ArchiveProof *pb.ArchiveProof `json:"archive_proof,omitempty"`
	// Route names the relays through which other nodes dial this worker.
	Route *pb.WorkerRoute `json:"route,omitempty"`
	// Queries that began under earlier routes and settings still need RetainedTunnels and QueryDurations.
	RetainedTunnels []relay.RetainedTunnel `json:"retained_tunnels,omitempty"`
	QueryDurations  storedQueryDurations   `json:"query_durations,omitzero"`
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
	// written is the contents of the file.
	written []byte
}

// openStateFile writes nothing, so that a worker starts on a full disk. The next update stores configured.
func openStateFile(store *chunkstore.Store, directory string, configured Limits) (*stateFile, error) {
	file, state := &stateFile{store: store, path: filepath.Join(directory, stateFileName)}, &storedState{Format: stateFormat}
	var err error
	if file.written, err = os.ReadFile(file.path); err == nil {
		err = chunkstore.DecodeJSON(file.written, state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", file.path, err)
	}
	if state.Format != stateFormat {
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d", file.path, state.Format, stateFormat)
	}
	state.applyConfigured(configured)
	file.state.Store(state)
	return file, nil
}

func (f *stateFile) getState() storedState { return *f.state.Load() }

// updateState applies change durably or not at all. It writes only if the file differs.
func (f *stateFile) updateState(change func(state *storedState)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	next := f.getState()
	change(&next)
	data, err := chunkstore.EncodeJSON(next)
	// The padding keeps the length constant, for TryOverwrite.
	data = append(data, strings.Repeat(" ", fsync.SectorSize-len(data)%fsync.SectorSize)...)
	if err == nil && !slices.Equal(data, f.written) {
		// A write can fail after its rename.
		previous := f.written
		f.written = nil
		err = f.store.TrackOperation(func() error {
			// Every worker stores each position, and a replacement costs two commits of the file system's journal.
			if fsync.TryOverwrite(f.path, previous, data) {
				return nil
			}
			return f.writeFile(data)
		})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	f.written = data
	f.state.Store(&next)
	return nil
}

func (f *stateFile) writeFile(data []byte) error {
	reservePath := filepath.Join(filepath.Dir(f.path), reserveFileName)
	err := fsync.WriteFile(f.path, data, 0o644)
	if chunkstore.IsNoSpace(err) && os.Remove(reservePath) == nil {
		err = fsync.WriteFile(f.path, data, 0o644)
	}
	if info, statErr := os.Stat(reservePath); statErr != nil || info.Size() < reserveSize {
		// On a full disk, the reserve takes the space that is left.
		_ = os.WriteFile(reservePath, make([]byte, reserveSize), 0o644)
	}
	return err
}

func (w *worker) requestSave() {
	select {
	case w.saveRequests <- struct{}{}:
	default:
	}
}

// saveStateChanges stores the values that are in force before they are durable: at the
// start, at each request, and when the worker stops.
func (w *worker) saveStateChanges() {
	saveState := func() error {
		position := *w.position.Load()
		err := w.state.updateState(func(state *storedState) {
			state.Position = position
			state.ArchiveProof, state.Route = w.archiveProof.Load(), w.route.Load()
			state.RetainedTunnels, state.QueryDurations = w.tunnels.ListRetained(), w.queryDuration.exportState(time.Now())
			state.RevokedNodes, state.SchedulerNames = *w.revokedNodes.Load(), w.credentials.GetSchedulerNames()
		})
		if err == nil {
			w.runEvent(func(time.Duration) { w.core.SetStoredPosition(position) })
		}
		return err
	}
	for isRunning := true; w.retryFileOperation("store the worker's state", saveState) && isRunning; {
		select {
		case <-w.saveRequests:
		case <-w.ctx.Done():
			isRunning = false
		}
	}
}
