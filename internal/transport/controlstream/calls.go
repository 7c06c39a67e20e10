package controlstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// GetChunkSources asks each scheduler in turn, starting with the stream's, until
// one succeeds: a lagging one may not know the version yet. The error has
// connect.CodeNotFound only if no scheduler gave another one. The timeout of an
// attempt grows while attempts time out, so the caller should retry.
//
// skipCount moves that many schedulers to the end of the order, for a caller whose
// URL the origin has refused: one scheduler's credentials may be wrong.
func (c *Client) GetChunkSources(ctx context.Context, version uint64, skipCount int) (*pb.GetChunkSourcesResponse, error) {
	return callSchedulers(ctx, c, skipCount, fmt.Sprintf("get the sources of version %d", version),
		chunkschedv1connect.NodeServiceClient.GetChunkSources, &pb.GetChunkSourcesRequest{Version: version})
}

// GetChunkPeers is GetChunkSources without the URLs, whose resolution can fail.
func (c *Client) GetChunkPeers(ctx context.Context, version uint64) (*pb.GetChunkSourcesResponse, error) {
	return callSchedulers(ctx, c, 0, fmt.Sprintf("get the holders of version %d", version),
		chunkschedv1connect.NodeServiceClient.GetChunkSources, &pb.GetChunkSourcesRequest{Version: version, PeersOnly: true})
}

// ReadCachedObject asks only the stream's scheduler. Without a stream, the error has connect.CodeNotFound.
func (c *Client) ReadCachedObject(ctx context.Context, request *pb.ReadCachedObjectRequest) ([]byte, error) {
	shared := c.established.Load()
	if shared == nil {
		return nil, connect.NewError(connect.CodeNotFound, "the worker has no stream")
	}
	response, err := callScheduler(ctx, c, shared, shared.address, chunkschedv1connect.NodeServiceClient.ReadCachedObject, request)
	if err == nil && int64(len(response.GetData())) != request.GetLength() {
		err = fmt.Errorf("scheduler %s has sent %d bytes, expected %d", shared.address, len(response.GetData()), request.GetLength())
	}
	return response.GetData(), err
}

// FindVersionsByHash asks each scheduler in turn, like GetChunkSources.
func (c *Client) FindVersionsByHash(ctx context.Context, sha256 []string) (*pb.FindVersionsResponse, error) {
	return callSchedulers(ctx, c, 0, "find versions by hash", chunkschedv1connect.NodeServiceClient.FindVersions, &pb.FindVersionsRequest{Sha256: sha256})
}

// FindVersionsByID asks each scheduler in turn, like GetChunkSources.
func (c *Client) FindVersionsByID(ctx context.Context, ids []uint64) (*pb.FindVersionsResponse, error) {
	return callSchedulers(ctx, c, 0, "find versions by ID", chunkschedv1connect.NodeServiceClient.FindVersions, &pb.FindVersionsRequest{Ids: ids})
}

// FindWrongObjects asks which of the adopted versions have a wrong object in the origin.
func (c *Client) FindWrongObjects(ctx context.Context, adoptedIDs []uint64) (*pb.FindVersionsResponse, error) {
	return callSchedulers(ctx, c, 0, "find wrong objects", chunkschedv1connect.NodeServiceClient.FindVersions, &pb.FindVersionsRequest{AdoptedIds: adoptedIDs})
}

type unaryMethod[Request, Response any] = func(chunkschedv1connect.NodeServiceClient, context.Context, *Request) (*Response, error)

func callSchedulers[Request, Response any](ctx context.Context, c *Client, skipCount int, action string, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	shared, addresses := c.established.Load(), c.addresses.GetShuffled()
	if shared != nil {
		// Only without a stream can an address that is no longer announced be the last one that works.
		addresses = slices.Insert(slices.DeleteFunc(c.addresses.GetCurrent(), func(address string) bool { return address == shared.address }), 0, shared.address)
	}
	var failure error
	for index := range addresses {
		address := addresses[(skipCount+index)%len(addresses)]
		response, err := callScheduler(ctx, c, shared, address, method, request)
		if err == nil {
			return response, nil
		}
		if failure == nil || connect.CodeOf(failure) == connect.CodeNotFound {
			failure = fmt.Errorf("%s from scheduler %s: %w", action, address, err)
		}
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), failure)
		}
	}
	return nil, failure
}

func callScheduler[Request, Response any](ctx context.Context, c *Client, shared *connection, address string, method unaryMethod[Request, Response], request *Request) (_ *Response, err error) {
	target, startedAt, timeoutCount := shared, time.Now(), c.callTimeoutCount.Load()
	timeout := c.getTimeout(int(timeoutCount))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer func() {
		// Concurrent calls that time out together count once.
		if elapsed := time.Since(startedAt); elapsed >= timeout && timeout < maxTimeout {
			c.callTimeoutCount.CompareAndSwap(timeoutCount, timeoutCount+1)
		} else if err == nil && elapsed < timeout/4 && timeoutCount > 0 {
			c.callTimeoutCount.CompareAndSwap(timeoutCount, timeoutCount-1)
		}
	}()
	if shared == nil || shared.address != address {
		if target, err = c.dial(ctx, address); err != nil {
			return nil, err
		}
		defer target.Close()
	}
	return method(target.service, ctx, request)
}
