package chunkstore

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// directReadSize is large enough for one read at a time to saturate a disk.
const directReadSize = 4 << 20

// ShareCopy makes a copy that refers to the file of the only base of build, which has the order's bytes. It reads
// them all, because the new copy counts toward a floor and the base may have been damaged.
func (s *Store) ShareCopy(ctx context.Context, build Build) error {
	order := build.Order
	pin, err := s.pinContents(build.Bases[0], order.Chunk.Sha256)
	if err != nil {
		return err
	}
	defer pin.Release()
	if pin.Size() != order.Chunk.Size {
		return fmt.Errorf("%w: it has %d bytes, expected %d", ErrInvalidObject, pin.Size(), order.Chunk.Size)
	}
	if err := s.verifyOnDisk(ctx, pin.Path(), pin.reader.metadata, build.OnProgress); err != nil {
		return s.recordFailure(pin.entry, err)
	}
	describe := pin.recomputeMetadata
	if pin.isValidFor(order) {
		describe = pin.cloneMetadata
	}
	described, err := describe(ctx, build.Version, order)
	if err != nil {
		return err
	}
	if err := s.deleteUnreadableCopy(build.Version, func() error { return nil }); err != nil {
		return err
	}
	return s.addEntry(described, func(shared *content) error {
		if shared != pin.entry.content {
			return fmt.Errorf("the file of version %d could not be given its name of format %d", build.Bases[0], formatVersion)
		}
		return nil
	})
}

// verifyOnDisk checks every block of the file at path, past the page cache. onProgress may be nil.
func (s *Store) verifyOnDisk(ctx context.Context, path string, metadata *metadata, onProgress func(byteCount int64)) error {
	file, err := s.openChunkFile(path, metadata.Copy)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := &reader{metadata: metadata, file: file}
	buffer := make([]byte, min(directReadSize, reader.Size))
	for offset := int64(0); offset < reader.Size && ctx.Err() == nil; offset += directReadSize {
		data := buffer[:min(directReadSize, reader.Size-offset)]
		if _, err := reader.file.readDirect(data, offset); err != nil {
			return classifyReadError(reader.Version, err)
		}
		if err := reader.verifyBlocks(data, offset); err != nil {
			return err
		}
		if onProgress != nil {
			onProgress(offset + int64(len(data)))
		}
	}
	return ctx.Err()
}

// isValidFor reports whether the copy's metadata shows that it has the order's format, range and claims.
func (p *Pin) isValidFor(order *pb.DownloadOrder) bool {
	index, chunk := p.Index(), order.Chunk
	keyField := cmp.Or(order.KeyField, rows.DefaultKeyField)
	hasStatedRows := func(rowCount int64) bool {
		return format.CompareStatedTables(chunk.Tables, format.SummarizeRows(rowCount)) == nil
	}
	switch {
	case order.PartClaims != nil:
		return false
	case chunk.Format == format.Opaque:
		return index == nil
	case chunk.Format == format.Parquet:
		summary, err := format.ValidateParquet(io.NewSectionReader(p, 0, p.Size()), chunk, keyField)
		return err == nil && (summary.HasRows || !order.NeedsRows) && hasStatedRows(summary.RowCount)
	case index == nil || index.KeyField != keyField || chunk.Format == format.Zip || !hasStatedRows(index.RowCount):
		return false
	case index.RowCount == 0:
		return !order.NeedsRows
	}
	return index.Entries[0].Key >= chunk.Start && index.LastKey < chunk.End
}

func (p *Pin) cloneMetadata(ctx context.Context, version uint64, order *pb.DownloadOrder) (*metadata, error) {
	if err := p.waitForTree(ctx); err != nil {
		return nil, err
	}
	cloned := *p.reader.metadata
	cloned.Version = version
	return &cloned, checkRoot(p.tree.root, order.Chunk)
}

func (p *Pin) recomputeMetadata(ctx context.Context, version uint64, order *pb.DownloadOrder) (*metadata, error) {
	digest := newDigest(order)
	if err := digest.consumeFile(ctx, p, p.Size()); err != nil {
		return nil, err
	}
	described, _, err := digest.finish(version, p)
	return described, err
}
