// Package leadercommit lets any scheduler commit catalog effects, through whichever one leads. It has
// both ends of CommandService.
package leadercommit

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Committer is safe for concurrent use.
type Committer struct {
	process *process.Process
	driver  *driver.Driver
	peers   *peers.Client
}

// NewCommitter opens no connection.
func NewCommitter(process *process.Process, driver *driver.Driver, peers *peers.Client) *Committer {
	return &Committer{process: process, driver: driver, peers: peers}
}

// CommitOnAnyLeader repeats a command with an unknown outcome if isIdempotent.
func (c *Committer) CommitOnAnyLeader(ctx context.Context, command *pb.Command, isIdempotent bool) (response *pb.CommitCommandResponse, err error) {
	err = c.peers.RetryOnLeader(ctx, func(route *peers.LeaderRoute) (err error) {
		if route.Name == c.process.Name {
			response, err = c.commitAsLeader(ctx, command)
			return err
		}
		ctx, cancel := route.NewCallContext(ctx)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(authorHeader, apicall.GetCaller(ctx).Name)
		call.RequestHeader().Set(epochHeader, c.formatEpoch())
		if response, err = api.NewCommandServiceClient(route.API).CommitCommand(ctx, command); err != nil {
			return peers.ConvertLeaderError(err)
		}
		return nil
	}, func(err error) bool {
		return errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, consensus.ErrLeadershipLost) && isIdempotent
	})
	return response, err
}

// commitAsLeader proposes no empty command, and waits for the archive instead.
func (c *Committer) commitAsLeader(ctx context.Context, command *pb.Command) (*pb.CommitCommandResponse, error) {
	response := &pb.CommitCommandResponse{}
	if command.GetCommand() == nil {
		// Without the barrier, a deposed leader would wait for too low a sequence.
		if err := c.process.Node.Barrier(ctx); err != nil {
			return nil, err
		}
		return response, c.driver.WaitForArchive(ctx)
	}
	outcomes, err := c.driver.ProposeCommand(ctx, command)
	for _, outcome := range outcomes {
		response.Submissions = append(response.Submissions, &pb.CommittedSubmission{Change: outcome.Change, Refusal: catalog.EncodeRefusal(outcome.Err)})
	}
	view := c.driver.Lock()
	defer view.Unlock()
	response.Number, response.Sequence = view.State.Number(), view.Catalog().Sequence()
	return response, err
}

// The headers of a call of CommandService.
const (
	// authorHeader names the caller whose submission the command belongs to.
	authorHeader = "Chunksched-Author"
	// epochHeader keeps a scheduler that has missed a recovery from acknowledging commits that it lost.
	epochHeader = "Chunksched-Epoch"
)

func (c *Committer) formatEpoch() string {
	view := c.driver.Lock()
	defer view.Unlock()
	return fmt.Sprintf("epoch %d of cluster %s", view.Catalog().Epoch(), view.Catalog().ClusterID())
}

// CommitCommand implements CommandService.
func (c *Committer) CommitCommand(ctx context.Context, command *pb.Command) (*pb.CommitCommandResponse, error) {
	if command.GetCommand() != nil && command.GetEffects() == nil && command.GetStageEffect() == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "expected effects, stage_effect or an empty command")
	}
	call, _ := connect.CallInfoForServerContext(ctx)
	if author := call.RequestHeader().Get(authorHeader); c.process.Credentials.IsRevoked(author) {
		// The peer may not have applied the revocation yet.
		return nil, connect.Errorf(connect.CodePermissionDenied, "%q %v", author, pki.ErrRevoked)
	}
	if peer, own := call.RequestHeader().Get(epochHeader), c.formatEpoch(); peer == "" {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the call has no header %s", epochHeader)
	} else if peer != own {
		return nil, connect.Errorf(connect.CodeUnavailable, "the scheduler that received the submission is in %.100q, and the leader in %q", peer, own)
	}
	if placement.CheckKnownFields(command) != nil {
		return nil, connect.NewError(connect.CodeUnavailable, "the leader cannot commit the large submission of a scheduler of another release")
	}
	response, err := c.commitAsLeader(ctx, command)
	if err != nil {
		return nil, apierror.Convert(peers.MarkNotLeader(err))
	}
	return response, nil
}
