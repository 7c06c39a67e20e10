package client

import (
	"context"
	"fmt"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// WritePatch writes a patch that builds target from bases, for a pipeline that stores
// its objects in the origin itself. The result has the sizes and hashes; Submit and
// Import also need its Start, End, Url and Patch.Url.
func WritePatch(ctx context.Context, output io.Writer, target File, bases []File) (*pb.ChunkSpec, error) {
	if len(bases) == 0 || len(bases) > patch.MaxBaseCount {
		return nil, fmt.Errorf("got %d bases, expected 1 to %d", len(bases), patch.MaxBaseCount)
	}
	description := &pb.Patch{BaseSha256: make([]string, len(bases))}
	files := make([]patch.File, len(bases))
	group, ctx := errgroup.WithContext(ctx)
	for index, base := range bases {
		files[index] = base
		group.Go(func() (err error) {
			description.BaseSha256[index], err = computeSHA256(ctx, base)
			return err
		})
	}
	hashes := &pb.ChunkSpec{Size: target.Size(), Format: format.Opaque}
	group.Go(func() (err error) {
		hashes, _, err = describeContent(ctx, target, hashes, nil)
		return err
	})
	counter := &limitedWriter{destination: output, maxSize: math.MaxInt64}
	group.Go(func() error { return patch.Encode(ctx, counter, target, files) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	description.Size = counter.size
	return &pb.ChunkSpec{Size: target.Size(), Sha256: hashes.Sha256, Root: hashes.Root, OriginChecksum: hashes.OriginChecksum, Patch: description}, nil
}
