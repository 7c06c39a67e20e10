package client

import (
	"context"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// GetUsage returns what each worker, or each operator, has contributed within since. Zero selects all time.
func (c *Client) GetUsage(ctx context.Context, since time.Duration, byOperator bool) (*pb.GetUsageResponse, error) {
	return nodeprotocol.CollectUsage(since, byOperator, func(request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
		return callScheduler(ctx, c, schedulerService.GetUsage, request)
	})
}
