package apiserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) AuthorizeRecovery(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if s.peers.GetLeaderRoute() != nil {
		return &pb.RecoveryResponse{}, nil
	}
	isCopy, err := s.recovery.AuthorizeRecovery(ctx, apicall.GetCaller(ctx), false)
	if err != nil {
		return nil, err
	}
	return &pb.RecoveryResponse{WasNeeded: true, IsCopy: isCopy}, nil
}

func (s *apiService) DeclareCopy(ctx context.Context, _ *pb.RecoveryRequest) (_ *pb.RecoveryResponse, err error) {
	if s.peers.GetLeaderRoute() != nil {
		err = s.recovery.CopyRunningCluster(ctx, apicall.GetCaller(ctx))
	} else {
		_, err = s.recovery.AuthorizeRecovery(ctx, apicall.GetCaller(ctx), true)
	}
	if err != nil {
		return nil, err
	}
	return &pb.RecoveryResponse{WasNeeded: true, IsCopy: true}, nil
}

func (s *apiService) WaiveWorkerMajority(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	return driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.RecoveryResponse, error) {
		wasNeeded, err := view.Core.WaiveWorkerMajority(view.Now)
		response := &pb.RecoveryResponse{WasNeeded: wasNeeded, AcceptsLoss: view.Core.IsLossAccepted()}
		if wasNeeded {
			s.process.Logger.Warn("an administrator has waived the majority of the workers", "caller", apicall.GetCaller(ctx).Name, "accepts_loss", response.AcceptsLoss)
		}
		return response, err
	})
}
