package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The scheduler compares a change only with the newest chunks, and only from command version 3 on.
// This file also compares it with the visible ones, and finds keys that an import omits.

// maxListingCount is the number of separate ranges above which one listing spans them all.
const maxListingCount = 256

// ErrShrink means that a replacement may be incomplete, and that AllowShrink is not set.
var ErrShrink = replacement.ErrShrink

// refuseSmallerObject detects the output of a producer that failed after a whole row, and
// a file that has only the new or corrected rows of its range.
func (c *Client) refuseSmallerObject(ctx context.Context, dataset string, chunk *pb.ChunkSpec) error {
	shrinkages, err := c.findShrinkages(ctx, dataset, []*pb.ChunkSpec{chunk}, nil)
	if len(shrinkages) > 0 {
		return shrinkages[0].BuildError()
	}
	return err
}

// refuseIncompleteImport detects truncated objects, and a manifest that has lost records.
func (c *Client) refuseIncompleteImport(ctx context.Context, dataset string, chunks []*pb.ChunkSpec, options ImportOptions) error {
	shrinkages, listingError := c.findShrinkages(ctx, dataset, chunks, options.Replace)
	if _, isRefusal := errors.AsType[*RefusalError](listingError); !isRefusal && len(shrinkages) == 0 {
		return listingError
	}
	// The scheduler's own refusal takes precedence, and a rerun removes nothing.
	options.DryRun, options.AllowShrink = true, true
	previews, err := c.submitImport(ctx, dataset, chunks, options)
	if err := cmp.Or(err, listingError); err != nil {
		return err
	}
	var changed []*pb.KeyRange
	for _, preview := range previews {
		switch {
		case preview.Id != 0 || preview.RemovedCount == 0:
		case len(preview.Ranges) == 0: // b376605 reports none.
			changed = append(changed, &pb.KeyRange{Start: DatasetStart, End: DatasetEnd})
		default:
			changed = append(changed, preview.Ranges...)
		}
	}
	for _, found := range shrinkages {
		isAllowedEmpty := options.AllowEmpty && found.HasOnlyEmptyChunks()
		if !isAllowedEmpty && len(replacement.SelectOverlapping(changed, found.Start, found.End)) > 0 {
			return found.BuildError()
		}
	}
	return nil
}

// findShrinkages compares additions with the visible chunks, and with those that the pending changes leave.
func (c *Client) findShrinkages(ctx context.Context, dataset string, additions []*pb.ChunkSpec, replaced []*pb.KeyRange) ([]replacement.Shrinkage, error) {
	comparison := replacement.New(additions, replaced)
	listings := comparison.Affected
	if len(listings) > maxListingCount {
		listings = []*pb.KeyRange{{Start: listings[0].Start, End: listings[len(listings)-1].End}}
	}
	// In this order, a change that becomes visible meanwhile is in one of the listings.
	shrinkages, err := c.findPendingShrinkages(ctx, dataset, comparison, listings)
	if err != nil {
		return nil, err
	}
	for _, keys := range listings {
		var visible []*pb.ChunkSpec
		for info, err := range c.ListChunks(ctx, dataset, keys) {
			if err != nil {
				return nil, err
			}
			visible = append(visible, info.Chunk)
		}
		shrinkages = append(shrinkages, comparison.CompareWith(visible)...)
	}
	return shrinkages, nil
}

func (c *Client) findPendingShrinkages(ctx context.Context, dataset string, comparison replacement.Replacement, listings []*pb.KeyRange) (shrinkages []replacement.Shrinkage, err error) {
	for _, keys := range listings {
		var latest []*pb.ChunkSpec
		for keys != nil {
			page, err := callScheduler(ctx, c, schedulerService.ListChunks, &pb.ListChunksRequest{Dataset: dataset, Range: keys, ApplyPending: true})
			if err != nil {
				return nil, err
			}
			if !page.AppliedPending {
				return c.estimatePendingShrinkages(ctx, dataset, comparison)
			}
			for _, info := range page.Chunks {
				latest = append(latest, info.Chunk)
			}
			keys = page.NextRange
		}
		shrinkages = append(shrinkages, comparison.CompareWith(latest)...)
	}
	return shrinkages, nil
}

// estimatePendingShrinkages serves a rolling upgrade, in which the leader may list no pending chunks.
func (c *Client) estimatePendingShrinkages(ctx context.Context, dataset string, comparison replacement.Replacement) (shrinkages []replacement.Shrinkage, err error) {
	for change, err := range c.ListChanges(ctx, dataset, true) {
		if err != nil {
			return nil, err
		}
		shrinkages = append(shrinkages, comparison.CompareWith(estimateAdditions(change))...)
	}
	return shrinkages, nil
}

// estimateAdditions spreads the bytes of a change evenly over its keys.
func estimateAdditions(change *pb.Change) (chunks []*pb.ChunkSpec) {
	if change.AddedCount == 0 {
		return nil
	}
	var keyCount float64
	for _, keys := range change.Ranges {
		keyCount += float64(uint64(keys.End - keys.Start))
	}
	for _, keys := range change.Ranges {
		size := float64(change.AddedBytes) * float64(uint64(keys.End-keys.Start)) / keyCount
		chunks = append(chunks, &pb.ChunkSpec{Start: keys.Start, End: keys.End, Size: int64(size)})
	}
	return chunks
}
