package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	// formatVersion covers the directory layout, entry headers and checkpoint headers.
	formatVersion = 1

	manifestFileName = "consensus.json"
	lockFileName     = "consensus.lock"
	logFileName      = "raft.db"
	probeFileName    = "probe"
	// incompleteFileName exists from a start on a disk that has lost data until the node has caught up.
	incompleteFileName = "incomplete"
)

// manifest says which node a directory belongs to.
type manifest struct {
	FormatVersion int      `json:"format_version"`
	Name          string   `json:"name"`
	Members       []string `json:"members"`
}

// lockDirectory creates directory, locks it and checks that it belongs to the expected node.
func lockDirectory(directory string, expected manifest) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !isLocked {
		return nil, errors.New("another process holds its lock")
	}
	if err := checkManifest(filepath.Join(directory, manifestFileName), expected); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

func checkManifest(path string, expected manifest) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if content, err = json.Marshal(expected); err != nil {
			return err
		}
		return fsync.WriteFile(path, append(content, '\n'), 0o600)
	}
	if err != nil {
		return err
	}
	var stored manifest
	if err := json.Unmarshal(content, &stored); err != nil {
		return describeCorruption(fmt.Errorf("%s: %w", manifestFileName, err))
	}
	if stored.FormatVersion != expected.FormatVersion {
		return describeCorruption(fmt.Errorf("it has format version %d, expected %d", stored.FormatVersion, expected.FormatVersion))
	}
	if stored.Name != expected.Name || !slices.Equal(stored.Members, expected.Members) {
		return describeCorruption(fmt.Errorf("it belongs to scheduler %q of %v, expected %q of %v", stored.Name, stored.Members, expected.Name, expected.Members))
	}
	return nil
}

func (s *store) recordDataLoss() error {
	return fsync.WriteFile(filepath.Join(s.directory, incompleteFileName), nil, 0o600)
}

func (s *store) hasLostData() (bool, error) {
	_, err := os.Stat(filepath.Join(s.directory, incompleteFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

func (s *store) clearDataLoss() error {
	return s.disk.runWrite("removing "+incompleteFileName, func() error {
		return errors.Join(os.RemoveAll(filepath.Join(s.directory, incompleteFileName)), fsync.SyncPath(s.directory))
	})
}

func describeCorruption(err error) error {
	return fmt.Errorf("%w; if the data is corrupt and the other two schedulers are healthy, empty the data directory and restart", err)
}
