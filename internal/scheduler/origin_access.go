package scheduler

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file moves leadership away from a scheduler that alone cannot use the origin.
// Uploads, object checks and archive writes run on the leader, so its firewall or its expired
// credentials would otherwise stop them all. An outage of the origin moves nothing.

// observeOriginFailure follows a failure of the access that probe repeats. It does not block.
func (s *server) observeOriginFailure(probe *pb.ProbeOriginRequest) {
	leader, _ := s.node.GetLeader()
	if leader != s.name || s.isProbingOrigin.Swap(true) {
		return
	}
	s.tasks.Go(func() {
		defer s.isProbingOrigin.Store(false)
		for isUnfinished := true; isUnfinished; {
			err := s.transferToPeerWithOriginAccess(probe)
			isRunning := ctxtime.Sleep(s.ctx, s.getSettings().HeartbeatInterval)
			leader, _ := s.node.GetLeader()
			isUnfinished = err != nil && isRunning && (leader == s.name || leader == "")
		}
	})
}

// transferToPeerWithOriginAccess returns nil if no transfer is needed.
func (s *server) transferToPeerWithOriginAccess(probe *pb.ProbeOriginRequest) error {
	successor := s.findPeerWithOriginAccess(probe)
	// The own probe comes last, so that the end of an outage does not look like a local fault.
	if successor == "" || s.probeOrigin(s.ctx, probe) == nil {
		return nil
	}
	err := s.node.TransferLeadership(s.ctx, successor)
	s.logger.Error("only this scheduler cannot use the origin, so it transfers leadership", "successor", successor, "transfer_error", err)
	return err
}

// handleUploadFailure returns the error for the client, which is transient if the origin
// refuses only this scheduler.
func (s *server) handleUploadFailure(err error) error {
	probe := &pb.ProbeOriginRequest{}
	s.observeOriginFailure(probe)
	if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Code() == connect.CodeFailedPrecondition &&
		s.probeOrigin(s.ctx, probe) != nil && s.findPeerWithOriginAccess(probe) != "" {
		return connect.Errorf(connect.CodeUnavailable, "the origin refuses scheduler %s, which transfers leadership: %s", s.name, refusal.Message())
	}
	return err
}

// findPeerWithOriginAccess returns the name of another scheduler whose probe succeeds, or "".
func (s *server) findPeerWithOriginAccess(probe *pb.ProbeOriginRequest) string {
	return s.findSucceedingPeer(s.getTimeout(), func(ctx context.Context, peer chunkschedv1connect.PeerServiceClient) error {
		_, err := peer.ProbeOrigin(ctx, probe)
		return err
	})
}

func (s *server) probeOrigin(ctx context.Context, probe *pb.ProbeOriginRequest) error {
	if probe.GetObject() == nil {
		ctx, cancel := context.WithTimeout(ctx, s.getTimeout())
		defer cancel()
		if probe.ArchiveUrl != nil {
			return s.probeArchive(ctx, probe.GetArchiveUrl())
		}
		return s.origins.ProbeUploads(ctx)
	}
	err := s.checkObjectSize(probe.GetObject())
	if origin.GetKind(err) == origin.KindObject {
		// An answer about the object shows that the origin admits this scheduler.
		return nil
	}
	return err
}

func (s peerService) ProbeOrigin(ctx context.Context, probe *pb.ProbeOriginRequest) (*pb.ProbeOriginResponse, error) {
	return &pb.ProbeOriginResponse{}, s.probeOrigin(ctx, probe)
}
