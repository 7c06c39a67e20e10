package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// loadInventory finds the complete copies, and removes what a crash left behind.
func (s *Store) loadInventory() error {
	for _, name := range subdirectories {
		err := os.MkdirAll(filepath.Join(s.directory, name), directoryMode)
		canWait := name == treesDirectory && IsNoSpace(err)
		if err != nil && !canWait {
			return err
		}
	}
	versions, err := s.listVersions(chunksDirectory)
	if err != nil {
		return err
	}
	for _, version := range versions {
		inspected, err := s.inspectCopy(version)
		if errors.Is(err, ErrCorrupt) {
			s.discarded = append(s.discarded, err)
			err = os.Remove(s.getPath(chunksDirectory, version))
		} else if err == nil {
			s.entries[version] = inspected
		}
		if err != nil {
			return err
		}
	}
	// The previous process may have died between a rename or an unlink and its
	// fsync. The inventory is reported as fact, so it has to be durable.
	if err := errors.Join(s.syncDirectory("."), s.syncDirectory(chunksDirectory)); err != nil {
		return err
	}
	hasNoCopy := func(version uint64) bool { return !s.HasCopy(version) }
	if err := errors.Join(s.removeVersions(metadataDirectory, hasNoCopy), s.removeVersions(treesDirectory, hasNoCopy)); err != nil {
		return err
	}
	if err := s.removeVersions(partialDirectory, s.HasCopy); err != nil {
		return err
	}
	partials, err := s.listVersions(partialDirectory)
	if err != nil {
		return err
	}
	return s.removeVersions(resumeDirectory, func(version uint64) bool { return !slices.Contains(partials, version) })
}

// inspectCopy returns the entry of a copy. It reads only the metadata header, so
// that a start is quick; reads and the scrub verify the rest.
func (s *Store) inspectCopy(version uint64) (*entry, error) {
	data := make([]byte, headerSize)
	file, err := os.Open(s.getPath(metadataDirectory, version))
	if err == nil {
		_, err = file.ReadAt(data, 0)
		file.Close()
	}
	if err != nil {
		return nil, classifyReadError(version, err)
	}
	header, err := decodeHeader(data, version)
	if err != nil {
		return nil, newCorruptionError(version, err)
	}
	info, err := os.Stat(s.getPath(chunksDirectory, version))
	if err != nil {
		return nil, classifyReadError(version, err)
	}
	return &entry{Copy: Copy{version, header.Size}, sha256: header.SHA256}, checkFileSize(version, info.Size(), header.Size)
}

// InspectCopies repeats the checks of Open, and calls onCorrupt for each copy that fails them.
func (s *Store) InspectCopies(onCorrupt func(version uint64, err error)) {
	s.mutex.Lock()
	entries := slices.Collect(maps.Values(s.entries))
	s.mutex.Unlock()
	for _, entry := range entries {
		err := s.TrackOperation(func() error {
			_, err := s.inspectCopy(entry.Version)
			return s.recordCorruption(entry, err)
		})
		if errors.Is(err, ErrCorrupt) {
			onCorrupt(entry.Version, err)
		}
	}
}

// ListDiscarded returns one error for each corrupt copy that Open removed.
func (s *Store) ListDiscarded() []error { return s.discarded }

// listVersions ignores names that the store does not generate.
func (s *Store) listVersions(subdirectory string) ([]uint64, error) {
	files, err := os.ReadDir(filepath.Join(s.directory, subdirectory))
	var versions []uint64
	for _, file := range files {
		version, err := strconv.ParseUint(file.Name(), 10, 64)
		if err == nil && !file.IsDir() && strconv.FormatUint(version, 10) == file.Name() {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

func (s *Store) removeVersions(subdirectory string, isObsolete func(version uint64) bool) error {
	versions, err := s.listVersions(subdirectory)
	for _, version := range versions {
		if isObsolete(version) {
			err = errors.Join(err, removeIfExists(s.getPath(subdirectory, version)))
		}
	}
	return err
}
