package objectcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file compares the rows of JSON Lines chunks and tables, also with those of Parquet. Their bytes have
// passed the same comparison, which has to suffice for a replaced chunk whose object is lost, overwritten
// or unavailable: a correction is the repair of such a chunk.

const (
	// minReplacedCountTimeout is the least time that the count of a replaced object gets.
	minReplacedCountTimeout = 5 * time.Second
	// expectedSampleBytes is what format.CountJSONRows reads of a large table.
	expectedSampleBytes = 4 << 20
)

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
	// unavailableHosts has each host that has not delivered a removed object in the current call
	// of compareBounds, so that its other objects cause no further wait.
	unavailableHosts *sync.Map
	// isUncounted marks, by their index, the removed chunks for which an earlier call has found no count.
	isUncounted []bool
}

// compareRows reads whole objects only if the bounds from their samples allow a shrinkage.
func (r jsonRowComparison) compareRows(ctx context.Context) error {
	if len(r.check.Tables.RemovedChunks) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.isUncounted = make([]bool, len(r.check.Tables.RemovedChunks))
	if r.check.Version != 0 {
		var mutex sync.Mutex
		monitor := r.checker.newRateMonitor(r.check.Version, rateIntervalCycles*r.checker.process.GetSettings().Cycle)
		r.progress = writerFunc(func(data []byte) (int, error) {
			mutex.Lock()
			defer mutex.Unlock()
			count, err := monitor.Write(data)
			if err != nil {
				cancel(err)
			}
			return count, err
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
	// The added objects come first, so that an outage of the origin does not waive the comparison.
	startedAt := time.Now()
	err := readConcurrently(ctx, len(addedChunks), func(ctx context.Context, index int) (err error) {
		chunk := addedChunks[index]
		isOwn := chunk.GetStart() == r.check.Spec.GetStart()
		if isOwn && r.description != nil {
			addedCounts[index] = r.description.GetJsonRowCounts()
			return nil
		}
		// The hash of an added object is left to the workers.
		object := &pb.ChunkSpec{Url: chunk.GetUrl(), Size: chunk.GetSize(), Format: chunk.GetFormat()}
		addedCounts[index], _, err = r.countRows(ctx, object, allowsSample, computeHedgeDelay(estimateCountedBytes(chunk, allowsSample)))
		if err != nil && !isOwn {
			// The sibling's own check classifies its failure.
			return fmt.Errorf("count the rows of chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), err.Error())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// A busy scheduler or link slows both counts.
	minTimeout := minReplacedCountTimeout + 2*time.Since(startedAt)
	r.unavailableHosts = new(sync.Map)
	err = readConcurrently(ctx, len(removedChunks), func(ctx context.Context, index int) error {
		if !r.isUncounted[index] {
			removedCounts[index] = r.countRemovedRows(ctx, removedChunks[index], allowsSample, minTimeout)
			r.isUncounted[index] = removedCounts[index] == nil
		}
		return context.Cause(ctx)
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

// countRemovedRows returns the upper bounds of countRows, or nil if the origin does not deliver the chunk's bytes in time.
func (r jsonRowComparison) countRemovedRows(ctx context.Context, reference schedulercore.Reference, allowsSample bool, minTimeout time.Duration) map[string]int64 {
	chunk, host := reference.Spec, nodeprotocol.GetOriginHost(reference.Spec.GetUrl())
	if _, isUnavailable := r.unavailableHosts.Load(host); isUnavailable || reference.HasWrongObject {
		return nil
	}
	byteCount := estimateCountedBytes(chunk, allowsSample)
	timeout := minTimeout + time.Duration(byteCount/minCheckBytesPerSecond)*time.Second
	countContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, counts, err := r.countRows(countContext, chunk, allowsSample, min(timeout/2, computeHedgeDelay(byteCount)))
	if err != nil && ctx.Err() == nil {
		if origin.GetKind(err) == origin.KindTransient && !isContentsError(err) {
			r.unavailableHosts.Store(host, true)
		}
		r.checker.process.Logger.Warn("comparing only the bytes of a replaced chunk, because its rows cannot be counted",
			"start", chunk.GetStart(), "end", chunk.GetEnd(), "error", err)
	}
	return counts
}

func estimateCountedBytes(chunk *pb.ChunkSpec, allowsSample bool) int64 {
	if allowsSample {
		return min(chunk.GetSize(), expectedSampleBytes)
	}
	return chunk.GetSize()
}

// countRows returns the bounds of each JSON Lines table of chunk, by file name.
func (r jsonRowComparison) countRows(ctx context.Context, chunk *pb.ChunkSpec, allowsSample bool, hedgeDelay time.Duration) (lower, upper map[string]int64, _ error) {
	if chunk.GetFormat() != format.JSONLines && chunk.GetFormat() != format.Zip {
		return nil, nil, nil
	}
	type outcome struct {
		counts *pb.CountRowsResponse
		err    error
	}
	request := &pb.CountRowsRequest{Object: chunk, AllowsSample: allowsSample}
	result := readWithPeers(ctx, r.checker, chunk, hedgeDelay, func(ctx context.Context) (_ outcome, hasFailed bool) {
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

// countRows also verifies the SHA-256, if the request has one and allows no sample.
func (c *Checker) countRows(ctx context.Context, request *pb.CountRowsRequest, progress io.Writer) (*pb.CountRowsResponse, error) {
	object, err := c.openObject(ctx, request.GetObject())
	if err != nil {
		return nil, err
	}
	object.Progress = progress
	reader := newRetryingReader(object, c.getHostLimiter(object.URL))
	defer reader.cancel(nil)
	var source io.ReaderAt = reader
	hashed, verifiesSHA256 := newHashingReader(reader), !request.GetAllowsSample() && request.GetObject().GetSha256() != ""
	if verifiesSHA256 {
		source = hashed
	}
	counts, err := format.CountJSONRows(io.NewSectionReader(source, 0, object.Size), request.GetObject().GetFormat(), request.GetAllowsSample())
	if err == nil && verifiesSHA256 {
		err = hashed.verifySHA256(request.GetObject())
	}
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
