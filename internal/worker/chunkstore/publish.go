package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// unpinTimeout limits the wait for the reads of an unreadable copy that is being replaced.
const unpinTimeout = time.Minute

// publishCopy makes the bytes, the metadata and the tree durable, and only then calls
// createName with the path in chunks/.
func (s *Store) publishCopy(metadata *metadata, tree []byte, syncBytes func() error, createName func(path string) error) error {
	version := metadata.Version
	if err := s.deleteUnreadableCopy(version, syncBytes); err != nil {
		return err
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

// checkWritable fails if version has a copy, unless that is unreadable and can be deleted.
func (s *Store) checkWritable(version uint64) error {
	switch {
	case !s.HasCopy(version):
		return nil
	case s.IsUnreadable(version):
		return ignoreNotExist(s.CheckInodes(version))
	}
	return fmt.Errorf("version %d: %w", version, ErrAlreadyHeld)
}

// deleteUnreadableCopy first makes the verified bytes that replace the copy durable, with syncBytes.
func (s *Store) deleteUnreadableCopy(version uint64, syncBytes func() error) error {
	if err := s.checkWritable(version); err != nil || !s.HasCopy(version) {
		return err
	}
	if err := s.TrackOperation(syncBytes); err != nil {
		return classifyError(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), unpinTimeout)
	defer cancel()
	return s.Delete(ctx, version)
}
