package apiserver

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	if since := request.GetSinceMilliseconds(); since < 0 {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "since_milliseconds %d is negative", since)
	}
	buildPage, err := driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (func(*pb.GetUsageRequest) *pb.GetUsageResponse, error) {
		return view.State.CopyUsage(s.process.ReadMedianClock().UnixMilli()), nil
	})
	if err != nil {
		return nil, err
	}
	return buildPage(request), nil
}
