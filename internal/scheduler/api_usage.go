package scheduler

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s apiService) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	if since := request.GetSinceMilliseconds(); since < 0 {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "since_milliseconds %d is negative", since)
	}
	buildPage, err := readLinearizable(ctx, s.server, func(time.Duration) (func(*pb.GetUsageRequest) *pb.GetUsageResponse, error) {
		return s.machine.State().CopyUsage(s.readMedianClock().UnixMilli()), nil
	})
	if err != nil {
		return nil, err
	}
	return buildPage(request), nil
}

// usageService implements UsageService.
type usageService struct{ *server }

func (s usageService) GetOwnUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	caller, _ := pki.GetIdentity(ctx)
	return readLocal(s.server, func(time.Duration) (*pb.GetUsageResponse, error) {
		return s.machine.State().GetWorkerUsage(caller.Operator, caller.Name, request, s.readMedianClock().UnixMilli()), nil
	})
}
