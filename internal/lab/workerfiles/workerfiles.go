// Package workerfiles finds the files of a worker's copies from outside its process, by their names alone.
package workerfiles

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// ListChunkPaths returns the path of each complete copy's bytes, by version. Versions
// with the same bytes have the same path. A missing dataDirectory has no copies.
func ListChunkPaths(dataDirectory string) (map[uint64]string, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, "metadata"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	paths := make(map[uint64]string, len(entries))
	for _, entry := range entries {
		digits, sha256, hasHash := strings.Cut(entry.Name(), ".")
		if version, err := strconv.ParseUint(digits, 10, 64); err == nil && hasHash {
			paths[version] = filepath.Join(dataDirectory, "chunks", sha256)
		}
	}
	return paths, nil
}

// FindPath returns the path of the version's file in subdirectory. Without a complete copy,
// the result for chunks, trees or metadata does not exist.
func FindPath(dataDirectory, subdirectory string, version uint64) string {
	name := strconv.FormatUint(version, 10)
	paths, _ := ListChunkPaths(dataDirectory) // The caller's use of the result fails too.
	if path, isComplete := paths[version]; isComplete {
		switch subdirectory {
		case "chunks", "trees":
			name = filepath.Base(path)
		case "metadata":
			name += "." + filepath.Base(path)
		}
	}
	return filepath.Join(dataDirectory, subdirectory, name)
}
