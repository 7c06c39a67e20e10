package chunkstore

import (
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
)

// Format 1 named all files by version, and had hard links between copies with the same bytes. Each
// step of the migration is one rename, and listStoredCopies accepts every state in between. So a copy
// that cannot be migrated, because it is unreadable or the disk is full, stays usable until the next Open.

// migrateFormat1 gives the files of each copy the names of the current format.
func (s *Store) migrateFormat1() error {
	copies, err := s.listStoredCopies()
	if err != nil {
		return err
	}
	for index, stored := range copies {
		if stored.sha256 != "" {
			continue
		}
		if header, err := readHeader(s.getMetadataPath(stored.version, ""), stored.version); err == nil {
			sha256 := hex.EncodeToString(header.SHA256[:])
			if os.Rename(s.getMetadataPath(stored.version, ""), s.getMetadataPath(stored.version, sha256)) == nil {
				copies[index].sha256 = sha256
			}
		}
	}
	// Only the new name of a metadata file refers to the new name of its chunk.
	if err := s.syncDirectory(metadataDirectory); err != nil {
		return err
	}
	for _, stored := range copies {
		if stored.sha256 != "" && stored.contentName != stored.sha256 {
			s.migrateContent(stored)
		}
	}
	return nil
}

// migrateContent keeps an intact one of two files that should have the same bytes.
func (s *Store) migrateContent(stored storedCopy) {
	formerPath, path := s.getPath(chunksDirectory, stored.version), filepath.Join(s.directory, chunksDirectory, stored.sha256)
	isIntact := func(path string) bool {
		metadata, err := s.readMetadata(s.getMetadataPath(stored.version, stored.sha256), stored.version)
		return err == nil && s.verifyOnDisk(context.Background(), path, metadata, nil) == nil
	}
	_, err := os.Lstat(path)
	switch {
	case err == nil && (isSameFile(formerPath, path) || isIntact(path)):
		// The rename that created path has to be durable first.
		if s.syncDirectory(chunksDirectory) == nil {
			_ = os.Remove(formerPath)
		}
	case os.IsNotExist(err) || isIntact(formerPath):
		if os.Rename(formerPath, path) == nil {
			_ = os.Rename(s.getPath(treesDirectory, stored.version), filepath.Join(s.directory, treesDirectory, stored.sha256))
		}
	}
}

func isSameFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}
