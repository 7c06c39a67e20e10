package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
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
	// maxConcurrentValidations overlaps the round trips of a dry run.
	maxConcurrentValidations = 8
)

// ImportOptions are the optional parts of an import.
type ImportOptions struct {
	ChangeOptions
	// Atomic makes all chunks visible in one snapshot. Replace and
	// ExpectedVersions require it, unless there is only one chunk.
	Atomic bool
	// OnProgress, if not nil, receives the number of chunks submitted so far.
	OnProgress func(chunkCount int)

	marker *startMarker
}

// Import registers objects that are already in the origin, and returns the changes
// in key order. Every change is validated before the first is submitted. After an
// error, the changes committed so far are returned, and repeating the import is
// safe: a chunk that is identical to the current one is left alone, and one that a
// later change has replaced or deleted is counted in Change.SkippedCount. An atomic
// import with such a chunk is refused, and so is any import of only such chunks.
func (c *Client) Import(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions) (changes []*pb.Change, err error) {
	options.ChangeOptions = c.BeginChange(ctx, dataset, options.ChangeOptions)
	options.marker = c.openSubmissionMarker(dataset, hashChunks(chunks, options.Replace), options.ChangeOptions, chunks...)
	options.validatesBeginning = options.DryRun && options.marker.isRerun
	defer func() { options.marker.recordOutcome(ctx, err) }()
	if !options.AllowShrink {
		if err := c.refuseIncompleteImport(ctx, dataset, chunks, options); err != nil {
			return nil, err
		}
	}
	validation := options
	validation.DryRun = true
	previewChanges := func() ([]*pb.Change, error) { return c.submitImport(ctx, dataset, chunks, validation) }
	if err := c.orderSubmission(ctx, newOrderCheck(dataset, chunks, options.ChangeOptions, options.marker, previewChanges), options.marker.earlierMarkers); err != nil {
		return nil, err
	}
	changes, err = c.submitImport(ctx, dataset, chunks, options)
	options.marker.hasPassedChecks = len(changes) > 0
	skippedCount := 0
	for _, change := range changes {
		skippedCount += int(change.GetSkippedCount())
	}
	if err == nil && skippedCount == len(chunks) {
		// The marker remains, because it is the only record of the beginning after the loss of all scheduler disks.
		return nil, &RefusalError{Code: connect.CodeFailedPrecondition, Message: fmt.Sprintf(
			"nothing was imported, because every chunk was skipped: %s. To undo the later changes, use `change revert`, or set Force (--force)", changes[0].SkipReason)}
	}
	return changes, err
}

func (c *Client) submitImport(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions) ([]*pb.Change, error) {
	options.skipOutdated = !options.Atomic && len(options.Replace) == 0 && len(options.ExpectedVersions) == 0
	switch {
	case len(chunks) == 0:
		return nil, errors.New("an import needs at least one chunk")
	case options.Atomic || len(chunks) == 1:
		change, err := c.submitChange(ctx, dataset, chunks, options.ChangeOptions, options.marker)
		if err != nil {
			return nil, err
		}
		return []*pb.Change{change}, nil
	case !options.skipOutdated:
		return nil, errors.New("an import that replaces a range or expects versions must be atomic")
	}
	batches, err := buildBatches(dataset, chunks, options.ChangeOptions)
	if err != nil {
		return nil, err
	}
	submitsRerun := !options.DryRun && !options.Force && options.marker.isRerun
	options.validatesBeginning = options.validatesBeginning || submitsRerun
	changes, err := c.validateBatches(ctx, batches, options)
	if err != nil {
		if submitsRerun && !isTransientFailure(ctx, err) {
			committed, recordingError := c.recordRefusedRerun(ctx, dataset, chunks, options, err)
			return committed, joinRecordingError(ctx, err, recordingError)
		}
		return nil, err
	}
	if options.DryRun {
		return changes, nil
	}
	return c.submitBatches(ctx, batches, options)
}

