package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// A manifest is split into about this many changes, of maxChunksPerChange
	// chunks at most. A small one thus has a change for each chunk, and one bad
	// object fails no other.
	targetChangeCount  = 1000
	maxChunksPerChange = 256
	// maxBatchBytes keeps a request well below the scheduler's message limit.
	maxBatchBytes = 1 << 20
	// maxConcurrentBatches overlaps round trips, commits and writes to the archive.
	maxConcurrentBatches = 8
)

// ImportOptions are the optional parts of an import.
type ImportOptions struct {
	ChangeOptions
	// Atomic makes all chunks visible in one snapshot. Replace, ExpectedVersions and
	// Supersede require it, unless there is only one chunk.
	Atomic bool
	// SkipConflicts leaves out each chunk that is in conflict, and counts it in Change.SkippedCount.
	// It is not valid in an import that is or must be atomic.
	SkipConflicts bool
	// DetectedFormats means that a tool has detected the formats of the chunks, as `chunk manifest` does.
	// The import is then refused if one differs from the dataset's.
	DetectedFormats bool
	// OnProgress, if not nil, receives the number of chunks submitted so far.
	OnProgress func(chunkCount int)
}

// NeedsAtomic reports whether an option applies to all chunks together.
func (o ChangeOptions) NeedsAtomic() bool {
	return len(o.Replace) > 0 || len(o.ExpectedVersions) > 0 || o.Supersede != 0
}

// Import registers objects that are already in the origin, and returns the changes
// in key order. Every change is validated before the first is submitted. After an
// error, the changes committed so far are returned, and repeating the import is
// safe: a chunk that is identical to the visible one is left alone.
func (c *Client) Import(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions) ([]*pb.Change, error) {
	if options.SkipConflicts && (options.Atomic || options.NeedsAtomic()) {
		return nil, errors.New("an atomic import cannot skip conflicts")
	}
	chunks, options.skipConflicts, options.detectedFormats = omitExcessParts(chunks), options.SkipConflicts, options.DetectedFormats
	if err := c.prepareBase(ctx, &options.ChangeOptions); err != nil {
		return nil, err
	}
	chunks, err := c.omitUnvalidatedRoots(ctx, dataset, chunks)
	if err != nil {
		return nil, err
	}
	if !options.AllowShrink {
		if err := c.refuseIncompleteImport(ctx, dataset, chunks, options); err != nil {
			return nil, err
		}
	}
	changes, err := c.submitImport(ctx, dataset, chunks, options)
	if err == nil && options.DryRun {
		if err := c.checkImportedChunks(ctx, dataset, chunks, changes, options.ChangeOptions); err != nil {
			return nil, err
		}
	}
	return changes, err
}

func (c *Client) submitImport(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions) ([]*pb.Change, error) {
	switch {
	case len(chunks) == 0:
		return nil, errors.New("an import needs at least one chunk")
	case options.Atomic || len(chunks) == 1:
		change, err := c.submitChange(ctx, dataset, chunks, options.ChangeOptions)
		if err != nil {
			return nil, err
		}
		return []*pb.Change{change}, nil
	case options.NeedsAtomic():
		return nil, errors.New("an import that replaces a range, expects versions or supersedes a change must be atomic")
	}
	// The records of one change are independent, so the scheduler must judge each. submitBatches refuses a skipped one.
	options.skipConflicts = true
	batches, err := buildBatches(dataset, chunks, options.ChangeOptions)
	if err != nil {
		return nil, err
	}
	validation := options
	validation.DryRun, validation.OnProgress = true, nil
	if changes, err := c.submitBatches(ctx, batches, validation); err != nil {
		return nil, err
	} else if options.DryRun {
		return changes, nil
	}
	return c.submitBatches(ctx, batches, options)
}

