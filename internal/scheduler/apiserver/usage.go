package apiserver

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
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
	page := buildPage(request)
	// Like other reads, it also answers during an outage of the archive.
	if err := s.archiveUsage(ctx, page.GetEntries()); err != nil {
		s.process.Logger.Warn("the usage that an administrator has read is not yet archived", "error", err)
	}
	return page, nil
}

// archiveUsage returns once a recovery would keep the figures of entries.
func (s *apiService) archiveUsage(ctx context.Context, entries []*pb.UsageEntry) error {
	type account struct{ operator, worker string }
	isShown := map[account]bool{}
	for _, entry := range entries {
		isShown[account{entry.GetOperator(), entry.GetWorker()}] = true
	}
	commands, err := driver.ReadAsLeader(s.driver, func(view driver.View) ([]*pb.Command, error) {
		return view.State.BuildUsageCommands(func(worker placement.Worker) bool {
			return isShown[account{worker.Operator(), worker.Name()}] || isShown[account{worker.Operator(), ""}]
		}), view.Core.GetArchiveFailure()
	})
	if err != nil {
		return err
	}
	for _, command := range commands {
		if _, err := s.driver.ProposeCommand(ctx, command); err != nil {
			return err
		}
	}
	return s.driver.WaitForArchive(ctx)
}
