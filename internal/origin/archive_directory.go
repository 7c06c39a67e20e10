package origin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	temporaryFilePrefix = ".unfinished-"
	// temporaryFileLifetime is the age at which a temporary file counts as left by a crash.
	temporaryFileLifetime = time.Hour
)

// directoryStore is an ArchiveStore in a directory, which several processes may share.
type directoryStore struct {
	root string
	// durableDirectories holds the paths that createDirectory has synced.
	durableDirectories sync.Map
}

// NewDirectoryStore returns the store in root, which its first write creates.
func NewDirectoryStore(root string) ArchiveStore {
	return newDeadlineStore(&directoryStore{root: filepath.Clean(root)})
}

func (s *directoryStore) URL() string { return fileURLPrefix + s.root }

func (s *directoryStore) Create(_ context.Context, key string, content []byte) error {
	path := filepath.Join(s.root, key)
	directory := filepath.Dir(path)
	if err := s.createDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, temporaryFilePrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the target exists.
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return fsync.SyncPath(directory)
}

// createDirectory also syncs existing ancestors, whose creator may have crashed before it did.
func (s *directoryStore) createDirectory(directory string) error {
	if _, err := os.Stat(directory); err == nil {
		if _, isDurable := s.durableDirectories.Load(directory); isDurable {
			return nil
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for child := directory; filepath.Dir(child) != child; child = filepath.Dir(child) {
		if err := fsync.SyncPath(filepath.Dir(child)); err != nil && !isUnwritable(err) {
			return err
		}
	}
	s.durableDirectories.Store(directory, true)
	return nil
}

func (s *directoryStore) Read(_ context.Context, key string) ([]byte, error) {
	file, err := os.Open(filepath.Join(s.root, key))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readArchiveObject(file, maxArchiveReadBytes)
}

func (s *directoryStore) List(_ context.Context, directory, after string) ([]string, error) {
	path := filepath.Join(s.root, directory)
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryFilePrefix) {
			if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > temporaryFileLifetime {
				_ = os.Remove(filepath.Join(path, entry.Name())) // The next listing tries again.
			}
		} else if entry.Name() > after && !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	// A Create may be between its link and its fsync, or have crashed there.
	return names, fsync.SyncPath(path)
}

func (s *directoryStore) Delete(_ context.Context, key string) error {
	if err := os.Remove(filepath.Join(s.root, key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
