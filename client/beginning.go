package client

import (
	"context"
	"errors"
	"math"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// fetchBeginning repeats a call that exceeds maxBeginningRoundTrip, up to maxBeginningCalls in total.
	maxBeginningRoundTrip = 500 * time.Millisecond
	maxBeginningCalls     = 3
)

// fetchBeginning dates startedAt with a small request, because a scheduler cannot measure a submission's time in transit.
// The result is nil from an earlier release, and after a refusal, which the submission reports.
func (c *Client) fetchBeginning(ctx context.Context, startedAt time.Time) (beginning *pb.HistoryPosition, _ error) {
	minRoundTrip := time.Duration(math.MaxInt64)
	for callCount := 0; callCount < maxBeginningCalls && minRoundTrip > maxBeginningRoundTrip; callCount++ {
		var sentAt time.Time
		response, err := callScheduler(ctx, c, func(service schedulerService, ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
			sentAt, request.ElapsedMicroseconds = time.Now(), getElapsedMicroseconds(startedAt)
			return service.ListChanges(ctx, request)
		}, &pb.ListChangesRequest{BeforeId: 1, Limit: 1})
		if isTransientFailure(ctx, err) {
			return nil, err
		} else if err != nil {
			break
		}
		if roundTrip := time.Since(sentAt); roundTrip < minRoundTrip {
			beginning, minRoundTrip = response.GetBeginning(), roundTrip
		}
	}
	return beginning, nil
}

func isTransientFailure(ctx context.Context, err error) bool {
	return err != nil && (ctx.Err() != nil || errors.Is(err, ErrUnavailable) || isCredentialsRefusal(err))
}
