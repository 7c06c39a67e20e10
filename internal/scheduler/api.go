package scheduler

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// apiService implements SchedulerService on the leader. A method that returns
// consensus.ErrNotLeader has had no effect, and is repeated on the next leader.
type apiService struct{ *server }

// commitCommand proposes a command and waits for its result. A refusal is an error.
func (s *server) commitCommand(ctx context.Context, command *pb.Command) (*placement.Result, error) {
	if err := placement.CheckKnownFields(command); err != nil {
		return nil, err
	}
	return s.proposeCommand(ctx, command)
}

// proposeCommand is commitCommand for a command that has passed placement.CheckKnownFields.
func (s *server) proposeCommand(ctx context.Context, command *pb.Command) (*placement.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	s.stampCommand(command)
	isLeader := s.leadership != nil
	s.mutex.Unlock()
	if !isLeader {
		// The node accepts proposals just before the core learns of its term.
		return nil, consensus.ErrNotLeader
	}
	data, err := proto.Marshal(command)
	if err != nil {
		return nil, err
	}
	value, err := s.node.Propose(data).Wait(ctx)
	if err != nil {
		return nil, err
	}
	result := value.(*placement.Result)
	return result, result.Err
}

// stampCommand adds the time that a change's status shows.
func (s *server) stampCommand(command *pb.Command) {
	command.UnixMilliseconds = s.readMedianClock().UnixMilli()
}

// readMedianClock supplies every wall time that is stored in the state, or compared with one.
func (s *server) readMedianClock() time.Time {
	return s.credentials.ConvertToMedianClock(time.Now())
}

// readLocal reads this scheduler's state, which may be stale, under the mutex.
func readLocal[Response any](s *server, read func(now time.Duration) (Response, error)) (Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return read(time.Since(s.startTime))
}

// readAsLeader is readLocal for what only the leader's core observes.
func readAsLeader[Response any](s *server, read func(now time.Duration) (Response, error)) (Response, error) {
	return readLocal(s, func(now time.Duration) (response Response, err error) {
		if s.leadership == nil {
			return response, consensus.ErrNotLeader
		}
		return read(now)
	})
}

// readLinearizable is readAsLeader after a barrier, which a deposed leader cannot commit.
func readLinearizable[Response any](ctx context.Context, s *server, read func(now time.Duration) (Response, error)) (response Response, err error) {
	if err := s.node.Barrier(ctx); err != nil {
		return response, err
	}
	return readAsLeader(s, read)
}

func (s apiService) CreateDataset(ctx context.Context, request *pb.CreateDatasetRequest) (*pb.CreateDatasetResponse, error) {
	if _, err := s.commitCall(ctx, request, &pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: request.GetDataset()}}); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.CreateDatasetResponse{Dataset: dataset}, err
}

func (s apiService) UpdateDataset(ctx context.Context, request *pb.UpdateDatasetRequest) (*pb.UpdateDatasetResponse, error) {
	if _, err := s.commitCall(ctx, request, &pb.Command{Command: &pb.Command_UpdateDataset{UpdateDataset: request.GetDataset()}}); err != nil {
		return nil, err
	}
	dataset, err := s.getDataset(request.GetDataset().GetName())
	return &pb.UpdateDatasetResponse{Dataset: dataset}, err
}

// getDataset also finds a dataset that has been deleted since the call's first attempt.
func (s *server) getDataset(name string) (*pb.Dataset, error) {
	return readLocal(s, func(time.Duration) (*pb.Dataset, error) {
		dataset, err := s.machine.State().RequireDatasetRecord(name)
		if err != nil {
			return nil, err
		}
		return dataset.ToProto(), nil
	})
}

func (s apiService) ListDatasets(ctx context.Context, _ *pb.ListDatasetsRequest) (*pb.ListDatasetsResponse, error) {
	caller := getCaller(ctx)
	return readLinearizable(ctx, s.server, func(time.Duration) (*pb.ListDatasetsResponse, error) {
		response := s.core.ListDatasets()
		response.Datasets = slices.DeleteFunc(response.Datasets, func(info *pb.DatasetInfo) bool { return !caller.CanPublish(info.GetDataset().GetName()) })
		return response, nil
	})
}

func (s apiService) DeleteDataset(ctx context.Context, request *pb.DeleteDatasetRequest) (*pb.DeleteDatasetResponse, error) {
	_, err := readAsLeader(s.server, func(time.Duration) (any, error) { return nil, s.core.CheckDatasetDeletion() })
	deletion := &pb.DeleteDataset{Name: request.GetName(), Author: getCaller(ctx).Name, PreviousChange: request.PreviousChange}
	result, err := s.commitCheckedCall(ctx, request, &pb.Command{Command: &pb.Command_DeleteDataset{DeleteDataset: deletion}}, err)
	if err != nil {
		return nil, err
	}
	return &pb.DeleteDatasetResponse{Change: result.Submissions[0].Change}, nil
}

func (s apiService) ListChunks(ctx context.Context, request *pb.ListChunksRequest) (*pb.ListChunksResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return readLinearizable(ctx, s.server, func(now time.Duration) (*pb.ListChunksResponse, error) { return s.core.ListChunks(request, now) })
}

func (s apiService) ExplainChunk(ctx context.Context, request *pb.ExplainChunkRequest) (*pb.ExplainChunkResponse, error) {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return nil, err
	}
	return readLinearizable(ctx, s.server, func(now time.Duration) (*pb.ExplainChunkResponse, error) { return s.core.ExplainChunk(request, now) })
}
