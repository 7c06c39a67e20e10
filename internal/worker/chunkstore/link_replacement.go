package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ListLinkedVersions returns the versions whose bytes are in an adopted file.
func (s *Store) ListLinkedVersions() (versions []uint64, _ error) {
	var files []fs.DirEntry
	err := s.TrackOperation(func() (err error) {
		files, err = os.ReadDir(filepath.Join(s.directory, chunksDirectory))
		return err
	})
	isLink := map[string]bool{}
	for _, file := range files {
		if file.Type() == fs.ModeSymlink {
			isLink[file.Name()] = true
		}
	}
	for _, entry := range s.listEntries(func(entry *entry) bool { return isLink[entry.content.name] }) {
		versions = append(versions, entry.Version)
	}
	return versions, err
}

// ReplaceLink puts the verified bytes of an adopted file in the place of its link. Calls must not overlap.
func (s *Store) ReplaceLink(ctx context.Context, version uint64) error {
	pin, err := s.Pin(version)
	if err != nil {
		return err
	}
	defer pin.Release()
	shared := pin.entry.content
	path := s.getContentPath(chunksDirectory, shared)
	if isLink, err := s.isLink(path); err != nil || !isLink {
		return err
	}
	if space, err := s.MeasureSpace(); err != nil {
		return err
	} else if space.AvailableBytes < pin.Size() {
		return fmt.Errorf("%w: a copy of version %d needs %d bytes", ErrNoSpace, version, pin.Size())
	}
	temporaryPath := s.getPath(partialDirectory, version) + ".copy" + temporarySuffix
	if err = s.writePinnedBytes(ctx, pin, temporaryPath); err == nil {
		shared.mutex.Lock()
		err = s.TrackOperation(func() error { return errors.Join(os.Rename(temporaryPath, path), s.syncDirectory(chunksDirectory)) })
		shared.mutex.Unlock()
	}
	return errors.Join(classifyError(err), s.TrackOperation(func() error { return removeIfExists(temporaryPath) }))
}

func (s *Store) isLink(path string) (isLink bool, err error) {
	err = s.TrackOperation(func() error {
		info, err := os.Lstat(path)
		isLink = err == nil && info.Mode().Type() == fs.ModeSymlink
		return err
	})
	return isLink, err
}

func (s *Store) writePinnedBytes(ctx context.Context, pin *Pin, path string) error {
	file, err := s.openFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	// One fsync of a whole chunk could take long enough to count as a stalled disk.
	const syncInterval = 16 << 20
	for offset := int64(0); offset == 0 || offset < pin.Size(); offset += syncInterval {
		if err := errors.Join(ctx.Err(), pin.WriteRange(io.NewOffsetWriter(file, offset), offset, min(offset+syncInterval, pin.Size()))); err != nil {
			return err
		}
		if err := s.TrackOperation(file.file.Sync); err != nil {
			return err
		}
	}
	return nil
}
