package disk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
)

func getCopyPath(directory string, version uint64) string {
	return workerfiles.FindPath(directory, completeDirectory, version)
}

// IsSameFile tells whether two versions in a worker's directory share one file.
func IsSameFile(directory string, version, otherVersion uint64) bool {
	info, err := os.Stat(getCopyPath(directory, version))
	otherInfo, otherErr := os.Stat(getCopyPath(directory, otherVersion))
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// FlipByte inverts a random byte of a complete chunk file in a worker's directory.
func FlipByte(directory string, version uint64, random *rand.Rand) error {
	file, err := os.OpenFile(getCopyPath(directory, version), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	value, offset := []byte{0}, random.Int64N(info.Size())
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	value[0] ^= 0xff
	_, err = file.WriteAt(value, offset)
	return err
}

// Copy copies the directory of a paused or stopped node, and returns the copy's path.
func Copy(directory string) (string, error) {
	path, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+".copy-")
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	return path, os.CopyFS(path, withoutSockets{os.DirFS(directory)})
}

// withoutSockets hides the Unix sockets of a file system, which cannot be copied.
type withoutSockets struct{ fs.FS }

func (f withoutSockets) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Type() == fs.ModeSocket }), err
}

// Replace moves a copy into the position of directory. No copy leaves it empty.
func Replace(directory, copyPath string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if copyPath == "" {
		return os.Mkdir(directory, 0o700)
	}
	return os.Rename(copyPath, directory)
}
