package router

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	// clusterIDFile keeps a restarted gateway from serving the empty catalog of schedulers that have lost their disks.
	clusterIDFile = "cluster-id"
	// positionFile lets a restarted gateway reveal that the schedulers have lost a change that it has served.
	positionFile = "position"
	// storedValueInterval is the least time between two writes of one file.
	storedValueInterval = 250 * time.Millisecond
)

// storedValue keeps a small file up to date, and lets no query or update wait for the disk.
type storedValue struct {
	// path is empty without a data directory.
	path  string
	value atomic.Pointer[string]
	// wakeups has capacity 1.
	wakeups chan struct{}
}

// openStoredValue starts with "" if directory is empty or lacks the file.
func openStoredValue(directory, name string) (*storedValue, error) {
	stored := &storedValue{wakeups: make(chan struct{}, 1)}
	var content []byte
	if directory != "" {
		var err error
		stored.path = filepath.Join(directory, name)
		if content, err = os.ReadFile(stored.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	stored.value.Store(new(string(content)))
	return stored, nil
}

func (s *storedValue) getValue() string { return *s.value.Load() }

func (s *storedValue) setValue(value string) {
	if value == s.getValue() {
		return
	}
	s.value.Store(new(value))
	s.requestWrite()
}

func (s *storedValue) requestWrite() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}

// writeValues returns once ctx has ended, after one more attempt for an unwritten value.
func (s *storedValue) writeValues(ctx context.Context, logger *slog.Logger) {
	var written []byte
	for isLogged := false; s.path != "" && (ctx.Err() == nil || len(s.wakeups) > 0); {
		select {
		case <-ctx.Done():
			continue
		case <-s.wakeups:
		}
		var err error
		content := []byte(s.getValue())
		if !fsync.TryOverwrite(s.path, written, content) {
			err = fsync.WriteFile(s.path, content, 0o644)
		}
		if written = content; err != nil && ctx.Err() == nil {
			if !isLogged {
				logger.Warn("cannot write a file of the data directory; retrying", "path", s.path, "error", err)
			}
			written, isLogged = nil, true
			s.requestWrite()
		}
		ctxtime.Sleep(ctx, storedValueInterval)
	}
}
