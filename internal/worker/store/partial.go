package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// checkpointInterval bounds the bytes that a crash loses, and that Commit has to flush.
	checkpointInterval = 16 << 20
	resumeMagic        = 0x31525343 // "CSR1"
)

// resumeRecord is written after the fsync that makes it true. It needs no fsync
// of its own: a lost or torn record only restarts the download.
type resumeRecord struct {
	Magic uint32
	// ObjectID is derived from the object's hash.
	ObjectID [sha256.Size]byte
	Offset   int64
}

type extent struct{ start, end int64 }

// Partial is an unfinished download. Its methods are safe for concurrent use.
// Every Partial ends with Commit, Close or Discard; a further Close has no effect.
type Partial struct {
	store   *Store
	version uint64

	mutex sync.Mutex
	// file is nil once the Partial has ended.
	file *os.File
	// digest has consumed the contiguous prefix, which is never written again.
	digest *digest
	// pending holds the extents written beyond the prefix, sorted by start.
	pending []extent
	record  resumeRecord
	// err is the first I/O error. A failed fsync drops dirty pages and a second
	// one succeeds, so no checkpoint or commit may follow it.
	err error
}

// PartialFile describes a partial file on disk.
type PartialFile struct {
	Version uint64
	// ResumeOffset is the number of leading bytes that are durable.
	ResumeOffset int64
}

// ListPartials returns the partial files, by ascending version.
func (s *Store) ListPartials() ([]PartialFile, error) {
	versions, err := s.listVersions(partialDirectory)
	partials := make([]PartialFile, len(versions))
	for index, version := range versions {
		partials[index] = PartialFile{version, s.readResumeRecord(version).Offset}
	}
	return partials, err
}

// readResumeRecord returns the zero record unless the partial file can be resumed.
func (s *Store) readResumeRecord(version uint64) resumeRecord {
	var record resumeRecord
	data, err := os.ReadFile(s.getPath(resumeDirectory, version))
	if err != nil || decodeRecord(data, &record) != nil || record.Magic != resumeMagic {
		return resumeRecord{}
	}
	if info, err := os.Stat(s.getPath(partialDirectory, version)); err != nil || info.Size() < record.Offset {
		return resumeRecord{}
	}
	return record
}

// OpenPartial starts or resumes the download of a version; Offset tells where.
// Resuming rereads the bytes so far, which takes seconds for a large file.
func (s *Store) OpenPartial(version uint64, chunk *pb.ChunkSpec, keyField string) (*Partial, error) {
	if s.HasCopy(version) {
		return nil, fmt.Errorf("version %d: %w", version, ErrAlreadyHeld)
	}
	objectID := sha256.Sum256([]byte(strings.ToLower(chunk.GetSha256())))
	record := s.readResumeRecord(version)
	if record.ObjectID != objectID || record.Offset > chunk.GetSize() {
		record = resumeRecord{Magic: resumeMagic, ObjectID: objectID}
		if err := s.removeResumeRecord(version); err != nil {
			return nil, classifyError(err)
		}
	}
	file, err := os.OpenFile(s.getPath(partialDirectory, version), os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, classifyError(err)
	}
	partial := &Partial{store: s, version: version, file: file, digest: newDigest(chunk, keyField), record: record}
	if err := errors.Join(file.Truncate(record.Offset), partial.digest.consumeFile(file, record.Offset)); err != nil {
		return nil, errors.Join(classifyError(err), partial.Discard())
	}
	return partial, nil
}

// removeResumeRecord is durable, so the record cannot describe a later partial file.
func (s *Store) removeResumeRecord(version uint64) error {
	err := os.Remove(s.getPath(resumeDirectory, version))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(err, s.syncDirectory(resumeDirectory))
}

// DeletePartial durably deletes the partial file of version, if there is one.
func (s *Store) DeletePartial(version uint64) error {
	if err := s.removeResumeRecord(version); err != nil {
		return err
	}
	return errors.Join(removeIfExists(s.getPath(partialDirectory, version)), s.syncDirectory(partialDirectory))
}

// Offset returns the length of the contiguous prefix written so far.
func (p *Partial) Offset() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.digest.size
}

