package chunkstore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// ErrPinned means that a read has kept RelinkCopies from replacing a file.
var ErrPinned = errors.New("a separate copy is being read")

type contentKey struct {
	sha256, adoptedPath string
	size                int64
}

func (s *Store) getContentKey(held Copy) contentKey {
	// Readlink fails for a regular file, which must not be replaced by an adopted one.
	adoptedPath, _ := os.Readlink(s.getPath(chunksDirectory, held.Version))
	return contentKey{s.GetSHA256(held.Version), adoptedPath, held.Size}
}

// RelinkCopies makes the copies of equal bytes hard links to one file. The scheduler charges
// linked copies once, and a copy of the directory, as by cp -r, separates them. It calls onRelinked
// while both versions are pinned. Calls must not overlap. After an error, each copy is still complete.
// Once ctx has ended, it verifies no further file, and a later call continues.
func (s *Store) RelinkCopies(ctx context.Context, onRelinked func(version, base uint64)) error {
	groups := map[contentKey][]uint64{}
	for _, held := range s.ListCopies() {
		if !s.IsUnreadable(held.Version) {
			key := s.getContentKey(held)
			groups[key] = append(groups[key], held.Version)
		}
	}
	temporaryPath := filepath.Join(s.directory, partialDirectory, "relink")
	lastErr := removeIfExists(temporaryPath)
	for _, versions := range groups {
		var err error
		for _, base := range versions {
			if err = errors.Join(s.relinkToBase(ctx, base, versions, temporaryPath, onRelinked), removeIfExists(temporaryPath)); !errors.Is(err, ErrCorrupt) {
				break
			}
		}
		if err != nil && !errors.Is(lastErr, ErrPinned) {
			lastErr = err
		}
	}
	return lastErr
}

// relinkToBase replaces the files of versions by that of base, once it has verified that file.
func (s *Store) relinkToBase(ctx context.Context, base uint64, versions []uint64, temporaryPath string, onRelinked func(version, base uint64)) error {
	basePath, inode := s.getPath(chunksDirectory, base), s.GetSharedInode(base)
	separate := slices.DeleteFunc(slices.Clone(versions), func(version uint64) bool {
		return version == base || inode != 0 && s.GetSharedInode(version) == inode
	})
	if len(separate) == 0 {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	basePin, err := s.addPin(base)
	if err != nil {
		return err
	}
	defer basePin.Release()
	for index, version := range separate {
		// The link comes first, so that a file system without hard links costs no read.
		if err := os.Link(basePath, temporaryPath); err != nil {
			return err
		}
		if index == 0 {
			if err := errors.Join(fsync.SyncPath(basePath), s.verifyOnDisk(ctx, base, func(int64) {})); err != nil {
				return err
			}
		}
		if err := s.replaceIdleFile(version, s.getContentKey(basePin.entry.Copy), temporaryPath, func() { onRelinked(version, base) }); err != nil {
			return err
		}
	}
	return nil
}

// replaceIdleFile renames temporaryPath, whose contents have key, to the file of version. It fails while that
// is pinned, because Pin.Verify would check another file than the one that an engine has read.
func (s *Store) replaceIdleFile(version uint64, key contentKey, temporaryPath string, onReplaced func()) error {
	pin, err := s.addPin(version)
	if err != nil {
		return err
	}
	defer pin.Release()
	if s.getContentKey(pin.entry.Copy) != key {
		return ErrNotHeld
	}
	// Without a reader, a new Store.Pin waits for fileMutex.
	pin.entry.fileMutex.Lock()
	s.mutex.Lock()
	isIdle := pin.entry.pinCount == 1
	if isIdle {
		s.closeReader(pin.entry)
	}
	s.mutex.Unlock()
	err = ErrPinned
	if isIdle {
		// Both files have the copy's bytes, so the rename need not be durable.
		err = s.TrackOperation(func() error { return os.Rename(temporaryPath, pin.Path()) })
	}
	pin.entry.fileMutex.Unlock()
	if err == nil {
		onReplaced()
	}
	return err
}
