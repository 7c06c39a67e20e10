package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// fetchLeaderDigest implements consensus.Config.FetchDigest. 43b8777 sends
// a checkpoint, after a barrier, to a scheduler that relays an administrator's Backup.
func (s *server) fetchLeaderDigest(ctx context.Context, name string) (uint64, error) {
	route := s.getLeaderRoute()
	if route == nil || route.name != name {
		return 0, consensus.ErrNotLeader
	}
	ctx, cancel := route.newRelayContext(ctx)
	defer cancel()
	ctx, call := connect.NewClientContext(ctx)
	caller, err := json.Marshal(pki.Identity{Role: pki.RoleAdmin, Name: s.name})
	if err != nil {
		return 0, err
	}
	call.RequestHeader().Set(callerHeader, string(caller))
	stream, err := api.NewSchedulerServiceClient(route.api).Backup(ctx, &pb.BackupRequest{Checkpoint: true})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	var content net.Buffers
	for {
		response, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			break // The decoder detects a truncated checkpoint.
		}
		if err != nil {
			return 0, err
		}
		content = append(content, response.GetData())
	}
	return migrate.ComputeCheckpointDigest(&content)
}
