package consensus

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/markdir"
)

const (
	markFormatVersion = 1
	// markSize is one page, so that a killed process leaves a whole mark.
	markSize      = 4096
	markExtension = ".mark"
	// orphanedMarkAge is the age at which the mark of a deleted data directory is removed.
	orphanedMarkAge = 24 * time.Hour
)

// mark is the proof that a disk has lost nothing; see docs/recovery-rule.md. It needs
// no vote, because every start abstains in the stored term.
type mark struct {
	FormatVersion int    `json:"format_version"`
	BootID        string `json:"boot_id"`
	Directory     string `json:"directory"`
	// Incarnation identifies the recovery after which the mark was created.
	Incarnation string `json:"incarnation"`
	// PeerIncarnations has the latest incarnation of each peer.
	PeerIncarnations map[string]string `json:"peer_incarnations"`
	Term             uint64            `json:"term"`
	Last             position          `json:"last"`
	// UpdateCount is the number of updates of Term and Last, and Observations has each peer's; see rewind.go.
	UpdateCount  uint64                 `json:"update_count"`
	Observations map[string]observation `json:"observations"`
}

// markFile stores a mark in memory that outlives the process, but not the boot.
type markFile struct {
	// directory is empty if this machine can hold no mark.
	directory, name string
	logger          *slog.Logger

	// writeMutex orders the writes. mutex guards the fields below, and is never held during I/O.
	writeMutex, mutex sync.Mutex
	content           mark
	// path is empty until activate.
	path     string
	isStored bool
	// abandonedPaths holds the files that this process does not update, until they are invalidated.
	abandonedPaths []string
	// storedUpdateCount follows content once the file has it, and content follows observations at each update.
	storedUpdateCount uint64
	observations      map[string]observation
	// endedIncarnations holds those after which a peer has answered with another.
	endedIncarnations map[string]bool
}

func openMarkFile(config *Config, logger *slog.Logger) *markFile {
	file := &markFile{name: config.Name, logger: logger, content: mark{FormatVersion: markFormatVersion, PeerIncarnations: map[string]string{}}}
	file.observations, file.endedIncarnations = map[string]observation{}, map[string]bool{}
	if config.MarkDirectory == "" {
		return file
	}
	bootID, bootErr := markdir.ReadBootID()
	dataDirectory, pathErr := filepath.Abs(config.Directory)
	if err := errors.Join(bootErr, pathErr, markdir.Create(config.MarkDirectory)); err != nil {
		logger.Warn("cannot keep a recovery mark, so a restart will need both other schedulers", "error", err)
		return file
	}
	file.directory, file.content.Directory, file.content.BootID = config.MarkDirectory, dataDirectory, bootID
	removeOrphanedMarks(file.directory)
	return file
}

// removeOrphanedMarks ignores errors: each costs one page of memory.
func removeOrphanedMarks(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*"+markExtension))
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || time.Since(info.ModTime()) < orphanedMarkAge {
			continue
		}
		stored, _ := readMark(path)
		if _, err := os.Stat(stored.Directory); errors.Is(err, os.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}

func readMark(path string) (stored mark, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, err
}

// getPath separates the clusters, schedulers and data directories of one machine.
func (f *markFile) getPath(historyID string) string {
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", historyID, f.name, f.content.Directory))
	return filepath.Join(f.directory, fmt.Sprintf("%x%s", key, markExtension))
}

// load returns the mark that an earlier process left in this boot, or nil.
func (f *markFile) load(historyID string) *mark {
	if f.directory == "" {
		return nil
	}
	stored, err := readMark(f.getPath(historyID))
	if err != nil || stored.FormatVersion != markFormatVersion || stored.BootID != f.content.BootID {
		return nil
	}
	return &stored
}

// inheritContent continues what an earlier process stored.
func (f *markFile) inheritContent(stored *mark) error {
	return f.update(func(content *mark) {
		// v0.2.0 drops the count, even at a start that it refuses. The time exceeds every count that a peer has observed.
		content.UpdateCount = cmp.Or(stored.UpdateCount, uint64(time.Now().UnixMicro()))
		maps.Copy(content.PeerIncarnations, stored.PeerIncarnations)
		maps.Copy(f.observations, stored.Observations)
	})
}

// activate creates the file. The disk must hold all that this name has promised.
func (f *markFile) activate(historyID, incarnation string) error {
	return f.update(func(content *mark) {
		content.Incarnation = incarnation
		if f.directory != "" {
			f.path = f.getPath(historyID)
		}
	})
}

// listPaths returns the marks of the data directory. An empty disk has no historyID, so any of them may be its own.
func (f *markFile) listPaths(historyID string) []string {
	if f.directory == "" {
		return nil
	}
	if historyID != "" {
		return []string{f.getPath(historyID)}
	}
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*"+markExtension))
	return slices.DeleteFunc(paths, func(path string) bool {
		stored, err := readMark(path)
		// An I/O error may end later, whereas invalid JSON never becomes a proof.
		return stored.Directory != f.content.Directory && !errors.As(err, new(*os.PathError))
	})
}

// deactivate stops the updates, and invalidates the file and those of otherPaths.
func (f *markFile) deactivate(otherPaths ...string) {
	// After an error, the update that precedes the next promise tries again.
	_ = f.update(func(*mark) {
		f.abandonedPaths = append(append(f.abandonedPaths, f.path), otherPaths...)
		f.path, f.isStored = "", false
	})
}

// invalidateAbandonedMarks requires writeMutex. Such a mark can neither be confirmed nor
// confirm a peer's, but its term and position still reveal an older disk.
func (f *markFile) invalidateAbandonedMarks() error {
	for ; len(f.abandonedPaths) > 0; f.abandonedPaths = f.abandonedPaths[1:] {
		path := f.abandonedPaths[0]
		stored, err := readMark(path)
		stored.Incarnation, stored.PeerIncarnations = rand.Text(), nil
		if err == nil && f.writeMark(path, stored) == nil {
			continue
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// update changes the mark. It fails only if an outdated file remains.
func (f *markFile) update(change func(*mark)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	change(&f.content)
	f.content.Observations = maps.Clone(f.observations)
	f.mutex.Unlock()
	if err := f.storeContent(); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.storedUpdateCount = f.content.UpdateCount
	return nil
}

// storeContent requires writeMutex, and removes a file that it cannot write.
func (f *markFile) storeContent() error {
	if err := f.invalidateAbandonedMarks(); err != nil || f.path == "" {
		return err
	}
	writeErr := f.writeMark(f.path, f.content)
	if writeErr != nil && f.isStored {
		f.logger.Warn("cannot update the recovery mark, so a restart will need both other schedulers", "error", writeErr)
	}
	f.mutex.Lock()
	f.isStored = writeErr == nil
	f.mutex.Unlock()
	if writeErr == nil {
		return nil
	}
	if _, err := os.Lstat(f.path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return os.Remove(f.path)
}

func (f *markFile) writeMark(path string, content mark) error {
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, os.ErrNotExist) {
		// systemd-logind also removes the directory, when its user logs out.
		err = markdir.Create(f.directory)
		if err == nil {
			file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		}
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s", markSize, encoded)
	return errors.Join(err, file.Close())
}

// getIncarnations returns the stored mark's own incarnation, which is empty if there is none, and those of the peers.
func (f *markFile) getIncarnations() (own string, peers map[string]string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStored {
		own = f.content.Incarnation
	}
	return own, maps.Clone(f.content.PeerIncarnations)
}
