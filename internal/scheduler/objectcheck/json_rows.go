package objectcheck

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// compareRows compares the exact rows of JSON Lines chunks and tables, also with those of Parquet. description, unless nil, replaces
// the object of check.Spec. addedSizes and removedSizes have the results of format.ReadTableSizes, by the index of the chunk.
func (c *Checker) compareRows(ctx context.Context, check schedulercore.ObjectCheck, description *pb.TableDescription, addedSizes, removedSizes []map[string]int64) error {
	addedChunks, removedChunks := check.Tables.AddedChunks, check.Tables.RemovedChunks
	if len(removedChunks) == 0 {
		return nil
	}
	addedCounts, removedCounts := make([]rowCounts, len(addedChunks)), make([]rowCounts, len(removedChunks))
	reportProgress := c.newProgressMonitor(check.Version)
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentTableReads)
	countRows := func(chunk schedulercore.Reference, sizes map[string]int64) (rowCounts, error) {
		if !hasJSONRows(chunk.Spec, sizes) {
			return nil, nil
		}
		if err := readContext.Err(); err != nil {
			return nil, err
		}
		return c.awaitRowCounts(readContext, chunk, reportProgress)
	}
	for index, chunk := range addedChunks {
		isOwn := chunk.GetStart() == check.Spec.GetStart()
		if isOwn && description != nil {
			addedCounts[index] = description.GetJsonRowCounts()
			continue
		}
		reads.Go(func() (err error) {
			addedCounts[index], err = countRows(schedulercore.Reference{Spec: chunk}, addedSizes[index])
			if err != nil && !isOwn && !errors.Is(err, ErrCountInProgress) {
				// The sibling's own check classifies its failure.
				return fmt.Errorf("count the rows of chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), err.Error())
			}
			return err
		})
	}
	for index, reference := range removedChunks {
		reads.Go(func() (err error) {
			removedCounts[index], err = countRows(reference, removedSizes[index])
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	added, removed := replacement.TableSizes{}, replacement.TableSizes{}
	for index, chunk := range addedChunks {
		added.AddRowCounts(chunk, addedSizes[index], addedCounts[index])
	}
	for index, reference := range removedChunks {
		removed.AddRowCounts(reference.Spec, removedSizes[index], removedCounts[index])
	}
	if !check.NeedsRows && added.IsEmpty() {
		return nil
	}
	return added.CompareRowsWith(removed)
}

func hasJSONRows(chunk *pb.ChunkSpec, tableSizes map[string]int64) bool {
	for fileName := range tableSizes {
		if format.GetByExtension(fileName) == format.JSONLines {
			return true
		}
	}
	return chunk.GetFormat() == format.JSONLines
}
