package store

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// publishCopy makes the bytes, the metadata and the tree durable, and only then calls
// createName with the path in chunks/.
func (s *Store) publishCopy(metadata *metadata, tree []byte, syncBytes func() error, createName func(path string) error) error {
	version := metadata.Version
	if s.HasCopy(version) {
		return fmt.Errorf("version %d: %w", version, ErrAlreadyHeld)
	}
	err := s.TrackOperation(func() error {
		// Concurrent fsyncs share a commit of the file system's journal.
		var group errgroup.Group
		group.Go(syncBytes)
		group.Go(func() error { return s.writeTree(version, tree) })
		group.Go(func() error {
			return errors.Join(writeSynced(s.getPath(metadataDirectory, version), metadata.encode()), s.syncDirectory(metadataDirectory))
		})
		if err := group.Wait(); err != nil {
			return err
		}
		return errors.Join(createName(s.getPath(chunksDirectory, version)), s.syncDirectory(chunksDirectory))
	})
	if err != nil {
		return errors.Join(classifyError(err), s.removeFiles(version))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[version] = &entry{Copy: metadata.Copy, sha256: metadata.sha256}
	return nil
}
