package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// RelinkCopies makes the copies of equal bytes hard links to one file. The scheduler charges
// linked copies once, and a copy of the directory, as by cp -r, separates them.
// It must precede every other use of the store. After an error, each copy is still complete.
// Once ctx has ended, it verifies no further file, and a later call continues.
func (s *Store) RelinkCopies(ctx context.Context) error {
	type contentKey struct {
		sha256, adoptedPath string
		size                int64
	}
	groups := map[contentKey][]uint64{}
	for _, held := range s.ListCopies() {
		if !s.IsUnreadable(held.Version) {
			// Readlink fails for a regular file, which must not be replaced by an adopted one.
			adoptedPath, _ := os.Readlink(s.getPath(chunksDirectory, held.Version))
			key := contentKey{s.GetSHA256(held.Version), adoptedPath, held.Size}
			groups[key] = append(groups[key], held.Version)
		}
	}
	temporaryPath := filepath.Join(s.directory, partialDirectory, "relink")
	lastErr := removeIfExists(temporaryPath)
	for _, versions := range groups {
		var err error
		for _, base := range versions {
			if err = errors.Join(s.relinkToBase(ctx, base, versions, temporaryPath), removeIfExists(temporaryPath)); !errors.Is(err, ErrCorrupt) {
				break
			}
		}
		if err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// relinkToBase replaces the files of versions by that of base, once it has verified that file.
func (s *Store) relinkToBase(ctx context.Context, base uint64, versions []uint64, temporaryPath string) error {
	basePath, inode := s.getPath(chunksDirectory, base), s.GetSharedInode(base)
	separate := slices.DeleteFunc(slices.Clone(versions), func(version uint64) bool {
		return version == base || inode != 0 && s.GetSharedInode(version) == inode
	})
	if len(separate) > 0 && ctx.Err() != nil {
		return ctx.Err()
	}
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
		// Both files have the copy's bytes, so the rename need not be durable.
		if err := os.Rename(temporaryPath, s.getPath(chunksDirectory, version)); err != nil {
			return err
		}
	}
	return nil
}
