package chunkstore

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// unpinTimeout limits the wait for the reads of an unreadable copy that is being replaced.
const unpinTimeout = time.Minute

// temporarySuffix ends the names in partial/ that Open removes.
const temporarySuffix = ".tmp"

// publishCopy makes a complete copy of the verified bytes at sourcePath, which syncBytes makes durable.
// It moves that file to chunks/, unless other copies have an intact file with the same bytes.
func (s *Store) publishCopy(metadata *metadata, tree []byte, sourcePath string, syncBytes func() error) error {
	if err := s.deleteUnreadableCopy(metadata.Version, syncBytes); err != nil {
		return err
	}
	return s.addEntry(metadata, func(shared *content) error {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		path := s.getContentPath(chunksDirectory, shared)
		if s.verifyOnDisk(context.Background(), path, metadata, nil) == nil {
			// A failed publication can have left the name without its fsync.
			return s.TrackOperation(func() error { return errors.Join(s.syncDirectory(chunksDirectory), os.Remove(sourcePath)) })
		}
		return s.TrackOperation(func() error {
			var group errgroup.Group
			group.Go(syncBytes)
			group.Go(func() error { return s.writeTree(shared, tree) })
			if err := group.Wait(); err != nil {
				return err
			}
			shared.replacementCount.Add(1)
			defer shared.replacementCount.Add(1)
			return errors.Join(os.Rename(sourcePath, path), s.syncDirectory(chunksDirectory))
		})
	})
}

// addEntry gives the metadata its name once storeContent has made the chunk durable.
func (s *Store) addEntry(metadata *metadata, storeContent func(*content) error) error {
	version, sha256 := metadata.Version, hex.EncodeToString(metadata.sha256[:])
	added := &entry{Copy: metadata.Copy, sha256: metadata.sha256, metadataPath: s.getMetadataPath(version, sha256), content: s.acquireContent(sha256)}
	temporaryPath := s.getPath(partialDirectory, version) + ".metadata" + temporarySuffix
	err := s.TrackOperation(func() error { return os.WriteFile(temporaryPath, metadata.encode(), fileMode) })
	if err == nil {
		// Concurrent fsyncs share a commit of the file system's journal.
		var group errgroup.Group
		group.Go(func() error { return storeContent(added.content) })
		group.Go(func() error { return s.TrackOperation(func() error { return fsync.SyncPath(temporaryPath) }) })
		err = group.Wait()
	}
	if err == nil {
		err = s.TrackOperation(func() error {
			return errors.Join(os.Rename(temporaryPath, added.metadataPath), s.syncDirectory(metadataDirectory))
		})
	}
	if err != nil {
		removalErr := s.removeFiles(added)
		if removalErr != nil {
			s.removeReference(added.content)
		}
		return errors.Join(classifyError(err), removalErr, s.TrackOperation(func() error { return removeIfExists(temporaryPath) }))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[version] = added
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
