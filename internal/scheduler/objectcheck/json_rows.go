package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file compares the rows of JSON Lines chunks and tables, also with those of Parquet. Their bytes have
// passed the same comparison, which has to suffice for a replaced chunk whose object is lost or overwritten.

// jsonRowComparison reads the chunks of check.Tables.
type jsonRowComparison struct {
	checker *Checker
	check   schedulercore.ObjectCheck
	// description, unless nil, replaces the object of check.Spec.
	description *pb.TableDescription
	// addedSizes and removedSizes have the results of format.ReadTableSizes, by the index of the chunk.
	addedSizes, removedSizes []map[string]int64
	// progress is nil, or safe for concurrent use.
	progress io.Writer
}

// compareRows reads whole objects only if the bounds from their samples allow a shrinkage.
func (r jsonRowComparison) compareRows(ctx context.Context) error {
	if len(r.check.Tables.RemovedChunks) == 0 {
		return nil
	}
	if r.check.Version != 0 {
		var mutex sync.Mutex
		monitor := r.checker.newRateMonitor(r.check.Version, rateIntervalCycles*r.checker.process.GetSettings().Cycle)
		r.progress = writerFunc(func(data []byte) (int, error) {
			mutex.Lock()
			defer mutex.Unlock()
			return monitor.Write(data)
		})
	}
	shrinkErr, err := r.compareBounds(ctx, true)
	if err == nil && shrinkErr != nil {
		shrinkErr, err = r.compareBounds(ctx, false)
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
		added.AddRowCounts(chunk, r.addedSizes[index], addedCounts[index])
	}
	for index, reference := range removedChunks {
		removed.AddRowCounts(reference.Spec, r.removedSizes[index], removedCounts[index])
	}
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
	type outcome struct {
		counts *pb.CountRowsResponse
		err    error
	}
	request, byteCount := &pb.CountRowsRequest{Object: chunk, AllowsSample: allowsSample}, chunk.GetSize()
	if allowsSample {
		byteCount = 0
	}
	result := readWithPeers(ctx, r.checker, chunk, byteCount, func(ctx context.Context) (_ outcome, hasFailed bool) {
		counts, err := r.checker.countRows(ctx, request, r.progress)
		return outcome{counts, err}, err != nil
	}, func(ctx context.Context, peer api.PeerServiceClient) (outcome, error) {
		counts, err := peer.CountRows(ctx, request)
		return outcome{counts, err}, err
	})
	if result.counts == nil {
		return nil, nil, cmp.Or(result.err, ctx.Err(), errors.New("no scheduler has counted the rows"))
	}
	return result.counts.GetMinCounts(), result.counts.GetMaxCounts(), nil
}

// CountRows needs no limit of its own, because each call belongs to one of the caller's checks.
func (c *Checker) CountRows(ctx context.Context, request *pb.CountRowsRequest) (*pb.CountRowsResponse, error) {
	return c.countRows(ctx, request, nil)
}

func (c *Checker) countRows(ctx context.Context, request *pb.CountRowsRequest, progress io.Writer) (*pb.CountRowsResponse, error) {
	object, err := c.openObject(ctx, request.GetObject())
	if err != nil {
		return nil, err
	}
	object.Progress = progress
	counts, err := format.CountJSONRows(io.NewSectionReader(object, 0, object.Size), request.GetObject().GetFormat(), request.GetAllowsSample())
	if err != nil {
		return nil, err
	}
	response := &pb.CountRowsResponse{MinCounts: map[string]int64{}, MaxCounts: map[string]int64{}}
	for fileName, bounds := range counts {
		response.MinCounts[fileName], response.MaxCounts[fileName] = bounds.Min, bounds.Max
	}
	return response, nil
}

func readConcurrently(ctx context.Context, count int, read func(ctx context.Context, index int) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentTableReads)
	for index := range count {
		reads.Go(func() error { return read(ctx, index) })
	}
	return reads.Wait()
}
