package chunkstore

import (
	"container/list"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/chunk/rows"
)

// Limits on the copies that stay open without a pin.
const (
	maxIdleFiles = 512
	maxIdleBytes = 64 << 20
)

// getMaxIdleCount leaves three quarters of the process's descriptors to connections and downloads.
func getMaxIdleCount() int {
	const descriptorsPerCopy = 2
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(maxIdleFiles, limit.Cur/4/descriptorsPerCopy))
}

// entry is the state of a complete copy.
type entry struct {
	Copy
	sha256       [sha256.Size]byte
	metadataPath string
	content      *content

	// Guarded by Store.mutex.
	pinCount      int
	totalPinCount uint64
	reader        *reader
	idleElement   *list.Element
	// corruption is the first sign that the copy is corrupt.
	corruption error
	// suspicion is nil unless an I/O error awaits a successful verification.
	suspicion *suspicion
	// isUninspected means that Open could not read the copy, so Size and sha256 may be unknown.
	isUninspected bool
	// unpinned is set once a delete has begun, and closed when no pin is left.
	unpinned           chan struct{}
	deleteFailureCount int
	deleteError        error

	// fileMutex serializes opening and deleting the files.
	fileMutex sync.Mutex

	// verifyMutex serializes the passes of Pin.Verify, which are numbered from 1.
	verifyMutex        sync.Mutex
	startedPassCount   atomic.Uint64
	lastSuccessfulPass uint64
}

// Pin keeps a copy from being deleted, and reads it. A read returns only bytes
// that match their block checksum; otherwise it fails with ErrCorrupt, and so
// does every later Store.Pin of the copy.
type Pin struct {
	store  *Store
	entry  *entry
	reader *reader
	// tree is the one that OpenTree last returned.
	tree *tree
	// replacementCount is that of the content at the start of the pin.
	replacementCount uint32
	isCachedOnly     bool
}

// Pin opens a version for reading. It fails with ErrNotHeld or ErrCorrupt. The
// caller must call Release.
func (s *Store) Pin(version uint64) (*Pin, error) {
	pin, err := s.addPin(version)
	if err != nil || pin.reader != nil {
		return pin, err
	}
	if err := pin.loadReader(); err != nil {
		pin.Release()
		return nil, err
	}
	return pin, nil
}

func (s *Store) addPin(version uint64) (*Pin, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[version]
	if entry == nil || entry.unpinned != nil || s.closed {
		return nil, fmt.Errorf("%w of version %d", ErrNotHeld, version)
	}
	if entry.corruption != nil {
		return nil, entry.corruption
	}
	if entry.isUninspected {
		return nil, entry.suspicion.err
	}
	entry.pinCount++
	entry.totalPinCount++
	s.removeFromIdleList(entry)
	return &Pin{store: s, entry: entry, reader: entry.reader, replacementCount: entry.content.replacementCount.Load()}, nil
}

func (p *Pin) loadReader() (err error) {
	p.entry.fileMutex.Lock()
	defer p.entry.fileMutex.Unlock()
	// While the entry is pinned, only a holder of fileMutex sets its reader.
	p.reader = p.entry.reader
	if p.reader != nil {
		return nil
	}
	if p.reader, err = p.store.openReader(p.entry); err != nil {
		return p.store.recordFailure(p.entry, err)
	}
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	p.entry.reader = p.reader
	return nil
}

// Release ends the pin. A second call has no effect.
func (p *Pin) Release() {
	store, entry := p.store, p.entry
	if entry == nil {
		return
	}
	p.entry, p.reader = nil, nil
	store.mutex.Lock()
	defer store.mutex.Unlock()
	entry.pinCount--
	if entry.pinCount > 0 {
		return
	}
	if entry.unpinned != nil {
		store.closeReader(entry)
		close(entry.unpinned)
	} else if entry.reader != nil {
		entry.idleElement = store.idle.PushFront(entry)
		store.idleBytes += entry.reader.getMemorySize()
		store.evictIdleFiles()
	}
}

func (s *Store) evictIdleFiles() {
	for s.idle.Len() > 0 && (s.closed || s.idle.Len() > s.maxIdleCount || s.idleBytes > maxIdleBytes) {
		s.closeReader(s.idle.Back().Value.(*entry))
	}
}

func (s *Store) removeFromIdleList(entry *entry) {
	if entry.idleElement != nil {
		s.idle.Remove(entry.idleElement)
		s.idleBytes -= entry.reader.getMemorySize()
		entry.idleElement = nil
	}
}

func (s *Store) closeReader(entry *entry) {
	s.removeFromIdleList(entry)
	if entry.reader != nil {
		// A close can hang, and the caller holds the mutex.
		go entry.reader.closeFiles()
		entry.reader = nil
	}
}

// recordFailure marks entry as corrupt or as suspect if err says so, and returns err.
func (s *Store) recordFailure(entry *entry, err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, ErrCorrupt) && entry.corruption == nil {
		entry.corruption = err
	}
	if errors.Is(err, errIO) && entry.suspicion == nil {
		entry.suspicion = newSuspicion(err)
	}
	return err
}

// IsCorrupt reports whether a read has found the current copy of version corrupt. It does not block.
func (s *Store) IsCorrupt(version uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[version]
	return entry != nil && entry.unpinned == nil && entry.corruption != nil
}

// Size returns the size of the copy in bytes.
func (p *Pin) Size() int64 { return p.reader.Size }

// Index returns the key index, which is nil for an opaque chunk.
func (p *Pin) Index() *rows.Index { return p.reader.index }

// HasValidTables reports whether this release has checked the copy as a ZIP chunk, with the checksums of its tables.
func (p *Pin) HasValidTables() bool { return p.reader.hasValidTables }

// WriteRange writes the bytes [offset, end) to output.
func (p *Pin) WriteRange(output io.Writer, offset, end int64) error {
	return p.store.recordFailure(p.entry, p.reader.readRange(offset, end, func(data []byte) error {
		_, err := output.Write(data)
		return err
	}))
}

// MaxViewSize is the longest range of View.
const MaxViewSize = maxBlockSize

// View calls use once with the bytes [offset, end), which are valid during the call.
func (p *Pin) View(offset, end int64, use func(data []byte) error) error {
	switch {
	case end-offset > MaxViewSize:
		return fmt.Errorf("range [%d, %d) is longer than the %d bytes of a view", offset, end, MaxViewSize)
	case offset == end:
		return use(nil)
	}
	// The range touches two blocks of the largest size at most, which fit one readBuffer.
	return p.store.recordFailure(p.entry, p.reader.readRangeFrom(p.getFile(), offset, end, use))
}

// ReadAt implements io.ReaderAt.
func (p *Pin) ReadAt(destination []byte, offset int64) (count int, err error) {
	if offset >= p.Size() {
		return 0, io.EOF
	}
	err = p.reader.readRangeFrom(p.getFile(), offset, min(p.Size(), offset+int64(len(destination))), func(data []byte) error {
		count += copy(destination[count:], data)
		return nil
	})
	if err == nil && count < len(destination) {
		return count, io.EOF
	}
	return count, p.store.recordFailure(p.entry, err)
}