// buildBatches groups chunks into changes, and those into requests. The grouping
// depends only on the set of chunks, so a rerun derives the same idempotency keys.
func buildBatches(dataset string, chunks []*pb.ChunkSpec, options ChangeOptions) ([]*pb.SubmitChangesRequest, error) {
	sorted := sortChunks(chunks)
	for index, chunk := range sorted[1:] {
		// Separate changes would not conflict: the later would correct the earlier.
		if previous := sorted[index]; chunk.Start < previous.End {
			return nil, fmt.Errorf("chunks %d:%d and %d:%d overlap", previous.Start, previous.End, chunk.Start, chunk.End)
		}
	}
	var batches []*pb.SubmitChangesRequest
	batchBytes, importHash := maxBatchBytes, hashChunks(sorted, nil)
	for group := range slices.Chunk(sorted, min(1+(len(sorted)-1)/targetChangeCount, maxChunksPerChange)) {
		request := options.buildRequest(dataset, group)
		if options.IdempotencyKey != "" {
			request.IdempotencyKey = fmt.Sprintf("%s/%d", options.IdempotencyKey, group[0].Start)
		}
		size := proto.Size(request)
		batchBytes += size
		if batchBytes > maxBatchBytes {
			batches, batchBytes = append(batches, &pb.SubmitChangesRequest{ImportHash: importHash, ImportKey: options.IdempotencyKey}), size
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
func hashChunks(chunks []*pb.ChunkSpec, replace []*pb.KeyRange) uint64 {
	hash := sha256.New()
	for _, keys := range replace {
		_, _ = fmt.Fprintf(hash, "replace %d %d\n", keys.GetStart(), keys.GetEnd())
	}
	for _, chunk := range sortChunks(chunks) {
		_, _ = fmt.Fprintf(hash, "%d %d %d %d %q %q\n", chunk.Start, chunk.End, chunk.Size, chunk.Format, chunk.Sha256, chunk.Url) // A hash never fails.
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

// validateBatches is a dry run of the batches, several at a time. Its error is that
// of the first batch with a refused change.
func (c *Client) validateBatches(ctx context.Context, batches []*pb.SubmitChangesRequest, options ImportOptions) ([]*pb.Change, error) {
	options.DryRun, options.OnProgress = true, nil
	results, failures := make([][]*pb.Change, len(batches)), make([]error, len(batches))
	group, active := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentValidations)
	for index := 0; index < len(batches) && active.Err() == nil; index++ {
		group.Go(func() error {
			results[index], failures[index] = c.submitBatches(ctx, batches[index:index+1], options)
			return failures[index]
		})
	}
	_ = group.Wait() // failures has the errors, in key order.
	return slices.Concat(results...), cmp.Or(cmp.Or(failures...), ctx.Err())
}

// refusedBatchError is the first refusal in a batch.
type refusedBatchError struct {
	error
	// request has only the refused changes of the batch.
	request *pb.SubmitChangesRequest
}

// submitBatches stops after the first batch that has a refused change.
func (c *Client) submitBatches(ctx context.Context, batches []*pb.SubmitChangesRequest, options ImportOptions) ([]*pb.Change, error) {
	var changes []*pb.Change
	var beginning *pb.HistoryPosition
	if options.sendsBeginning() {
		var err error
		if beginning, err = c.fetchBeginning(ctx, options.marker.startedAt); err != nil {
			return nil, err
		}
	}
	chunkCount := 0
	for _, request := range batches {
		batch := request.Changes
		var batchChunks []*pb.ChunkSpec
		for _, change := range batch {
			batchChunks = append(batchChunks, change.Add...)
		}
		// The validation, an earlier batch or an earlier attempt may have stalled.
		check := newOrderCheck(batch[0].Dataset, batchChunks, options.ChangeOptions, options.marker, func() ([]*pb.Change, error) {
			return c.validateBatches(ctx, []*pb.SubmitChangesRequest{proto.CloneOf(request)}, options)
		})
		check.ownChanges = changes
		checkOrder := func() error { return c.refuseUnorderedCommand(ctx, check) }
		request.DryRun, request.AllowShrink = options.DryRun, options.AllowShrink
		response, err := callSchedulerWithCheck(ctx, c, 1, checkOrder, func(service schedulerService, ctx context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
			if options.sendsBeginning() && (len(changes) == 0 || options.marker.isRerun) {
				request.Beginning, request.ElapsedMicroseconds = beginning, getElapsedMicroseconds(options.marker.startedAt)
			}
			return service.SubmitChanges(ctx, request)
		}, request)
		if err != nil {
			return changes, err
		}
		if len(response.Results) != len(batch) {
			return changes, fmt.Errorf("the scheduler answered %d changes with %d results", len(batch), len(response.Results))
		}
		refused := &pb.SubmitChangesRequest{ImportHash: request.ImportHash, ImportKey: request.ImportKey}
		for index, result := range response.Results {
			additions := batch[index].Add
			if result.Error == "" {
				changes = append(changes, result.Change)
				chunkCount += len(additions)
				continue
			}
			refused.Changes = append(refused.Changes, batch[index])
			if err == nil {
				err = fmt.Errorf("keys %d:%d: %s", additions[0].Start, additions[len(additions)-1].End, result.Error)
			}
		}
		if err != nil {
			return changes, refusedBatchError{err, refused}
		}
		if options.OnProgress != nil {
			options.OnProgress(chunkCount)
		}
	}
	return changes, nil
}
