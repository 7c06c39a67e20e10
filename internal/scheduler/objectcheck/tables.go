package objectcheck

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxConcurrentDirectoryReads = 16

// compareTableSizes applies the rule of package replacement to each table of check.AddedChunks.
func (c *Checker) compareTableSizes(ctx context.Context, check schedulercore.ObjectCheck) error {
	chunks := slices.Concat(check.AddedChunks, check.RemovedChunks)
	tables := make([][]format.Table, len(chunks))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentDirectoryReads)
	for index, chunk := range chunks {
		reads.Go(func() (err error) {
			isAdded := index < len(check.AddedChunks)
			tables[index], err = c.readTables(ctx, chunk)
			switch {
			case err == nil || isAdded && chunk.GetStart() == check.Spec.GetStart():
				return err
			case !isAdded && isUnusableReference(err), chunk.GetFormat() == format.Unspecified && format.IsInvalid(err):
				return nil
			}
			// A wrapped error would be taken for a fault of check.Spec.
			return fmt.Errorf("read the tables of chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), err.Error())
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	added, removed := replacement.TableSizes{}, replacement.TableSizes{}
	for index, chunk := range chunks {
		if index < len(check.AddedChunks) {
			added.AddChunk(chunk, tables[index])
		} else {
			removed.AddChunk(chunk, tables[index])
		}
	}
	return added.CompareWith(removed)
}

func (c *Checker) readTables(ctx context.Context, chunk *pb.ChunkSpec) ([]format.Table, error) {
	if chunk.GetFormat() != format.Zip && chunk.GetFormat() != format.Unspecified {
		return nil, nil
	}
	object, err := c.openObject(ctx, chunk)
	if err != nil {
		return nil, err
	}
	return format.ListTables(io.NewSectionReader(object, 0, object.Size))
}
