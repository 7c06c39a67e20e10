// Package workerfiles finds the files of a worker's copies from outside its process, by their names alone.
package workerfiles

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// probeName is the regular file that a worker moves through each subdirectory to test its disk.
const probeName = "probe"

// ListEntries returns the entries of a subdirectory, without the disk probe. A missing subdirectory has none.
func ListEntries(dataDirectory, subdirectory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == probeName }), err
}

// ListPaths returns the paths of ListEntries. It omits those that it cannot read.
func ListPaths(dataDirectory, subdirectory string) (paths []string) {
	entries, _ := ListEntries(dataDirectory, subdirectory)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(dataDirectory, subdirectory, entry.Name()))
	}
	return paths
}

// CountDownloads counts the finished and unfinished downloads. An adopted copy is a symbolic link,
// and the temporary files of an adoption have an extension.
func CountDownloads(dataDirectory string) (int, error) {
	finished, finishedErr := ListEntries(dataDirectory, "chunks")
	finished = slices.DeleteFunc(finished, func(entry fs.DirEntry) bool { return entry.Type() == fs.ModeSymlink })
	unfinished, unfinishedErr := ListEntries(dataDirectory, "partial")
	unfinished = slices.DeleteFunc(unfinished, func(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) != "" })
	return len(finished) + len(unfinished), errors.Join(finishedErr, unfinishedErr)
}

// ListChunkPaths returns the path of each complete copy's bytes, by version. Versions
// with the same bytes have the same path. A missing dataDirectory has no copies.
func ListChunkPaths(dataDirectory string) (map[uint64]string, error) {
	entries, err := ListEntries(dataDirectory, "metadata")
	if err != nil {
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
