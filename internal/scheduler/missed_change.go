package scheduler

import (
	"context"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ProveMissedChange signs nothing without a quorum, because the proof ends reads that must continue in an outage.
func (s nodeService) ProveMissedChange(_ context.Context, request *pb.ProveMissedChangeRequest) (*pb.ProveMissedChangeResponse, error) {
	statement, err := readLocal(s.server, func(time.Duration) ([]byte, error) {
		if !s.core.HasPublishedChangeAfter(request.GetSnapshot()) {
			return nil, nil
		}
		return nodeprotocol.EncodeMissedChange(s.machine.State().ClusterID(), request.GetSnapshot(), request.GetNonce()), nil
	})
	if statement == nil || !s.hasRecentCommit() {
		return &pb.ProveMissedChangeResponse{}, err
	}
	signature, err := s.credentials.Authority().SignStatement(statement)
	return &pb.ProveMissedChangeResponse{Signature: signature}, err
}
