package client

import (
	"context"
	"iter"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ListChangesSince yields the changes that are pending, or that ended within the
// last period, newest first. An empty dataset selects every dataset. An error ends the sequence.
func (c *Client) ListChangesSince(ctx context.Context, dataset string, period time.Duration) iter.Seq2[*pb.Change, error] {
	return c.listChanges(ctx, func() *pb.ListChangesRequest {
		return &pb.ListChangesRequest{Dataset: dataset, SinceMilliseconds: max(period.Milliseconds(), 1)}
	})
}

func (c *Client) listChanges(ctx context.Context, newRequest func() *pb.ListChangesRequest) iter.Seq2[*pb.Change, error] {
	return func(yield func(*pb.Change, error) bool) {
		request := newRequest()
		for {
			page, err := callScheduler(ctx, c, schedulerService.ListChanges, request)
			if !yieldPage(yield, page.GetChanges(), err) || page.NextBeforeId == 0 {
				return
			}
			request.BeforeId = page.NextBeforeId
		}
	}
}

// RevertOptions are the optional parts of a revert. Replace is not valid. The default
// base is the snapshot of the reverted change. To undo several changes, begin with the
// newest, and pass the IDs of the reverts so far as After.
type RevertOptions struct {
	ChangeOptions
	// SkipChanged leaves out the chunks that are in conflict. Without it, such a revert is refused.
	SkipChanged bool
}

// Revert commits one atomic change that restores what the visible change id removed,
// and removes what it added. Workers that still hold the former copies download nothing.
func (c *Client) Revert(ctx context.Context, id uint64, options RevertOptions) (*pb.Change, error) {
	if err := c.prepareBase(ctx, &options.ChangeOptions); err != nil {
		return nil, err
	}
	original, err := c.GetChange(ctx, id)
	if err != nil {
		return nil, err
	}
	request := options.buildRequest(original.GetDataset(), nil)
	request.RevertChange, request.SkipConflicts = id, options.SkipChanged
	response, err := callScheduler(ctx, c, schedulerService.SubmitChange, &pb.SubmitChangeRequest{Change: request, DryRun: options.DryRun})
	return response.GetChange(), err
}
