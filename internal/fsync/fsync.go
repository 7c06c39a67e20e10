// Package fsync flushes files and directories to stable storage.
package fsync

import (
	"errors"
	"os"
)

// SyncPath makes a file's contents durable, or the names in a directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
