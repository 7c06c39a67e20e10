package apiserver

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	response, err := driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.GetStatusResponse, error) { return view.Core.GetStatus(view.Now) })
	if err != nil {
		return nil, err
	}
	response.OriginProblem = cmp.Or(response.OriginProblem, s.origins.DescribeOutage())
	response.Leader, response.Schedulers = s.process.Name, convertMembers(s.process.Node.ListMembers(ctx))
	return response, nil
}

func (s *apiService) ListNodes(ctx context.Context, _ *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	response, err := driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.ListNodesResponse, error) { return view.Core.ListNodes(view.Now) })
	if err != nil {
		return nil, err
	}
	response.Schedulers = convertMembers(s.process.Node.ListMembers(ctx))
	return response, nil
}

func (s *apiService) ListSchedulers(ctx context.Context, _ *pb.ListSchedulersRequest) (*pb.ListSchedulersResponse, error) {
	members := s.process.Node.ListMembers(ctx)
	response := &pb.ListSchedulersResponse{Schedulers: convertMembers(members)}
	// Commits also arrive from a leader that accepts no connection.
	reachesLeader := slices.ContainsFunc(members, func(member consensus.Member) bool { return member.State == consensus.StateLeader })
	if !s.driver.HasRecentCommit() || !reachesLeader {
		response.Cause, response.Remedy = consensus.DiagnoseOutage(members)
	}
	return response, nil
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

func (s *apiService) DrainNode(ctx context.Context, request *pb.DrainNodeRequest) (*pb.DrainNodeResponse, error) {
	_, err := s.commitCall(ctx, request, catalog.NewDrainEffect(request.GetName(), !request.GetUndrain()))
	return &pb.DrainNodeResponse{}, err
}

func (s *apiService) MarkNodesDead(ctx context.Context, request *pb.MarkNodesDeadRequest) (*pb.MarkNodesDeadResponse, error) {
	call, err := apicall.Identify(ctx, request)
	if err != nil {
		return nil, err
	}
	// Liveness is not archived.
	outcomes, err := s.driver.ProposeCommand(ctx, &pb.Command{Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{Names: request.GetNames(), Call: call}}})
	for _, outcome := range outcomes {
		err = cmp.Or(err, outcome.Err)
	}
	return &pb.MarkNodesDeadResponse{}, err
}

// RevokeNode guards against the two revocations that would lock the cluster, since none can be undone.
func (s *apiService) RevokeNode(ctx context.Context, request *pb.RevokeNodeRequest) (*pb.RevokeNodeResponse, error) {
	name := request.GetName()
	if err := nodeprotocol.ValidateName("node", name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if slices.Contains(s.process.MemberNames, name) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "cannot revoke %q: the three schedulers are permanent members and hold the CA key", name)
	}
	if name == apicall.GetCaller(ctx).Name {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "cannot revoke %q with its own credentials: use those of another administrator", name)
	}
	_, err := s.commitCall(ctx, request, catalog.NewRevokeEffect(name))
	return &pb.RevokeNodeResponse{}, err
}

func (s *apiService) TransferLeader(ctx context.Context, request *pb.TransferLeaderRequest) (*pb.TransferLeaderResponse, error) {
	if isDone, err := s.claimTransfer(ctx, request); isDone || err != nil {
		return &pb.TransferLeaderResponse{Leader: s.process.Name}, err
	}
	err := s.process.Node.PinLeadership(ctx, request.GetName())
	if errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, consensus.ErrLeadershipLost) || errors.Is(err, consensus.ErrTransferTimeout) {
		return nil, err
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	leader, _ := s.process.Node.GetLeader()
	return &pb.TransferLeaderResponse{Leader: leader}, nil
}

func (s *apiService) GetSettings(ctx context.Context, request *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	var err error
	if request.GetRequiresProof() {
		_, err = driver.ReadProven(ctx, s.driver, func(driver.View) (any, error) { return nil, nil })
	} else {
		// A revocation or a pause begins with this call, and must take effect without a proof.
		err = s.process.Node.Barrier(ctx)
	}
	view := s.driver.Lock()
	defer view.Unlock()
	current := view.Catalog()
	return &pb.GetSettingsResponse{Settings: s.process.GetSettings().ToProto(), LastCall: current.GetLastAdministrativeCall(), LastChange: current.LastChange()}, err
}

func (s *apiService) UpdateSettings(ctx context.Context, request *pb.UpdateSettingsRequest) (*pb.UpdateSettingsResponse, error) {
	if err := s.process.GetSettings().CheckRetention(request.GetSettings().GetValues()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	_, err := s.commitCall(ctx, request, catalog.NewSettingsEffect(request.GetSettings().GetValues()))
	return &pb.UpdateSettingsResponse{Settings: s.process.GetSettings().ToProto()}, err
}
