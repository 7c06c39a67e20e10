package chunkstore

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The names that the store generates, in either format. It ignores all others.
var (
	metadataNamePattern = regexp.MustCompile(`^(0|[1-9][0-9]{0,18})(?:\.([0-9a-f]{64}))?$`)
	contentNamePattern  = regexp.MustCompile(`^(0|[1-9][0-9]{0,18}|[0-9a-f]{64})$`)
)

// storedCopy names the files of a copy.
type storedCopy struct {
	version uint64
	// sha256 is empty if the metadata has its name of format 1.
	sha256, contentName string
}

func (s *Store) listStoredCopies() (copies []storedCopy, _ error) {
	metadataNames, metadataErr := s.listNames(metadataDirectory)
	contentNames, contentErr := s.listNames(chunksDirectory)
	for _, name := range metadataNames {
		match := metadataNamePattern.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		version, _ := strconv.ParseUint(match[1], 10, 64) // 19 digits fit.
		stored := storedCopy{version: version, sha256: match[2], contentName: match[2]}
		if _, hasFormerName := slices.BinarySearch(contentNames, match[1]); hasFormerName || stored.sha256 == "" {
			stored.contentName = match[1]
		}
		copies = append(copies, stored)
	}
	return copies, errors.Join(metadataErr, contentErr)
}

// loadInventory finds the complete copies, and removes what a crash left behind.
func (s *Store) loadInventory() error {
	for _, name := range subdirectories {
		err := os.MkdirAll(filepath.Join(s.directory, name), directoryMode)
		canWait := name == treesDirectory && IsNoSpace(err)
		if err != nil && !canWait {
			return err
		}
	}
	if err := s.migrateFormat1(); err != nil {
		return err
	}
	copies, err := s.listStoredCopies()
	if err != nil {
		return err
	}
	for _, stored := range copies {
		s.loadCopy(stored)
	}
	// The previous process may have died between a rename or an unlink and its
	// fsync. The inventory is reported as fact, so it has to be durable.
	if err := errors.Join(s.syncDirectory("."), s.syncDirectory(chunksDirectory), s.syncDirectory(metadataDirectory)); err != nil {
		return err
	}
	isUnreferenced := func(name string) bool { return contentNamePattern.MatchString(name) && s.contents[name] == nil }
	isTemporary := func(name string) bool { return strings.HasSuffix(name, temporarySuffix) }
	err = errors.Join(s.removeNames(chunksDirectory, isUnreferenced), s.removeNames(treesDirectory, isUnreferenced), s.removeNames(partialDirectory, isTemporary))
	if err != nil {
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
func (s *Store) loadCopy(stored storedCopy) {
	loaded := &entry{Copy: Copy{Version: stored.version}, metadataPath: s.getMetadataPath(stored.version, stored.sha256), content: s.acquireContent(stored.contentName)}
	header, err := s.inspectCopy(loaded)
	loaded.Size, loaded.sha256 = header.Size, header.SHA256
	if err != nil {
		if cause := s.detectMissingFile(loaded, err); errors.Is(cause, ErrCorrupt) && os.Remove(loaded.metadataPath) == nil {
			s.discarded = append(s.discarded, cause)
			s.removeReference(loaded.content)
			return
		}
		loaded.suspicion, loaded.isUninspected = newSuspicion(err), true
		loaded.suspicion.failureCount = maxReviewFailures
		_, _ = hex.Decode(loaded.sha256[:], []byte(stored.sha256)) // It matches metadataNamePattern.
		if info, err := os.Stat(s.getContentPath(chunksDirectory, loaded.content)); err == nil && header.Magic == 0 {
			loaded.Size = info.Size()
		}
	}
	s.entries[stored.version] = loaded
}

// inspectCopy returns the metadata header of a copy, even with an error if that header is valid.
// It reads nothing else, so that a start is quick; reads and the scrub verify the rest.
func (s *Store) inspectCopy(entry *entry) (header, error) {
	header, err := readHeader(entry.metadataPath, entry.Version)
	if err != nil {
		return header, err
	}
	chunk, err := s.openChunkFile(s.getContentPath(chunksDirectory, entry.content), Copy{entry.Version, header.Size})
	if err == nil {
		chunk.Close()
	}
	return header, err
}

func readHeader(path string, version uint64) (header, error) {
	data := make([]byte, headerSize)
	file, err := os.Open(path)
	if err == nil {
		_, err = file.ReadAt(data, 0)
		file.Close()
	}
	if err != nil {
		return header{}, classifyReadError(version, err)
	}
	decoded, err := decodeHeader(data, version)
	if err != nil {
		return header{}, newCorruptionError(version, err)
	}
	return decoded, nil
}

// InspectCopies repeats the checks of Open, and calls onCorrupt for each corrupt copy.
// It leaves one with an I/O error to ReviewCopies.
func (s *Store) InspectCopies(onCorrupt func(version uint64, err error)) {
	for _, entry := range s.listEntries(func(entry *entry) bool { return entry.suspicion == nil }) {
		err := s.TrackOperation(func() error {
			_, err := s.inspectCopy(entry)
			return s.recordFailure(entry, err)
		})
		if errors.Is(err, ErrCorrupt) {
			onCorrupt(entry.Version, err)
		}
	}
}

// ListDiscarded returns one error for each corrupt copy that Open removed.
func (s *Store) ListDiscarded() []error { return s.discarded }

// listNames returns the sorted names of the files in subdirectory.
func (s *Store) listNames(subdirectory string) (names []string, _ error) {
	files, err := os.ReadDir(filepath.Join(s.directory, subdirectory))
	for _, file := range files {
		if !file.IsDir() {
			names = append(names, file.Name())
		}
	}
	return names, err
}

func parseVersion(name string) (version uint64, isValid bool) {
	version, err := strconv.ParseUint(name, 10, 64)
	return version, err == nil && strconv.FormatUint(version, 10) == name
}

func (s *Store) listVersions(subdirectory string) (versions []uint64, _ error) {
	names, err := s.listNames(subdirectory)
	for _, name := range names {
		if version, isValid := parseVersion(name); isValid {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

func (s *Store) removeVersions(subdirectory string, isObsolete func(version uint64) bool) error {
	return s.removeNames(subdirectory, func(name string) bool {
		version, isValid := parseVersion(name)
		return isValid && isObsolete(version)
	})
}

func (s *Store) removeNames(subdirectory string, isObsolete func(name string) bool) error {
	names, err := s.listNames(subdirectory)
	for _, name := range names {
		if isObsolete(name) {
			// A damaged leftover must not keep the intact copies from being served.
			_ = os.Remove(filepath.Join(s.directory, subdirectory, name))
		}
	}
	// A full disk can have prevented the creation of trees/.
	return ignoreNotExist(err)
}
