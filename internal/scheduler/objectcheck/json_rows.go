package objectcheck

import (
	"context"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file compares the rows of JSON Lines chunks and tables. Their bytes have passed the same
// comparison, which has to suffice for a replaced chunk whose object is lost or overwritten.

// jsonRowComparison reads the chunks of check.Tables.
type jsonRowComparison struct {
	checker *Checker
	check   schedulercore.ObjectCheck
	// description, unless nil, replaces the object of check.Spec.
	description *pb.TableDescription
	// progress is nil, or safe for concurrent use.
	progress io.Writer
}

// compareJSONRows reads whole objects only if the bounds from their samples allow a shrinkage.
func (c *Checker) compareJSONRows(ctx context.Context, check schedulercore.ObjectCheck, description *pb.TableDescription) error {
	if len(check.Tables.RemovedChunks) == 0 || isAnyOverwritten(check.Tables.RemovedChunks, check.Tables.AddedChunks) {
		return nil
	}
	comparison := jsonRowComparison{checker: c, check: check, description: description}
	if check.Version != 0 {
		var mutex sync.Mutex
		monitor := c.newRateMonitor(check.Version, rateIntervalCycles*c.process.GetSettings().Cycle)
		comparison.progress = writerFunc(func(data []byte) (int, error) {
			mutex.Lock()
			defer mutex.Unlock()
			return monitor.Write(data)
		})
	}
	shrinkErr, err := comparison.compareBounds(ctx, true)
	if err == nil && shrinkErr != nil {
		shrinkErr, err = comparison.compareBounds(ctx, false)
	}
	if err != nil {
		return err
	}
	return shrinkErr
}

// compareBounds compares the lower bounds of the added rows with the upper bounds of the removed ones.
func (r jsonRowComparison) compareBounds(ctx context.Context, allowsSample bool) (shrinkErr, _ error) {
	addedChunks, removedChunks := r.check.Tables.AddedChunks, r.check.Tables.RemovedChunks
	addedCounts, removedCounts := make([]map[string]int64, len(addedChunks)), make([]map[string]int64, len(removedChunks))
	// The added objects come first, so that an outage of the origin is not blamed on a removed one.
	err := readConcurrently(ctx, len(addedChunks), func(ctx context.Context, index int) (err error) {
		chunk := addedChunks[index]
		isOwn := chunk.GetStart() == r.check.Spec.GetStart()
		if isOwn && r.description != nil {
			addedCounts[index] = r.description.GetJsonRowCounts()
			return nil
		}
		addedCounts[index], _, err = r.countRows(ctx, chunk, allowsSample)
		if err != nil && !isOwn {
			// The sibling's own check classifies its failure.
			return fmt.Errorf("count the rows of chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), err.Error())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	err = readConcurrently(ctx, len(removedChunks), func(ctx context.Context, index int) (err error) {
		reference := removedChunks[index]
		if reference.HasWrongObject {
			return nil
		}
		if _, removedCounts[index], err = r.countRows(ctx, reference.Spec, allowsSample); err != nil {
			if unreadable := newReferenceError(reference, shrinkRemedy, err); !unreadable.isDefinite {
				return unreadable
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	added, removed := replacement.TableSizes{}, replacement.TableSizes{}
	for index, chunk := range addedChunks {
		added.AddChunk(chunk, addedCounts[index])
	}
	for index, reference := range removedChunks {
		removed.AddChunk(reference.Spec, removedCounts[index])
	}
	// compareTableSizes has refused an empty table beside others.
	if !r.check.NeedsRows && added.IsEmpty() {
		return nil, nil
	}
	return added.CompareRowsWith(removed), nil
}

// countRows returns the bounds of each JSON Lines table of chunk, by file name.
func (r jsonRowComparison) countRows(ctx context.Context, chunk *pb.ChunkSpec, allowsSample bool) (lower, upper map[string]int64, _ error) {
	if chunk.GetFormat() != format.JSONLines && chunk.GetFormat() != format.Zip {
		return nil, nil, nil
	}
	object, err := r.checker.openObject(ctx, chunk)
	if err != nil {
		return nil, nil, err
	}
	object.Progress = r.progress
	counts, err := format.CountJSONRows(io.NewSectionReader(object, 0, object.Size), chunk.GetFormat(), allowsSample)
	lower, upper = map[string]int64{}, map[string]int64{}
	for fileName, bounds := range counts {
		lower[fileName], upper[fileName] = bounds.Min, bounds.Max
	}
	return lower, upper, err
}

func readConcurrently(ctx context.Context, count int, read func(ctx context.Context, index int) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentTableReads)
	for index := range count {
		reads.Go(func() error { return read(ctx, index) })
	}
	return reads.Wait()
}
