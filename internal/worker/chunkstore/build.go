package chunkstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minHotReadCount is the number of queries of the bases, in the second or two of a build,
// from which the new copy's would take a large share of a hard disk's seeks.
const minHotReadCount = 32

// ScratchFile is a file without a name, so a crash leaves nothing of it.
type ScratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// CreatePatchFile returns an empty file for the patch of version.
func (s *Store) CreatePatchFile(version uint64) (ScratchFile, error) {
	path := s.getPath(partialDirectory, version) + ".patch"
	file, err := s.openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, classifyError(err)
	}
	if err := s.TrackOperation(func() error { return os.Remove(path) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Build describes a copy to make from other copies, by a patch or by sharing a file.
type Build struct {
	Version uint64
	Order   *pb.DownloadOrder
	// Patch is nil for ShareCopy.
	Patch io.ReaderAt
	// Bases holds the copy to share, or one for each hash that the order's patch names.
	Bases []uint64
	// OnProgress receives the total number of bytes written or, for ShareCopy, read.
	OnProgress func(byteCount int64)
}

// BuildCopy applies a patch, and commits its output with the checks of a download. The
// bases are pinned meanwhile. After a failure or a crash, nothing can be resumed.
func (s *Store) BuildCopy(ctx context.Context, build Build) error {
	chunk := build.Order.Chunk
	bases := make([]io.ReaderAt, len(build.Bases))
	for index, version := range build.Bases {
		pin, err := s.pinContents(version, chunk.Patch.BaseSha256[index])
		if err != nil {
			return err
		}
		defer pin.Release()
		bases[index] = &baseReader{ctx: ctx, pin: pin}
	}
	earlierReadCount := s.countReads(build.Bases)
	partial, err := s.OpenDownload(build.Version, build.Order)
	if err != nil {
		return err
	}
	output := patch.NewReader(bufio.NewReader(io.NewSectionReader(build.Patch, 0, chunk.Patch.Size)), bases, chunk.Size)
	defer output.Close()
	if err := partial.writeAll(ctx, output, build.OnProgress); err != nil {
		return errors.Join(fmt.Errorf("apply the patch: %w", err), partial.Discard())
	}
	if err := partial.Commit(); err != nil {
		return err
	}
	if s.countReads(build.Bases)-earlierReadCount >= minHotReadCount {
		go s.loadPageCache(build.Version)
	}
	return nil
}

// countReads returns how often the pinned copies of versions have been pinned.
func (s *Store) countReads(versions []uint64) (readCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range versions {
		readCount += s.entries[version].totalPinCount
	}
	return readCount
}

// loadPageCache reads a copy sequentially, before its queries read it at random. An error
// recurs in those queries.
func (s *Store) loadPageCache(version uint64) {
	pin, err := s.Pin(version)
	if err == nil {
		_ = pin.WriteRange(io.Discard, 0, pin.Size())
		pin.Release()
	}
}

// writeAll fills an empty Partial that no other goroutine uses. Reading and writing, each
// hash, the validation and the flush all run concurrently.
func (p *Partial) writeAll(ctx context.Context, source io.Reader, onProgress func(byteCount int64)) error {
	p.writeback = writeback{flush: func(int64) error { return p.file.Sync() }}
	var size int64
	writeBlock := func(data []byte) error {
		if _, err := p.file.writeDirect(data, size); err != nil {
			return err
		}
		size += int64(len(data))
		onProgress(size)
		return p.writeback.advance(size)
	}
	return classifyError(p.digest.consumeStream(ctx, source, p.digest.order.Chunk.Size, writeBlock))
}

// pinContents pins a copy that must have the given SHA-256.
func (s *Store) pinContents(version uint64, sha256 string) (*Pin, error) {
	pin, err := s.Pin(version)
	if err != nil {
		return nil, err
	}
	actual := s.GetSHA256(version)
	if !strings.EqualFold(actual, sha256) {
		pin.Release()
		return nil, fmt.Errorf("version %d has the SHA-256 %s, expected %s", version, actual, sha256)
	}
	return pin, nil
}

// baseReader buffers short reads of a base. A patch that changes a column copies a few bytes
// for each row, and each unbuffered copy would read and verify a whole block.
type baseReader struct {
	// ctx ends a patch whose many short copies take long to fill one block of output.
	ctx context.Context
	pin *Pin
	// window holds the bytes at windowOffset.
	window       []byte
	windowOffset int64
}

func (r *baseReader) ReadAt(destination []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	blockSize, end := r.pin.reader.blockSize, offset+int64(len(destination))
	isInBounds := offset >= 0 && offset <= r.pin.Size()-int64(len(destination))
	if int64(len(destination)) >= blockSize || !isInBounds {
		return r.pin.ReadAt(destination, offset)
	}
	if offset < r.windowOffset || end > r.windowOffset+int64(len(r.window)) {
		if r.window == nil {
			r.window = make([]byte, 2*blockSize)
		}
		r.windowOffset = offset &^ (blockSize - 1)
		count, err := r.pin.ReadAt(r.window[:min(2*blockSize, r.pin.Size()-r.windowOffset)], r.windowOffset)
		r.window = r.window[:count]
		if err != nil {
			return 0, err
		}
	}
	return copy(destination, r.window[offset-r.windowOffset:]), nil
}
