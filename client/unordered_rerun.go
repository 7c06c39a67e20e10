package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// refuseUnorderedRerun checks a rerun below command version 3, where any leader may be of a release that
// ignores its beginning. previewChanges makes a dry run. It compares no keys, which b376605 does not list.
func (c *Client) refuseUnorderedRerun(ctx context.Context, dataset string, options ChangeOptions, marker *startMarker, previewChanges func() ([]*pb.Change, error)) error {
	startedAt := marker.getStartTime()
	if !marker.isRerun || options.Force || slices.ContainsFunc(options.ExpectedVersions, func(id uint64) bool { return id != 0 }) {
		return nil
	}
	page, err := callScheduler(ctx, c, schedulerService.ListChanges, &pb.ListChangesRequest{Dataset: dataset, Limit: 1})
	if err != nil || page.RecordsBeginnings || len(page.Changes) == 0 && page.NextBeforeId == 0 {
		return err
	}
	previews, err := previewChanges()
	// A preview has an ID if its idempotency key repeats an earlier change.
	removesChunk := slices.ContainsFunc(previews, func(preview *pb.Change) bool { return preview.GetId() == 0 && preview.GetRemovedCount() > 0 })
	addsChunk := slices.ContainsFunc(previews, func(preview *pb.Change) bool { return preview.GetId() == 0 && preview.GetAddedCount() > 0 })
	if err != nil || !removesChunk && !addsChunk {
		return err
	}
	for change, err := range c.ListChanges(ctx, dataset, false) {
		if submittedAt := change.GetSubmittedAtUnixMilliseconds(); err != nil || submittedAt != 0 && submittedAt <= startedAt.UnixMilli() {
			return err
		}
		if CheckOutcome(change) == nil && (removesChunk && change.AddedCount > 0 || addsChunk && change.RemovedCount > 0) {
			return &RefusalError{Code: connect.CodeFailedPrecondition, Message: fmt.Sprintf(
				"the rerun may be outdated: until every scheduler is upgraded, it cannot be ordered with change %d. "+
					"Nothing was changed; check its range, and to apply it deliberately, set Force (--force)", change.Id)}
		}
	}
	return nil
}

// refuseUnorderedSubmission is refuseUnorderedRerun for one change.
func (c *Client) refuseUnorderedSubmission(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions, marker *startMarker) error {
	return c.refuseUnorderedRerun(ctx, dataset, options, marker, func() ([]*pb.Change, error) {
		options.DryRun = true
		preview, err := c.submitChange(ctx, dataset, additions, options, marker)
		return []*pb.Change{preview}, err
	})
}
