package controlstream

import (
	"context"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// DescribeVersions is FindVersions by ID.
func (c *Client) DescribeVersions(ctx context.Context, ids []uint64) (*pb.FindVersionsResponse, error) {
	return callSchedulers(ctx, c, "find versions by ID", chunkschedv1connect.NodeServiceClient.FindVersions, &pb.FindVersionsRequest{Ids: ids})
}
