package chunkstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const resumeMagic = 0x31525343 // "CSR1"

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
	store    *Store
	version  uint64
	objectID [sha256.Size]byte

	mutex sync.Mutex
	// file is nil once the Partial has ended.
	file *trackedFile
	// digest has consumed the contiguous prefix, which is never written again.
	digest *digest
	// pending holds the extents written beyond the prefix, sorted by start.
	pending   []extent
	writeback writeback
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
	if err == nil {
		err = decodeRecord(data, &record)
	}
	if err != nil || record.Magic != resumeMagic {
		return resumeRecord{}
	}
	info, err := os.Stat(s.getPath(partialDirectory, version))
	if err != nil || info.Size() < record.Offset {
		return resumeRecord{}
	}
	return record
}

// OpenDownload starts or resumes the download of a version; Offset tells where.
// Resuming rereads the bytes so far, which takes seconds for a large file.
func (s *Store) OpenDownload(version uint64, order *pb.DownloadOrder) (*Partial, error) {
	if err := s.checkWritable(version); err != nil {
		return nil, err
	}
	p := &Partial{store: s, version: version, digest: newDigest(order), objectID: sha256.Sum256([]byte(strings.ToLower(order.Chunk.Sha256)))}
	err := s.TrackOperation(p.openFile)
	if err == nil {
		err = p.digest.consumeFile(context.Background(), p.file, p.writeback.startedSize)
	}
	if err != nil {
		return nil, errors.Join(classifyError(err), p.Discard())
	}
	return p, nil
}

// openFile cuts the partial file to the bytes that can be resumed.
func (p *Partial) openFile() (err error) {
	record := p.store.readResumeRecord(p.version)
	if record.ObjectID != p.objectID || record.Offset > p.digest.order.Chunk.Size {
		record.Offset = 0
		if err := p.store.removeResumeRecord(p.version); err != nil {
			return err
		}
	}
	p.writeback = writeback{flush: p.writeCheckpoint, startedSize: record.Offset, rate: &p.store.flushRate}
	p.file, err = p.store.openFile(p.store.getPath(partialDirectory, p.version), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	return p.file.file.Truncate(record.Offset)
}

// removeResumeRecord is durable, so the record cannot describe a later partial file.
func (s *Store) removeResumeRecord(version uint64) error {
	return s.TrackOperation(func() error {
		err := os.Remove(s.getPath(resumeDirectory, version))
		if errors.Is(err, os.ErrNotExist) {
			return nil
		}
		return errors.Join(err, s.syncDirectory(resumeDirectory))
	})
}

// DeletePartial durably deletes the partial file of version, if there is one.
func (s *Store) DeletePartial(version uint64) error {
	if err := s.removeResumeRecord(version); err != nil {
		return err
	}
	return s.removeDurably(s.getPath(partialDirectory, version))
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
	size := p.digest.order.Chunk.Size
	if offset < 0 || offset > size-int64(len(data)) {
		return 0, fmt.Errorf("%w: %d bytes at offset %d exceed its size %d", ErrInvalidObject, len(data), offset, size)
	}
	repeated := max(0, p.digest.size-offset)
	if p.err == nil && repeated < int64(len(data)) {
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
		p.addPending(extent{offset, offset + int64(len(data))})
		return nil
	}
	p.digest.consumeBytes(data)
	end := p.digest.size
	for len(p.pending) > 0 && p.pending[0].start <= end {
		end, p.pending = max(end, p.pending[0].end), p.pending[1:]
	}
	if err := p.consumePending(end); err != nil {
		return err
	}
	return p.writeback.advance(p.digest.size)
}

func (p *Partial) addPending(written extent) {
	index, _ := slices.BinarySearchFunc(p.pending, written.start, func(e extent, start int64) int { return cmp.Compare(e.start, start) })
	if index > 0 && p.pending[index-1].end == written.start {
		p.pending[index-1].end = written.end
	} else {
		p.pending = slices.Insert(p.pending, index, written)
	}
}

// consumePending digests the bytes up to end, which arrived out of order. That happens for
// most ranges, so it uses a pooled buffer and not the blocks of digest.consumeFile.
func (p *Partial) consumePending(end int64) error {
	for p.digest.size < end {
		buffer := readBuffers.Get().(*readBuffer)
		count, err := p.file.ReadAt(buffer[:min(int64(len(buffer)), end-p.digest.size)], p.digest.size)
		p.digest.consumeBytes(buffer[:count])
		readBuffers.Put(buffer)
		if err != nil {
			return err
		}
	}
	return nil
}

// writeCheckpoint makes the first size bytes resumable. It can run without mutex.
func (p *Partial) writeCheckpoint(size int64) error {
	if err := p.file.Sync(); err != nil {
		return err
	}
	record := encodeRecord(resumeRecord{Magic: resumeMagic, ObjectID: p.objectID, Offset: size})
	return p.store.TrackOperation(func() error { return os.WriteFile(p.store.getPath(resumeDirectory, p.version), record, fileMode) })
}

// Close suspends the download, so that OpenDownload resumes it at Offset.
func (p *Partial) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		return nil
	}
	err := p.writeback.wait()
	if err == nil && p.err == nil && p.digest.size > p.writeback.startedSize {
		err = p.writeCheckpoint(p.digest.size)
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
	if p.file == nil {
		return nil
	}
	err := errors.Join(p.writeback.wait(), p.file.Close())
	p.file = nil
	return err
}

// Commit verifies the finished download and makes it a durable, complete copy.
// A wrong hash or root, or an invalid format, gives ErrInvalidObject. After any failure, the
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
	size := p.digest.order.Chunk.Size
	if p.digest.size != size {
		return fmt.Errorf("%w: received %d bytes, expected %d", ErrInvalidObject, p.digest.size, size)
	}
	metadata, tree, err := p.digest.finish(p.version, p.file)
	if err != nil {
		return err
	}
	syncBytes := func() error { return errors.Join(p.file.Sync(), p.writeback.wait()) }
	return p.store.publishCopy(metadata, tree, p.store.getPath(partialDirectory, p.version), syncBytes)
}
