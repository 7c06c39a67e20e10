package chunkstore

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// An I/O error does not show that a copy's bytes are lost. It only makes the copy suspect,
// and later verifications decide (journal/bugs/read-error-deletes-copy.md).

const (
	// The delay before each verification of a suspect copy doubles within these limits.
	minReviewDelay, maxReviewDelay = time.Second, 32 * time.Second
	// A copy is unreadable after maxReviewFailures failed verifications in a row.
	maxReviewFailures = 3
)

// errIO marks a failed file operation on a copy.
var errIO = errors.New("cannot read the copy")

// suspicion is the state of a copy from an I/O error to its next successful verification.
type suspicion struct {
	err                 error
	startedAt, reviewAt time.Time
	delay               time.Duration
	failureCount        int
}

func newSuspicion(err error) *suspicion {
	now := time.Now()
	return &suspicion{err: err, startedAt: now, reviewAt: now.Add(minReviewDelay), delay: minReviewDelay}
}

// Verdict is the state of a copy that has had an I/O error.
type Verdict struct {
	Copy
	// Err is nil if the copy is intact. Unless it is ErrCorrupt, the copy is unreadable and may recover.
	Err error
	// FailedAt is the time of the first error.
	FailedAt time.Time
}

// IsUnreadable reports whether the copy of version has failed at Open, or in repeated verifications.
func (s *Store) IsUnreadable(version uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[version]
	return entry != nil && entry.suspicion != nil && entry.suspicion.failureCount >= maxReviewFailures
}

// ReviewCopies verifies the suspect copies that are due. It returns a verdict for each that has
// passed, is corrupt or is unreadable. Calls must not overlap.
func (s *Store) ReviewCopies(ctx context.Context) (verdicts []Verdict) {
	for _, entry := range s.listEntries(func(entry *entry) bool { return entry.suspicion != nil }) {
		// Only this goroutine changes a suspicion that exists.
		suspected := entry.suspicion
		if !time.Now().Before(suspected.reviewAt) {
			s.reviewCopy(ctx, entry)
		}
		if suspected.err == nil || errors.Is(suspected.err, ErrCorrupt) || suspected.failureCount >= maxReviewFailures {
			verdicts = append(verdicts, Verdict{entry.Copy, suspected.err, suspected.startedAt})
		}
	}
	return verdicts
}

// listEntries omits the copies that are being deleted. isSelected runs under the mutex.
func (s *Store) listEntries(isSelected func(entry *entry) bool) []*entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.entries)), func(entry *entry) bool { return entry.unpinned != nil || !isSelected(entry) })
}

func (s *Store) reviewCopy(ctx context.Context, entry *entry) {
	if !s.isDiskUsable() {
		return
	}
	inspected, err := s.inspectCopy(entry)
	if err == nil {
		err = s.verifyCopy(entry, func([]byte) error { return ctx.Err() })
	}
	isConclusive := err == nil || errors.Is(err, ErrCorrupt)
	if errors.Is(err, errIO) {
		err = s.detectMissingFile(entry, err)
		isConclusive = s.isDiskUsable()
	}
	if !isConclusive {
		return
	}
	err = s.recordFailure(entry, err)
	entry.fileMutex.Lock()
	defer entry.fileMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	suspected := entry.suspicion
	if suspected.err = err; err != nil {
		suspected.failureCount++
		suspected.delay = min(2*suspected.delay, maxReviewDelay)
		suspected.reviewAt = time.Now().Add(suspected.delay)
		return
	}
	if entry.isUninspected {
		entry.Size, entry.sha256, entry.isUninspected = inspected.Size, inspected.SHA256, false
	}
	// The open descriptors may be what fails. The garbage collector closes those that are pinned.
	if entry.pinCount == 0 {
		s.closeReader(entry)
	}
	entry.suspicion, entry.reader = nil, nil
}

// isDiskUsable is the control observation: a failure counts against a copy only while this holds.
func (s *Store) isDiskUsable() bool {
	return !s.hasDiskFailed.Load() && s.TrackOperation(func() error {
		_, chunksErr := os.Stat(filepath.Join(s.directory, chunksDirectory))
		_, metadataErr := os.Stat(filepath.Join(s.directory, metadataDirectory))
		return errors.Join(chunksErr, metadataErr)
	}) == nil
}

// CheckInodes fails if a file of the copy is missing, or so damaged that it cannot be deleted.
// It does not follow the link to an adopted file.
func (s *Store) CheckInodes(version uint64) error {
	entry := s.getEntry(version)
	if entry == nil {
		return fs.ErrNotExist
	}
	return s.checkInodes(entry)
}

func (s *Store) checkInodes(entry *entry) error {
	return s.TrackOperation(func() error {
		_, chunkErr := os.Lstat(s.getContentPath(chunksDirectory, entry.content))
		_, metadataErr := os.Lstat(entry.metadataPath)
		return errors.Join(chunkErr, metadataErr)
	})
}

// detectMissingFile turns the I/O error cause into ErrCorrupt if a file of the copy does not exist.
func (s *Store) detectMissingFile(entry *entry, cause error) error {
	if err := s.checkInodes(entry); errors.Is(err, fs.ErrNotExist) {
		return newCorruptionError(entry.Version, err)
	}
	return cause
}
