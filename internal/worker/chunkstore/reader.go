package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/pagecache"
)

// readBuffer holds a whole number of blocks of any size.
type readBuffer [2 * maxBlockSize]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// reader is an open copy with its verified metadata.
type reader struct {
	*metadata
	file *trackedFile
	// tree is guarded by Store.mutex, and changes only while the copy is pinned.
	tree *tree
}

func (s *Store) readMetadata(path string, version uint64) (*metadata, error) {
	var data []byte
	err := s.TrackOperation(func() (err error) {
		data, err = os.ReadFile(path)
		return err
	})
	if err != nil {
		return nil, classifyReadError(version, err)
	}
	metadata, err := decodeMetadata(data, version)
	if err != nil {
		return nil, newCorruptionError(version, err)
	}
	return metadata, nil
}

func (s *Store) openReader(entry *entry) (*reader, error) {
	metadata, err := s.readMetadata(entry.metadataPath, entry.Version)
	if err != nil {
		return nil, err
	}
	file, err := s.openChunkFile(s.getContentPath(chunksDirectory, entry.content), metadata.Copy)
	if err != nil {
		return nil, err
	}
	return &reader{metadata: metadata, file: file}, nil
}

// openChunkFile also checks the file's size.
func (s *Store) openChunkFile(path string, expected Copy) (*trackedFile, error) {
	file, err := s.openFile(path, os.O_RDONLY)
	if err != nil {
		return nil, classifyReadError(expected.Version, err)
	}
	size, err := file.getSize()
	if err != nil {
		err = classifyReadError(expected.Version, err)
	} else {
		err = checkFileSize(expected.Version, size, expected.Size)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (r *reader) getMemorySize() int {
	size := r.metadata.getMemorySize()
	if r.tree != nil {
		size += r.tree.memorySize
	}
	return size
}

func (r *reader) closeFiles() {
	r.file.Close()
	if r.tree != nil && r.tree.file != nil {
		r.tree.file.Close()
	}
}

// readRange passes the bytes [offset, end) to consume, in slices that are valid
// during the call only. It verifies each block first.
func (r *reader) readRange(offset, end int64, consume func(data []byte) error) error {
	return r.readRangeFrom(r.file, offset, end, consume)
}

func (r *reader) readRangeFrom(file io.ReaderAt, offset, end int64, consume func(data []byte) error) error {
	if offset < 0 || offset > end || end > r.Size {
		return fmt.Errorf("range [%d, %d) is outside version %d of %d bytes", offset, end, r.Version, r.Size)
	}
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	alignedEnd := min(r.Size, (end+r.blockSize-1)&^(r.blockSize-1))
	for offset < end {
		start := offset &^ (r.blockSize - 1)
		data := buffer[:min(int64(len(buffer)), alignedEnd-start)]
		if err := r.readBlocks(file, data, start); err != nil {
			return err
		}
		data = data[offset-start : min(int64(len(data)), end-start)]
		if err := consume(data); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}

func (r *reader) readBlocks(file io.ReaderAt, data []byte, offset int64) error {
	if _, err := file.ReadAt(data, offset); errors.Is(err, pagecache.ErrNotCached) {
		return err
	} else if err != nil {
		return classifyReadError(r.Version, err)
	}
	return r.verifyBlocks(data, offset)
}

func (r *reader) verifyBlocks(data []byte, offset int64) error {
	for index := offset / r.blockSize; len(data) > 0; index++ {
		size := min(int64(len(data)), r.blockSize)
		if crc32.Checksum(data[:size], castagnoli) != binary.LittleEndian.Uint32(r.checksums[index*checksumSize:]) {
			return newCorruptionError(r.Version, fmt.Errorf("checksum mismatch in the block at offset %d", index*r.blockSize))
		}
		data = data[size:]
	}
	return nil
}

func checkFileSize(version uint64, size, expected int64) error {
	if size != expected {
		return newCorruptionError(version, fmt.Errorf("the file has %d bytes, expected %d", size, expected))
	}
	return nil
}

// newCorruptionError does not wrap cause, so that no caller takes io.EOF for a regular end.
func newCorruptionError(version uint64, cause error) error {
	return fmt.Errorf("%w of version %d: %s", ErrCorrupt, version, cause.Error())
}

// classifyReadError separates a truncated file, a lack of resources, which says nothing
// about the copy, and any other error, which may be transient.
func classifyReadError(version uint64, err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return newCorruptionError(version, err)
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.ENOMEM):
		return fmt.Errorf("read version %d: %w", version, err)
	}
	return fmt.Errorf("%w of version %d: %w", errIO, version, err)
}
