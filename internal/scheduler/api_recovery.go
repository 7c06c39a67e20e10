package scheduler

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (s apiService) AuthorizeRecovery(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	if s.getLeaderRoute() != nil {
		return &pb.RecoveryResponse{}, nil
	}
	found, _, err := s.findArchive(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
	// Only the archive knows whether the caller is revoked.
	if err := s.restoreSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.restoreSlots.Release(1)
	archived, _, err := loadCatalog(ctx, found)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
	caller := getCaller(ctx)
	if archived.IsRevoked(caller.Name) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s %v", caller, pki.ErrRevoked)
	}
	s.logger.Warn("an administrator has authorized a recovery", "caller", caller.Name, "archive", found.URL())
	s.node.AuthorizeRecovery()
	return &pb.RecoveryResponse{WasNeeded: true}, nil
}

func (s apiService) WaiveWorkerMajority(ctx context.Context, _ *pb.RecoveryRequest) (*pb.RecoveryResponse, error) {
	return readLinearizable(ctx, s.server, func(now time.Duration) (*pb.RecoveryResponse, error) {
		wasNeeded, err := s.core.WaiveWorkerMajority(now)
		if wasNeeded {
			s.logger.Warn("an administrator has waived the majority of the workers", "caller", getCaller(ctx).Name)
		}
		return &pb.RecoveryResponse{WasNeeded: wasNeeded}, err
	})
}