// buildBatches groups chunks into changes, and those into requests. The grouping
// depends only on the set of chunks, so a rerun derives the same idempotency keys.
func buildBatches(dataset string, chunks []*pb.ChunkSpec, options ChangeOptions) ([]*pb.SubmitChangesRequest, error) {
	sorted := sortChunks(chunks)
	for index, chunk := range sorted[1:] {
		if previous := sorted[index]; chunk.Start < previous.End {
			return nil, fmt.Errorf("chunks %d:%d and %d:%d overlap", previous.Start, previous.End, chunk.Start, chunk.End)
		}
	}
	var batches []*pb.SubmitChangesRequest
	batchBytes := maxBatchBytes
	for group := range slices.Chunk(sorted, min(1+(len(sorted)-1)/targetChangeCount, maxChunksPerChange)) {
		request := options.buildRequest(dataset, group)
		if options.IdempotencyKey != "" && len(batches) == 0 {
			// The validation then refuses any other manifest under this key.
			request.IdempotencyHash = hashChunks(sorted)
		} else if options.IdempotencyKey != "" {
			request.IdempotencyKey = fmt.Sprintf("%s/%d", options.IdempotencyKey, group[0].Start)
		}
		size := proto.Size(request)
		batchBytes += size
		if batchBytes > maxBatchBytes {
			batches, batchBytes = append(batches, &pb.SubmitChangesRequest{ValidatedRoots: true}), size
		}
		batch := batches[len(batches)-1]
		batch.Changes = append(batch.Changes, request)
	}
	return batches, nil
}

func sortChunks(chunks []*pb.ChunkSpec) []*pb.ChunkSpec {
	return slices.SortedFunc(slices.Values(chunks), func(a, b *pb.ChunkSpec) int { return cmp.Compare(a.Start, b.Start) })
}

// hashChunks identifies a manifest. The schedulers store the hash, so its inputs never change.
func hashChunks(sorted []*pb.ChunkSpec) uint64 {
	hash := sha256.New()
	for _, chunk := range sorted {
		_, _ = fmt.Fprintf(hash, "%d %d %d %d %q %q\n", chunk.Start, chunk.End, chunk.Size, chunk.Format, chunk.Sha256, chunk.Url) // A hash never fails.
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

// submitBatches sends several batches at a time, and starts none after a failure. It
// returns the accepted changes, and the error of the first batch that has one.
func (c *Client) submitBatches(ctx context.Context, batches []*pb.SubmitChangesRequest, options ImportOptions) ([]*pb.Change, error) {
	results, failures := make([][]*pb.Change, len(batches)), make([]error, len(batches))
	var progressMutex sync.Mutex
	chunkCount := 0
	group, active := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	// The first batch binds the idempotency key to the manifest, and may set the format of the dataset.
	firstDone := make(chan struct{})
	for index, batch := range batches {
		group.Go(func() error {
			if index == 0 {
				defer close(firstDone)
			} else if !options.DryRun {
				<-firstDone
			}
			if active.Err() != nil {
				return active.Err()
			}
			results[index], failures[index] = c.submitBatch(ctx, batch, options)
			if failures[index] == nil && options.OnProgress != nil {
				progressMutex.Lock()
				defer progressMutex.Unlock()
				for _, request := range batch.Changes {
					chunkCount += len(request.Add)
				}
				options.OnProgress(chunkCount)
			}
			return failures[index]
		})
	}
	err := group.Wait()
	return slices.Concat(results...), cmp.Or(cmp.Or(failures...), err)
}

func (c *Client) submitBatch(ctx context.Context, request *pb.SubmitChangesRequest, options ImportOptions) (changes []*pb.Change, err error) {
	request.DryRun = options.DryRun
	response, err := callScheduler(ctx, c, schedulerService.SubmitChanges, request)
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(request.Changes) {
		return nil, fmt.Errorf("the scheduler answered %d changes with %d results", len(request.Changes), len(response.Results))
	}
	for index, result := range response.Results {
		if result.Error == "" {
			changes = append(changes, result.Change)
		}
		err = cmp.Or(err, checkResult(result, request.Changes[index].Add, options.SkipConflicts))
	}
	return changes, err
}

// checkResult returns no RefusalError, because other changes of the import may have been committed.
func checkResult(result *pb.SubmitResult, additions []*pb.ChunkSpec, skipsConflicts bool) error {
	switch {
	case result.Conflict != nil:
		return fmt.Errorf("%w: %s", ErrConflict, result.Error)
	case result.Error != "":
		return fmt.Errorf("keys %d:%d: %s", additions[0].Start, additions[len(additions)-1].End, result.Error)
	case result.Change.GetSkippedCount() > 0 && !skipsConflicts:
		return fmt.Errorf("%w: %s; to leave out such chunks, pass --skip-conflicts", ErrConflict, result.Change.SkipReason)
	}
	return nil
}
