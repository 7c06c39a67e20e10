// Package fsync flushes files and directories to stable storage.
package fsync

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// SyncPath makes a file's contents durable, or the names in a directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = file.Sync()
	if errors.Is(err, syscall.EINVAL) {
		// Some network and shared file systems cannot flush a directory.
		if info, statErr := file.Stat(); statErr == nil && info.IsDir() {
			err = nil
		}
	}
	return errors.Join(err, file.Close())
}

// WriteFile replaces a file atomically and durably. Package renameio does not flush the rename.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncPath(directory)
}
