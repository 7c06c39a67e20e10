package scheduler

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// The scheduler that receives a large submission resolves it, and sends each of its log
// entries to whichever scheduler leads. A change of leader then repeats only one entry.

// largeSubmissionBytes is the size of one log entry.
const largeSubmissionBytes = 256 << 10

func isLargeSubmission(request proto.Message) bool {
	submission, isSubmission := request.(submissionRequest)
	return isSubmission && !submission.GetDryRun() && proto.Size(request) > largeSubmissionBytes
}

// commitEntry returns the outcome of each effect that command applies.
func (c *submissionCall) commitEntry(ctx context.Context, command *pb.Command) ([]catalog.Outcome, error) {
	if !c.isRelayed {
		return c.proposeCommand(ctx, command)
	}
	response, err := c.commitOnAnyLeader(ctx, command, command.GetEffects() == nil || c.hasCallID || hasAllKeys(c.submissions))
	var outcomes []catalog.Outcome
	for _, submission := range response.GetSubmissions() {
		outcomes = append(outcomes, catalog.Outcome{Change: submission.GetChange(), Err: catalog.DecodeRefusal(submission.GetRefusal())})
	}
	return outcomes, err
}

// synchronizeState returns once the local state has every commit that preceded the call.
func (c *submissionCall) synchronizeState(ctx context.Context) error {
	if !c.isRelayed {
		return c.node.Barrier(ctx)
	}
	leader, err := c.commitOnAnyLeader(ctx, placement.NewEffectCommand(), true)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	for {
		c.mutex.Lock()
		isCurrent, progress := c.machine.State().Number() >= leader.GetNumber() && c.getCatalog().Sequence() >= leader.GetSequence(), c.watchProgress()
		c.mutex.Unlock()
		if isCurrent {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return connect.Errorf(connect.CodeUnavailable, "scheduler %q lags behind the leader", c.name)
		}
	}
}

// commitOnAnyLeader repeats a command with an unknown outcome if isIdempotent.
func (s *server) commitOnAnyLeader(ctx context.Context, command *pb.Command, isIdempotent bool) (response *pb.CommitCommandResponse, err error) {
	err = s.retryOnLeader(ctx, func(route *leaderRoute) (err error) {
		if route.name == s.name {
			response, err = s.commitRelayedCommand(ctx, command)
			return err
		}
		ctx, cancel := route.newRelayContext(ctx)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(authorHeader, getCaller(ctx).Name)
		call.RequestHeader().Set(epochHeader, s.formatEpoch())
		if response, err = api.NewCommandServiceClient(route.api).CommitCommand(ctx, command); err != nil {
			return convertRelayError(err)
		}
		return nil
	}, func(err error) bool {
		return errors.Is(err, consensus.ErrNotLeader) || errors.Is(err, consensus.ErrLeadershipLost) && isIdempotent
	})
	return response, err
}

// commitRelayedCommand proposes no empty command, and waits for the archive instead.
func (s *server) commitRelayedCommand(ctx context.Context, command *pb.Command) (*pb.CommitCommandResponse, error) {
	response := &pb.CommitCommandResponse{}
	if command.GetCommand() == nil {
		// Without the barrier, a deposed leader would wait for too low a sequence.
		if err := s.node.Barrier(ctx); err != nil {
			return nil, err
		}
		return response, s.waitForArchive(ctx)
	}
	outcomes, err := s.proposeCommand(ctx, command)
	for _, outcome := range outcomes {
		response.Submissions = append(response.Submissions, &pb.CommittedSubmission{Change: outcome.Change, Refusal: catalog.EncodeRefusal(outcome.Err)})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response.Number, response.Sequence = s.machine.State().Number(), s.getCatalog().Sequence()
	return response, err
}

// The headers of a call of CommandService.
const (
	// authorHeader names the caller whose submission the command belongs to.
	authorHeader = "Chunksched-Author"
	// epochHeader keeps a scheduler that has missed a recovery from acknowledging commits that it lost.
	epochHeader = "Chunksched-Epoch"
)

func (s *server) formatEpoch() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return fmt.Sprintf("epoch %d of cluster %s", s.getCatalog().Epoch(), s.getCatalog().ClusterID())
}

// commandService implements CommandService.
type commandService struct{ *server }

func (s commandService) CommitCommand(ctx context.Context, command *pb.Command) (*pb.CommitCommandResponse, error) {
	if command.GetCommand() != nil && command.GetEffects() == nil && command.GetStageEffect() == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "expected effects, stage_effect or an empty command")
	}
	call, _ := connect.CallInfoForServerContext(ctx)
	if author := call.RequestHeader().Get(authorHeader); s.credentials.IsRevoked(author) {
		// The peer may not have applied the revocation yet.
		return nil, connect.Errorf(connect.CodePermissionDenied, "%q %v", author, pki.ErrRevoked)
	}
	if peer, own := call.RequestHeader().Get(epochHeader), s.formatEpoch(); peer == "" {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the call has no header %s", epochHeader)
	} else if peer != own {
		return nil, connect.Errorf(connect.CodeUnavailable, "the scheduler that received the submission is in %.100q, and the leader in %q", peer, own)
	}
	if placement.CheckKnownFields(command) != nil {
		return nil, connect.NewError(connect.CodeUnavailable, "the leader cannot commit the large submission of a scheduler of another release")
	}
	response, err := s.commitRelayedCommand(ctx, command)
	if err != nil {
		return nil, convertError(markNotLeader(err))
	}
	return response, nil
}
