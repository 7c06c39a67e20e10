package apiserver

import (
	"context"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s *apiService) AuthorizeRecovery(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if s.peers.GetLeaderRoute() != nil {
		return &pb.RecoveryResponse{}, nil
	}
	copyID, err := s.recovery.AuthorizeRecovery(ctx, apicall.GetCaller(ctx), false)
	if err != nil {
		return nil, err
	}
	return &pb.RecoveryResponse{WasNeeded: true, IsCopy: copyID != "", CopyId: copyID}, nil
}

// DeclareCopy refuses schedulers with a leader, because nothing shows that those are not the source.
func (s *apiService) DeclareCopy(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if s.peers.GetLeaderRoute() != nil {
		clusterID := s.driver.GetClusterID()
		advice := "check --config; to copy data directories of v0.3.0 or earlier, use 'backup' and 'restore --as-copy'"
		if copyID := clusterid.GetCopyID(clusterID); copyID != "" {
			advice = "they are a copy already, whose clients need 'copy_id: " + copyID + "' in client.yaml"
		}
		return nil, catalog.Errorf(
			catalog.Conflict,
			"--as-copy needs schedulers that are waiting for a recovery, "+
				"and these have a leader, with the cluster ID %q: %s",
			clusterID,
			advice,
		)
	}
	copyID, err := s.recovery.AuthorizeRecovery(ctx, apicall.GetCaller(ctx), true)
	if err != nil {
		return nil, err
	}
	return &pb.RecoveryResponse{WasNeeded: true, IsCopy: true, CopyId: copyID}, nil
}

func (s *apiService) WaiveWorkerMajority(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	return driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.RecoveryResponse, error) {
		wasNeeded, err := view.Core.WaiveWorkerMajority(view.Now)
		response := &pb.RecoveryResponse{WasNeeded: wasNeeded, AcceptsLoss: view.Core.IsLossAccepted()}
		if wasNeeded {
			s.process.Logger.Warn(
				"an administrator has waived the majority of the workers",
				"caller",
				apicall.GetCaller(ctx).Name,
				"accepts_loss",
				response.AcceptsLoss,
			)
		}
		return response, err
	})
}
