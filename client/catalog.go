package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CreateDataset creates a dataset. Zero fields select the defaults.
func (c *Client) CreateDataset(ctx context.Context, dataset *pb.Dataset) (*pb.Dataset, error) {
	response, err := callSchedulerInOrder(ctx, c, 1, schedulerService.CreateDataset, &pb.CreateDatasetRequest{Dataset: dataset})
	return response.GetDataset(), err
}

// UpdateDataset changes the replica floor or the format of a dataset, or its use of parts. Zero fields change nothing.
func (c *Client) UpdateDataset(ctx context.Context, dataset *pb.Dataset) (*pb.Dataset, error) {
	request := &pb.UpdateDatasetRequest{Dataset: dataset}
	response, err := callSchedulerInOrder(ctx, c, 1, schedulerService.UpdateDataset, request)
	return response.GetDataset(), err
}

// DeleteDataset cancels a dataset's pending changes and removes it. It returns the change that removed
// its chunks, for Wait. A dataset that was created again after a deletion gives ErrConflict.
func (c *Client) DeleteDataset(ctx context.Context, name string) (*pb.Change, error) {
	return c.DeleteDatasetBasedOn(ctx, name, 0)
}

// DeleteDatasetBasedOn is DeleteDataset for the dataset that the caller has read in snapshot
// base. It gives ErrConflict if that dataset was created, or one of its keys decided, later, or if it has a pending change.
func (c *Client) DeleteDatasetBasedOn(ctx context.Context, name string, base uint64) (*pb.Change, error) {
	return c.deleteDataset(ctx, name, base, false)
}

// DeleteDatasetWithPendingChanges is DeleteDatasetBasedOn, but cancels pending changes, even those submitted after base.
func (c *Client) DeleteDatasetWithPendingChanges(ctx context.Context, name string, base uint64) (*pb.Change, error) {
	return c.deleteDataset(ctx, name, base, true)
}

func (c *Client) deleteDataset(ctx context.Context, name string, base uint64, cancelsPending bool) (*pb.Change, error) {
	request := &pb.DeleteDatasetRequest{Name: name}
	if base != 0 {
		request = &pb.DeleteDatasetRequest{ConditionalName: name, BasedOn: base, CancelPending: cancelsPending}
	}
	response, err := callSchedulerInOrder(ctx, c, 1, schedulerService.DeleteDataset, request)
	return response.GetChange(), err
}

// ListChunksBelowFloor returns one page of the visible chunks that lack replicas,
// unavailable ones first. An empty dataset selects every dataset.
func (c *Client) ListChunksBelowFloor(ctx context.Context, dataset string) ([]*pb.ChunkInfo, error) {
	response, err := callScheduler(ctx, c, schedulerService.ListChunks, &pb.ListChunksRequest{Dataset: dataset, BelowFloor: true})
	return response.GetChunks(), err
}

// ListDatasets returns the datasets that the client's credentials cover.
func (c *Client) ListDatasets(ctx context.Context) ([]*pb.DatasetInfo, error) {
	response, err := callScheduler(ctx, c, schedulerService.ListDatasets, &pb.ListDatasetsRequest{})
	return response.GetDatasets(), err
}

// GetDataset returns the definition of a dataset.
func (c *Client) GetDataset(ctx context.Context, name string) (*pb.Dataset, error) {
	info, err := c.GetDatasetInfo(ctx, name)
	return info.GetDataset(), err
}

// GetDatasetInfo is ListDatasets for one dataset.
func (c *Client) GetDatasetInfo(ctx context.Context, name string) (*pb.DatasetInfo, error) {
	datasets, err := c.ListDatasets(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(datasets, func(info *pb.DatasetInfo) bool { return info.Dataset.GetName() == name })
	if index < 0 {
		return nil, &RefusalError{Code: connect.CodeNotFound, Message: fmt.Sprintf("dataset %q does not exist, or these credentials do not cover it", name)}
	}
	return datasets[index], nil
}

// ListChunks yields the visible chunks that overlap keys, in key order; nil selects
// all keys. A long listing has several pages, which may come from different
// snapshots. An error ends the sequence.
func (c *Client) ListChunks(ctx context.Context, dataset string, keys *pb.KeyRange) iter.Seq2[*pb.ChunkInfo, error] {
	return func(yield func(*pb.ChunkInfo, error) bool) {
		request := &pb.ListChunksRequest{Dataset: dataset, Range: keys}
		for {
			page, err := callScheduler(ctx, c, schedulerService.ListChunks, request)
			if !yieldPage(yield, page.GetChunks(), err) || page.NextRange == nil {
				return
			}
			request.Range = page.NextRange
		}
	}
}

// ExplainChunk returns every version that covers key, with its replicas.
func (c *Client) ExplainChunk(ctx context.Context, dataset string, key int64) (*pb.ExplainChunkResponse, error) {
	return callScheduler(ctx, c, schedulerService.ExplainChunk, &pb.ExplainChunkRequest{Dataset: dataset, Key: key})
}

// yieldPage yields the items or the error, and reports whether to continue.
func yieldPage[Item any](yield func(*Item, error) bool, items []*Item, err error) bool {
	if err != nil {
		yield(nil, err)
		return false
	}
	for _, item := range items {
		if !yield(item, nil) {
			return false
		}
	}
	return true
}
