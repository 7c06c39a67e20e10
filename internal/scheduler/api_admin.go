package scheduler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s apiService) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response, err := readLinearizable(ctx, s.server, s.core.GetStatus)
	if err != nil {
		return nil, err
	}
	response.Leader, response.Schedulers = s.name, convertMembers(s.node.ListMembers(ctx))
	return response, nil
}

func (s apiService) ListNodes(ctx context.Context, _ *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	response, err := readLinearizable(ctx, s.server, s.core.ListNodes)
	if err != nil {
		return nil, err
	}
	response.Schedulers = convertMembers(s.node.ListMembers(ctx))
	return response, nil
}

func (s apiService) ListSchedulers(ctx context.Context, _ *pb.ListSchedulersRequest) (*pb.ListSchedulersResponse, error) {
	members := s.node.ListMembers(ctx)
	response := &pb.ListSchedulersResponse{Schedulers: convertMembers(members)}
	// Commits also arrive from a leader that accepts no connection.
	reachesLeader := slices.ContainsFunc(members, func(member consensus.Member) bool { return member.State == consensus.StateLeader })
	if !s.hasRecentCommit() || !reachesLeader {
		response.Cause, response.Remedy = consensus.DiagnoseOutage(members)
	}
	return response, nil
}

// hasRecentCommit reports whether a leader is making progress, since it commits a barrier every heartbeat.
func (s *server) hasRecentCommit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.lastCommandAt) < s.getSettings().OverdueTimeout()
}

func convertMembers(members []consensus.Member) []*pb.SchedulerInfo {
	var schedulers []*pb.SchedulerInfo
	for _, member := range members {
		schedulers = append(schedulers, &pb.SchedulerInfo{
			Name: member.Name, Address: member.Address, State: string(member.State), Problem: member.Problem, Remedy: member.Remedy,
			SafeToRestart: member.SafeToRestart, SafeToRestartProcess: member.SafeToRestartProcess,
		})
	}
	return schedulers
}

func (s apiService) DrainNode(ctx context.Context, request *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	_, err := s.commitCall(ctx, request, catalog.NewDrainEffect(request.GetName(), !request.GetUndrain()))
	return &pb.DrainNodeResponse{}, err
}

func (s apiService) MarkNodesDead(ctx context.Context, request *pb.MarkNodesDeadRequest) (*pb.MarkNodesDeadResponse, error) {
	call, err := identifyCall(ctx, request)
	if err != nil {
		return nil, err
	}
	// Liveness is not archived.
	outcomes, err := s.proposeCommand(ctx, &pb.Command{Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{Names: request.GetNames(), Call: call}}})
	for _, outcome := range outcomes {
		err = cmp.Or(err, outcome.Err)
	}
	return &pb.MarkNodesDeadResponse{}, err
}

// RevokeNode guards against the two revocations that would lock the cluster, since none can be undone.
func (s apiService) RevokeNode(ctx context.Context, request *pb.RevokeNodeRequest) (*pb.RevokeNodeResponse, error) {
	name := request.GetName()
	if err := nodeprotocol.ValidateName("node", name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if slices.Contains(s.memberNames, name) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "cannot revoke %q: the three schedulers are permanent members and hold the CA key", name)
	}
	if name == getCaller(ctx).Name {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "cannot revoke %q with its own credentials: use those of another administrator", name)
	}
	_, err := s.commitCall(ctx, request, catalog.NewRevokeEffect(name))
	return &pb.RevokeNodeResponse{}, err
}

func (s apiService) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.TransferLeaderResponse, error) {
	if isDone, err := s.claimTransfer(ctx, request); isDone || err != nil {
		return &pb.TransferLeaderResponse{Leader: s.name}, err
	}
	err := s.node.TransferLeadership(ctx, request.GetName())
	if errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, consensus.ErrLeadershipLost) || errors.Is(err, consensus.ErrTransferTimeout) {
		return nil, err
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	leader, _ := s.node.GetLeader()
	return &pb.TransferLeaderResponse{Leader: leader}, nil
}

func (s apiService) GetSettings(ctx context.Context, _ *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	err := s.node.Barrier(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.getCatalog()
	return &pb.GetSettingsResponse{Settings: s.getSettings().ToProto(), LastCall: current.GetLastAdministrativeCall(), LastChange: current.LastChange()}, err
}

func (s apiService) UpdateSettings(ctx context.Context, request *pb.UpdateSettingsRequest) (*pb.UpdateSettingsResponse, error) {
	if err := s.getSettings().CheckRetention(request.GetSettings().GetValues()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	_, err := s.commitCall(ctx, request, catalog.NewSettingsEffect(request.GetSettings().GetValues()))
	return &pb.UpdateSettingsResponse{Settings: s.getSettings().ToProto()}, err
}
