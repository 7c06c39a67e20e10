package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file asks the leader for its verdict on the schemas and row counts of chunks before their submission.

const (
	// checkBatchSize is the number of chunks after which a request ends, unless a replaced chunk connects them with the next.
	checkBatchSize = 64
	// checkTimeoutFactor allows for the leader's reads of the origin.
	checkTimeoutFactor = 4
)

// checkContent sets the schema hash of a Parquet or ZIP chunk, and refuses tables or rows that would fail its change.
func (c *Client) checkContent(ctx context.Context, dataset string, chunk *pb.ChunkSpec, content File, options ChangeOptions) error {
	if chunk.Format == format.JSONLines {
		return c.checkChunks(ctx, dataset, []*pb.ChunkSpec{chunk}, &pb.TableDescription{}, options)
	}
	file := io.NewSectionReader(content, 0, content.Size())
	schema, err := format.ReadSchema(file, chunk.Format)
	if err != nil {
		return err
	}
	chunk.SchemaHash = schema.ComputeHash()
	if options.AllowSchemaChange && options.AllowShrink {
		return nil
	}
	return c.checkChunks(ctx, dataset, []*pb.ChunkSpec{chunk}, &pb.TableDescription{Columns: schema}, options)
}

// checkChunks leaves what cannot be checked now to the check after the submission, which a dry run does not have.
func (c *Client) checkChunks(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, description *pb.TableDescription, options ChangeOptions) error {
	request := &pb.CheckChunksRequest{
		Dataset: dataset, Description: description, AllowEmpty: options.AllowEmpty, AllowShrink: options.AllowShrink, AllowSchemaChange: options.AllowSchemaChange,
	}
	for _, chunk := range chunks {
		request.Chunks = append(request.Chunks, &pb.ChunkSpec{
			Start: chunk.Start, End: chunk.End, Url: chunk.Url, Size: chunk.Size, Sha256: chunk.Sha256, Format: chunk.Format, SchemaHash: chunk.SchemaHash,
			Tables: chunk.Tables,
		})
	}
	response, err := callSchedulerWithTimeoutFactor(ctx, c, checkTimeoutFactor, schedulerService.CheckChunks, request)
	for options.DryRun && err == nil && response.GetIsCounting() {
		response, err = callSchedulerWithTimeoutFactor(ctx, c, checkTimeoutFactor, schedulerService.CheckChunks, request)
	}
	reason := response.GetUncheckedReason()
	switch {
	case hasRefusalCode(err, connect.CodeResourceExhausted):
		reason = err.Error()
	case err != nil:
		return err
	}
	if reason != "" && options.DryRun {
		return fmt.Errorf("the dry run cannot check the tables: %s", reason)
	}
	return nil
}

// checkImportedChunks completes a dry run. previews are the changes that it would submit.
func (c *Client) checkImportedChunks(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, previews []*pb.Change, options ChangeOptions) error {
	var changed, corrected []*pb.KeyRange
	for _, preview := range previews {
		if preview.Id == 0 && preview.AddedCount > 0 {
			changed = append(changed, preview.Ranges...)
			if preview.RemovedCount > 0 && !options.AllowShrink {
				corrected = append(corrected, preview.Ranges...)
			}
		}
	}
	definition, err := c.GetDataset(ctx, dataset)
	if err != nil {
		return err
	}
	chunks = slices.DeleteFunc(sortChunks(chunks), func(chunk *pb.ChunkSpec) bool {
		chunkFormat := cmp.Or(chunk.Format, definition.Format, format.Parquet)
		if chunkFormat == format.JSONLines {
			return len(replacement.SelectOverlapping(corrected, chunk.Start, chunk.End)) == 0
		}
		return !format.HasSchema(chunkFormat) || len(replacement.SelectOverlapping(changed, chunk.Start, chunk.End)) == 0
	})
	var replaced []*pb.ChunkSpec
	if len(options.Replace) > 0 && len(chunks) > checkBatchSize {
		for info, err := range c.ListChunks(ctx, dataset, &pb.KeyRange{Start: chunks[0].Start, End: chunks[len(chunks)-1].End}) {
			if err != nil {
				return err
			}
			replaced = append(replaced, info.Chunk)
		}
	}
	connectsChunks := func(previous, next *pb.ChunkSpec) bool {
		overlapped := replacement.SelectOverlapping(replaced, previous.End-1, previous.End)
		return len(overlapped) > 0 && overlapped[0].End > next.Start
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	// previous repeats the last chunk of a batch in the next, whose schemas may depend on it. The rows of a correction are compared only once.
	var previous []*pb.ChunkSpec
	for len(chunks) > 0 && ctx.Err() == nil {
		count := min(checkBatchSize, len(chunks))
		for count < len(chunks) && connectsChunks(chunks[count-1], chunks[count]) {
			count++
		}
		batch, last := slices.Concat(previous, chunks[:count]), chunks[count-1]
		if chunks, previous = chunks[count:], nil; len(replacement.SelectOverlapping(corrected, last.Start, last.End)) == 0 {
			previous = []*pb.ChunkSpec{last}
		}
		group.Go(func() error { return c.checkChunks(ctx, dataset, batch, nil, options) })
	}
	if err := group.Wait(); err != nil || len(chunks) == 0 {
		return err
	}
	return ctx.Err()
}
