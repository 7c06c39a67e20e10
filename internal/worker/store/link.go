package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/rows"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// LinkCopy makes version a hard link to the copy of base, which has the order's bytes.
// It reads them only if the order needs a validation that the base has not passed.
func (s *Store) LinkCopy(ctx context.Context, version uint64, order *pb.DownloadOrder, base uint64) error {
	pin, err := s.pinContents(base, order.Chunk.Sha256)
	if err != nil {
		return err
	}
	defer pin.Release()
	if pin.Size() != order.Chunk.Size {
		return fmt.Errorf("%w: it has %d bytes, expected %d", ErrInvalidObject, pin.Size(), order.Chunk.Size)
	}
	describe := pin.recomputeMetadata
	if pin.isValidFor(order) {
		describe = pin.cloneMetadata
	}
	described, tree, err := describe(ctx, version, order)
	if err != nil {
		return err
	}
	return s.publishCopy(described, tree, func() error { return nil }, func(path string) error { return os.Link(pin.Path(), path) })
}

// isValidFor reports whether the copy's metadata shows that it has the order's format and range.
func (p *Pin) isValidFor(order *pb.DownloadOrder) bool {
	index, chunk := p.Index(), order.Chunk
	keyField := cmp.Or(order.KeyField, rows.DefaultKeyField)
	switch {
	case chunk.Format == format.Opaque:
		return index == nil
	case chunk.Format == format.Parquet:
		_, err := format.ValidateParquet(io.NewSectionReader(p, 0, p.Size()), chunk, keyField)
		return err == nil
	case index == nil || index.KeyField != keyField:
		return false
	}
	return index.RowCount == 0 || index.Entries[0].Key >= chunk.Start && index.LastKey < chunk.End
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
