package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxListingCount is the number of separate ranges above which one listing spans them all.
const maxListingCount = 256

// ErrShrink means that a replacement may be incomplete, and that AllowShrink is not set.
var ErrShrink = replacement.ErrShrink

// refuseSmallerObject detects the output of a producer that failed after a whole row, and
// a file that has only the new or corrected rows of its range.
func refuseSmallerObject(replaced replacedChunks, chunk *pb.ChunkSpec) error {
	listed, err := replaced.listChunks()
	visible := make([]*pb.ChunkSpec, len(listed))
	for index, info := range listed {
		visible[index] = info.Chunk
	}
	shrinkages := replacement.New([]*pb.ChunkSpec{chunk}, nil).CompareWith(visible)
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
		if preview.Id == 0 && preview.RemovedCount > 0 {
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

// findShrinkages compares additions with the visible chunks.
func (c *Client) findShrinkages(ctx context.Context, dataset string, additions []*pb.ChunkSpec, replaced []*pb.KeyRange) ([]replacement.Shrinkage, error) {
	comparison := replacement.New(additions, replaced)
	listings := comparison.Affected
	if len(listings) > maxListingCount {
		listings = []*pb.KeyRange{{Start: listings[0].Start, End: listings[len(listings)-1].End}}
	}
	var shrinkages []replacement.Shrinkage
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
