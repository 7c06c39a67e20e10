package controlstream

import (
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// servedBytesTimeout is above the time for which the leader sums batches.
	servedBytesTimeout = 25 * time.Second
	finalReportStagger = 250 * time.Millisecond
)

var errNoStream = errors.New("no scheduler stream")

// GetOwnUsage asks the stream's scheduler.
func (c *Client) GetOwnUsage(ctx context.Context, since time.Duration) (*pb.GetUsageResponse, error) {
	shared := c.established.Load()
	if shared == nil {
		return nil, errNoStream
	}
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(0))
	defer cancel()
	return shared.usage.GetOwnUsage(ctx, &pb.GetUsageRequest{SinceMilliseconds: since.Milliseconds()})
}

// ReportServedBytes uses the stream's scheduler. A final request follows the end of the stream, and uses any.
func (c *Client) ReportServedBytes(ctx context.Context, request *pb.ReportServedBytesRequest) (err error) {
	ctx, cancel := context.WithTimeout(ctx, servedBytesTimeout)
	defer cancel()
	if !request.GetIsFinal() {
		shared := c.established.Load()
		if shared == nil {
			return errNoStream
		}
		_, err = shared.usage.ReportServedBytes(ctx, request)
		return err
	}
	addresses := c.addresses.GetShuffled()
	_, err = hedge.Race(ctx, len(addresses), finalReportStagger, func(ctx context.Context, index int, _ func()) (*pb.ReportServedBytesResponse, error) {
		target, err := c.dial(ctx, addresses[index])
		if err != nil {
			return nil, err
		}
		defer target.Close()
		return target.usage.ReportServedBytes(ctx, request)
	}, nil)
	return err
}
