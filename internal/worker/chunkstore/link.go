package chunkstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// directReadSize is large enough for one read at a time to saturate a disk.
const directReadSize = 4 << 20

// LinkCopy makes a hard link to the only base of build, which has the order's bytes. It reads
// them all, because the new copy counts toward a floor and the base may have been damaged.
func (s *Store) LinkCopy(ctx context.Context, build Build) error {
	order := build.Order
	pin, err := s.pinContents(build.Bases[0], order.Chunk.Sha256)
	if err != nil {
		return err
	}
	defer pin.Release()
	if pin.Size() != order.Chunk.Size {
		return fmt.Errorf("%w: it has %d bytes, expected %d", ErrInvalidObject, pin.Size(), order.Chunk.Size)
	}
	if err := s.verifyOnDisk(ctx, build.Bases[0], build.OnProgress); err != nil {
		return s.recordFailure(pin.entry, err)
	}
	describe := pin.recomputeMetadata
	if pin.isValidFor(order) {
		describe = pin.cloneMetadata
	}
	described, tree, err := describe(ctx, build.Version, order)
	if err != nil {
		return err
	}
	return s.publishCopy(described, tree, func() error { return nil }, func(path string) error { return os.Link(pin.Path(), path) })
}

// GetSharedInode returns the inode of the version's file, or zero unless it is known to have several hard links.
func (s *Store) GetSharedInode(version uint64) uint64 {
	var status unix.Stat_t
	if err := unix.Lstat(s.getPath(chunksDirectory, version), &status); err != nil || status.Nlink < 2 {
		return 0
	}
	return status.Ino
}

// verifyOnDisk checks every block of the version's current file, past the page cache.
func (s *Store) verifyOnDisk(ctx context.Context, version uint64, onProgress func(byteCount int64)) error {
	reader, err := s.openReader(version)
	if err != nil {
		return err
	}
	defer reader.closeFiles()
	buffer := make([]byte, min(directReadSize, reader.Size))
	for offset := int64(0); offset < reader.Size && ctx.Err() == nil; offset += directReadSize {
		data := buffer[:min(directReadSize, reader.Size-offset)]
		if _, err := reader.file.readDirect(data, offset); err != nil {
			return classifyReadError(reader.Version, err)
		}
		if err := reader.verifyBlocks(data, offset); err != nil {
			return err
		}
		onProgress(offset + int64(len(data)))
	}
	return ctx.Err()
}

// isValidFor reports whether the copy's metadata shows that it has the order's format and range.
func (p *Pin) isValidFor(order *pb.DownloadOrder) bool {
	index, chunk := p.Index(), order.Chunk
	keyField := cmp.Or(order.KeyField, rows.DefaultKeyField)
	switch {
	case chunk.Format == format.Opaque:
		return index == nil
	case chunk.Format == format.Parquet:
		summary, err := format.ValidateParquet(io.NewSectionReader(p, 0, p.Size()), chunk, keyField)
		return err == nil && (summary.HasRows || !order.NeedsRows)
	case index == nil || index.KeyField != keyField:
		return false
	case index.RowCount == 0:
		return !order.NeedsRows
	}
	return index.Entries[0].Key >= chunk.Start && index.LastKey < chunk.End
}

func (p *Pin) cloneMetadata(ctx context.Context, version uint64, order *pb.DownloadOrder) (*metadata, []byte, error) {
	if err := p.waitForTree(ctx); err != nil {
		return nil, nil, err
	}
	nodes, err := io.ReadAll(io.NewSectionReader(p.tree.nodes, 0, proof.GetTreeSize(p.Size())))
	if err != nil {
		return nil, nil, err
	}
	cloned := *p.reader.metadata
	cloned.Version = version
	return &cloned, encodeTree(cloned.sha256, p.tree.root, nodes), checkRoot(p.tree.root, order.Chunk)
}

func (p *Pin) recomputeMetadata(ctx context.Context, version uint64, order *pb.DownloadOrder) (*metadata, []byte, error) {
	digest := newDigest(order)
	if err := digest.consumeFile(ctx, p, p.Size()); err != nil {
		return nil, nil, err
	}
	return digest.finish(version, p)
}
