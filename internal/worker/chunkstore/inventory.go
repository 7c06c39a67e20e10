package chunkstore

import (
	"errors"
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
		s.loadCopy(version)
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
	hasReadableCopy := func(version uint64) bool { return s.HasCopy(version) && !s.IsUnreadable(version) }
	if err := s.removeVersions(partialDirectory, hasReadableCopy); err != nil {
		return err
	}
	partials, err := s.listVersions(partialDirectory)
	if err != nil {
		return err
	}
	return s.removeVersions(resumeDirectory, func(version uint64) bool { return !slices.Contains(partials, version) })
}

// loadCopy removes a corrupt copy, and keeps one that it can neither read nor remove as unreadable.
func (s *Store) loadCopy(version uint64) {
	inspected, err := s.inspectCopy(version)
	if err == nil {
		s.entries[version] = inspected
		return
	}
	path := s.getPath(chunksDirectory, version)
	if cause := s.detectMissingFile(version, err); errors.Is(cause, ErrCorrupt) && os.Remove(path) == nil {
		s.discarded = append(s.discarded, cause)
		return
	}
	unreadable := &entry{Copy: Copy{Version: version}, suspicion: newSuspicion(err), isUninspected: true}
	unreadable.suspicion.failureCount = maxReviewFailures
	if inspected != nil {
		unreadable.Size = inspected.Size
	} else if info, err := os.Stat(path); err == nil {
		unreadable.Size = info.Size()
	}
	s.entries[version] = unreadable
}

// inspectCopy returns the entry of a copy, even with an error if its metadata header is valid.
// It reads only that header, so that a start is quick; reads and the scrub verify the rest.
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
	inspected := &entry{Copy: Copy{version, header.Size}, sha256: header.SHA256}
	chunk, err := s.openChunkFile(inspected.Copy)
	if err == nil {
		chunk.Close()
	}
	return inspected, err
}

// InspectCopies repeats the checks of Open, and calls onCorrupt for each corrupt copy.
// It leaves one with an I/O error to ReviewCopies.
func (s *Store) InspectCopies(onCorrupt func(version uint64, err error)) {
	for _, entry := range s.listEntries(func(entry *entry) bool { return entry.suspicion == nil }) {
		err := s.TrackOperation(func() error {
			_, err := s.inspectCopy(entry.Version)
			return s.recordFailure(entry, err)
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
			// A damaged leftover must not keep the intact copies from being served.
			_ = os.Remove(s.getPath(subdirectory, version))
		}
	}
	return err
}
