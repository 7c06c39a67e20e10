package objectcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file applies the guard against shrinking if the catalog lacks the tables of an added or a removed chunk.

// compareTables applies replacement.CompareTables. file, unless nil, is the object of check.Spec.
func (c *Checker) compareTables(ctx context.Context, check objectcore.Check, file *io.SectionReader) error {
	if len(check.Tables.RemovedChunks) == 0 {
		return nil
	}
	markOverwritten(check.Tables.RemovedChunks, check.Tables.AddedChunks)
	reportProgress := c.newProgressMonitor(check.Version)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentTableReads)
	completeChunk := func(chunk *pb.ChunkSpec, readTables func() ([]*pb.TableSummary, error)) *pb.ChunkSpec {
		if len(chunk.GetTables()) > 0 || chunk.GetFormat() != format.JSONLines && !format.HasSchema(chunk.GetFormat()) {
			return chunk
		}
		chunk = proto.CloneOf(chunk)
		reads.Go(func() (err error) {
			chunk.Tables, err = readTables()
			return err
		})
		return chunk
	}
	var added, removed []*pb.ChunkSpec
	for _, chunk := range check.Tables.AddedChunks {
		added = append(added, completeChunk(chunk, func() ([]*pb.TableSummary, error) {
			if chunk.GetStart() == check.Spec.GetStart() {
				return c.readAddedTables(ctx, chunk, file, reportProgress)
			}
			tables, err := c.readAddedTables(ctx, chunk, nil, reportProgress)
			if err != nil && !errors.Is(err, ErrCountInProgress) {
				// The sibling's own check classifies its failure.
				err = fmt.Errorf("read the tables of chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), err.Error())
			}
			return tables, err
		}))
	}
	// Only a read of the whole object verifies the rows in the origin's footer. A check without a version is part of a
	// call whose timeout that read or a worker's limits could exceed, and the check of the pending version repeats it.
	first := copiesFirst
	if check.Version == 0 {
		first = originFirst
	}
	for _, reference := range check.Tables.RemovedChunks {
		removed = append(removed, completeChunk(reference.Spec, func() ([]*pb.TableSummary, error) {
			return c.summarizeChunk(ctx, reference, reportProgress, func() ([]*pb.TableSummary, error) {
				return readReference(ctx, c, reference, first, shrinkRemedy, format.ReadTables, nil)
			})
		}))
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if check.Tables.IsCompaction {
		return replacement.RequireEqualRowCounts(added, removed)
	}
	return replacement.CompareTables(added, removed, !check.NeedsRows)
}

// readAddedTables opens the object if file is nil.
func (c *Checker) readAddedTables(
	ctx context.Context,
	chunk *pb.ChunkSpec,
	file *io.SectionReader,
	reportProgress func(int64) error,
) ([]*pb.TableSummary, error) {
	return c.summarizeChunk(ctx, objectcore.Reference{Spec: chunk}, reportProgress, func() ([]*pb.TableSummary, error) {
		if file == nil {
			object, err := c.openObject(ctx, chunk)
			if err != nil {
				return nil, err
			}
			file = openCachedObject(object)
		}
		return format.ReadTables(file, chunk.GetFormat())
	})
}

// summarizeChunk adds the rows of JSON Lines to the result of readFooters, which is that of format.ReadTables.
func (c *Checker) summarizeChunk(ctx context.Context, chunk objectcore.Reference, reportProgress func(int64) error,
	readFooters func() ([]*pb.TableSummary, error),
) (tables []*pb.TableSummary, err error) {
	if chunk.Spec.GetFormat() == format.JSONLines {
		tables = format.SummarizeRows(0)
	} else if tables, err = readFooters(); err != nil || !slices.ContainsFunc(tables, isJSONTable) {
		return tables, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	counts, err := c.awaitRowCounts(ctx, chunk, reportProgress)
	for _, table := range tables {
		if table.GetFormat() != format.Parquet {
			table.RowCount = counts[format.Table{Name: table.GetName(), Format: format.JSONLines}.GetFileName()]
		}
	}
	return tables, err
}

func isJSONTable(table *pb.TableSummary) bool { return table.GetFormat() == format.JSONLines }