// WriteAt stores data at offset. Writes may be out of order and may repeat
// bytes. After an I/O error, every later write and Commit returns that error.
func (p *Partial) WriteAt(data []byte, offset int64) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		return 0, os.ErrClosed
	}
	if size := p.digest.chunk.GetSize(); offset < 0 || offset > size-int64(len(data)) {
		return 0, fmt.Errorf("%w: %d bytes at offset %d exceed its size %d", ErrInvalidObject, len(data), offset, size)
	}
	if repeated := max(0, p.digest.size-offset); p.err == nil && repeated < int64(len(data)) {
		p.err = classifyError(p.writeExtent(data[repeated:], offset+repeated))
	}
	if p.err != nil {
		return 0, p.err
	}
	return len(data), nil
}

func (p *Partial) writeExtent(data []byte, offset int64) error {
	if _, err := p.file.WriteAt(data, offset); err != nil {
		return err
	}
	if offset > p.digest.size {
		index, _ := slices.BinarySearchFunc(p.pending, offset, func(e extent, start int64) int { return cmp.Compare(e.start, start) })
		p.pending = slices.Insert(p.pending, index, extent{offset, offset + int64(len(data))})
		return nil
	}
	p.digest.consumeBytes(data)
	for ; len(p.pending) > 0 && p.pending[0].start <= p.digest.size; p.pending = p.pending[1:] {
		if err := p.digest.consumeFile(p.file, p.pending[0].end); err != nil {
			return err
		}
	}
	if p.digest.size-p.record.Offset >= checkpointInterval {
		return p.writeCheckpoint()
	}
	return nil
}

func (p *Partial) writeCheckpoint() error {
	if err := p.file.Sync(); err != nil {
		return err
	}
	p.record.Offset = p.digest.size
	return os.WriteFile(p.store.getPath(resumeDirectory, p.version), encodeRecord(p.record), fileMode)
}

// Close suspends the download, so that OpenPartial resumes it at Offset.
func (p *Partial) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		return nil
	}
	var err error
	if p.err == nil && p.digest.size > p.record.Offset {
		err = p.writeCheckpoint()
	}
	return classifyError(errors.Join(err, p.closeFile()))
}

// Discard ends the download and deletes its partial file.
func (p *Partial) Discard() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.closeFile() // The contents no longer matter.
	return p.store.DeletePartial(p.version)
}

func (p *Partial) closeFile() error {
	file := p.file
	p.file = nil
	return file.Close()
}

// Commit verifies the finished download and makes it a durable, complete copy.
// A wrong hash or invalid rows give ErrInvalidObject. After any failure, the
// partial file is deleted.
func (p *Partial) Commit() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		return os.ErrClosed
	}
	err := p.publishFile()
	_ = p.closeFile() // The file is durable already, or about to be deleted.
	if err != nil {
		return errors.Join(err, p.store.DeletePartial(p.version))
	}
	// Open removes a record that has no partial file.
	_ = p.store.removeResumeRecord(p.version)
	return nil
}

func (p *Partial) publishFile() error {
	if p.err != nil {
		return p.err
	}
	if size := p.digest.chunk.GetSize(); p.digest.size != size {
		return fmt.Errorf("%w: received %d bytes, expected %d", ErrInvalidObject, p.digest.size, size)
	}
	metadata, err := p.digest.buildMetadata(p.version)
	if err != nil {
		return err
	}
	return p.store.publishCopy(metadata, p.file.Sync, func(path string) error {
		return os.Rename(p.store.getPath(partialDirectory, p.version), path)
	})
}

// publishCopy makes the bytes and the metadata durable, and only then calls
// createName with the path in chunks/.
func (s *Store) publishCopy(metadata *metadata, syncBytes func() error, createName func(path string) error) error {
	version := metadata.Version
	if s.HasCopy(version) {
		return fmt.Errorf("version %d: %w", version, ErrAlreadyHeld)
	}
	metadataPath := s.getPath(metadataDirectory, version)
	err := os.WriteFile(metadataPath, metadata.encode(), fileMode)
	if err == nil {
		// Concurrent fsyncs share a commit of the file system's journal.
		var group errgroup.Group
		group.Go(syncBytes)
		group.Go(func() error { return fsync.SyncPath(metadataPath) })
		group.Go(func() error { return s.syncDirectory(metadataDirectory) })
		err = group.Wait()
	}
	if err == nil {
		err = createName(s.getPath(chunksDirectory, version))
	}
	if err == nil {
		err = s.syncDirectory(chunksDirectory)
	}
	if err != nil {
		return errors.Join(classifyError(err), s.removeFiles(version))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[version] = &entry{Copy: metadata.Copy, sha256: metadata.sha256}
	return nil
}
