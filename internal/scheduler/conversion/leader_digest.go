package conversion

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/migrate"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// fetchLeaderDigest implements consensus.Config.FetchDigest. The earlier release sends
// a checkpoint, after a barrier, to a scheduler that forwards an administrator's Backup.
func (c *Converter) fetchLeaderDigest(ctx context.Context, name string) (uint64, error) {
	route := c.peers.GetLeaderRoute()
	if route == nil || route.Name != name {
		return 0, consensus.ErrNotLeader
	}
	ctx, cancel := route.NewCallContext(ctx)
	defer cancel()
	ctx, err := apicall.NewForwardedContext(ctx, pki.Identity{Role: pki.RoleAdmin, Name: c.process.Name})
	if err != nil {
		return 0, err
	}
	stream, err := api.NewSchedulerServiceClient(route.API).Backup(ctx, &pb.BackupRequest{Checkpoint: true})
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
