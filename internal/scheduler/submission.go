package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file commits change requests. The scheduler that holds a large submission sends each
// of its log entries to whichever scheduler leads, so a change of leader repeats only one.

const (
	// largeSubmissionBytes is the size of one log entry.
	largeSubmissionBytes = 256 << 10
	// maxCommandBytes is above the size of any entry of valid requests.
	maxCommandBytes = consensus.MaxCommandSize * 3 / 4
	// maxRefusalTextBytes applies to one entry.
	maxRefusalTextBytes = 4 * largeSubmissionBytes
	// stagingTimeout follows the last part of a staging that its scheduler has abandoned.
	stagingTimeout = 5 * time.Minute
)

func isLargeSubmission(request proto.Message) bool {
	submission, isSubmission := request.(submissionRequest)
	return isSubmission && !submission.GetDryRun() && proto.Size(request) > largeSubmissionBytes
}

// submissionRequest is a SubmitChangeRequest or a SubmitChangesRequest.
type submissionRequest interface {
	changeCallRequest
	GetDryRun() bool
	GetAllowShrink() bool
}

// listReceiptKeys has an empty key for a request with neither a call ID nor an idempotency key.
// The contents are part of a key, so that a refusal does not apply to a corrected request.
func listReceiptKeys(caller, callID string, requests []*pb.ChangeRequest) [][]byte {
	keys := make([][]byte, len(requests))
	for index, request := range requests {
		if callID != "" {
			keys[index] = hashMessage(fmt.Appendf(nil, "%q %q %d ", caller, callID, index), request)
		} else if request.GetIdempotencyKey() != "" {
			keys[index] = hashMessage(fmt.Appendf(nil, "%q:", caller), request)
		}
	}
	return keys
}

func hasAllKeys(receiptKeys [][]byte) bool {
	return !slices.ContainsFunc(receiptKeys, func(key []byte) bool { return len(key) == 0 })
}

// commitChanges takes the result of admitChange for each request. It commits the refusals too, because
// another attempt of the call may be admitted, earlier or later.
func (s apiService) commitChanges(ctx context.Context, submission submissionRequest, requests []*pb.ChangeRequest, refusals []*catalog.Error) ([]placement.Submission, error) {
	call, err := s.identifyCall(ctx, submission)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	caller := getCaller(ctx)
	keys := listReceiptKeys(caller.Name, submission.GetCallId(), requests)
	commitRequests := func(requests []*pb.ChangeRequest) ([]placement.Submission, error) {
		commands := placement.BuildSubmitCommands(requests, newRandomID())
		if err := prepareCommands(commands, caller.Name, call, keys, refusals); err != nil {
			return nil, err
		}
		// An abandoned staging would hold memory on every scheduler.
		return s.proposeChanges(context.WithoutCancel(ctx), commands, call != nil)
	}
	return s.submissions.commitOnce(keys, func() ([]placement.Submission, error) {
		if call == nil {
			return processAdmitted(requests, refusals, commitRequests)
		}
		redacted := slices.Clone(requests)
		for index, request := range requests {
			if !caller.CanPublish(request.GetDataset()) {
				// Its idempotency key must not select another publisher's change.
				redacted[index] = &pb.ChangeRequest{}
			}
		}
		return commitRequests(redacted)
	})
}

// encodeRefusals returns the field SubmitChanges.refusals. Beyond maxRefusalTextBytes, it omits the texts.
func encodeRefusals(refusals []*catalog.Error) []*pb.CallOutcome {
	if cmp.Or(refusals...) == nil {
		return nil
	}
	outcomes, textBytes := make([]*pb.CallOutcome, len(refusals)), 0
	for index, refusal := range refusals {
		if outcomes[index] = new(pb.CallOutcome); refusal == nil {
			continue
		}
		outcomes[index].ErrorCode = uint32(refusal.Code)
		if textBytes += len(refusal.Message); textBytes <= maxRefusalTextBytes {
			outcomes[index].Message = strings.ToValidUTF8(refusal.Message, "")
		}
	}
	return outcomes
}

// prepareCommands checks the size of every command, before any is proposed.
func prepareCommands(commands []*pb.Command, author string, call *pb.Call, receiptKeys [][]byte, refusals []*catalog.Error) error {
	// Each staging has its own ID, so that a late copy of a part cannot enter the next one.
	stagingID, partIndex := newRandomID(), uint32(0)
	for _, command := range commands {
		submit, stage := command.GetSubmitChanges(), command.GetStageChunks()
		if submit != nil {
			submit.Author = author
		}
		if call != nil && stage != nil {
			stage.StagingId, stage.PartIndex = stagingID, partIndex
			partIndex++
		} else if call != nil {
			count := len(submit.GetRequests())
			command.Call, submit.ReceiptKeys, receiptKeys = call, receiptKeys[:count], receiptKeys[count:]
			submit.Refusals, refusals = encodeRefusals(refusals[:count]), refusals[count:]
			if submit.GetStagingId() != 0 {
				submit.StagingId, stagingID, partIndex = stagingID, newRandomID(), 0
			}
		}
		if size := proto.Size(command); size > maxCommandBytes {
			return catalog.Errorf(catalog.Invalid, "a chunk or the idempotency key of a change has about %d bytes, above the limit of %d MiB", size, maxCommandBytes>>20)
		}
	}
	return nil
}

// proposeChanges proposes one entry at a time, so that cycles commit in between.
func (s apiService) proposeChanges(ctx context.Context, commands []*pb.Command, hasVersion3 bool) ([]placement.Submission, error) {
	commit := s.commitSubmissionEntry
	if hasVersion3 && len(commands) > 1 {
		commit = s.commitOnAnyLeader
	}
	var submissions []placement.Submission
	for len(commands) > 0 {
		answers, err := commit(ctx, commands[0])
		if err != nil && len(submissions) > 0 {
			return nil, connect.Errorf(connect.CodeUnavailable, "the call was interrupted after %d changes: %s", len(submissions), convertError(err).Message())
		}
		if err != nil {
			return nil, err
		}
		submissions = append(submissions, answers...)
		if count := len(commands[0].GetSubmitChanges().GetRequests()); len(answers) < count {
			commands[0] = sliceCommand(commands[0], len(answers), count)
		} else {
			commands = commands[1:]
		}
	}
	return submissions, nil
}

// sliceCommand returns a copy of a submission that has only the requests from start to end.
func sliceCommand(command *pb.Command, start, end int) *pb.Command {
	command = proto.CloneOf(command)
	submit := command.GetSubmitChanges()
	submit.Requests = submit.Requests[start:end]
	if len(submit.ReceiptKeys) >= end {
		submit.ReceiptKeys = submit.ReceiptKeys[start:end]
	}
	if len(submit.Refusals) >= end {
		submit.Refusals = submit.Refusals[start:end]
	}
	return command
}

// commitSubmissionEntry may answer only the first requests of command. The others then had no effect.
func (s *server) commitSubmissionEntry(ctx context.Context, command *pb.Command) ([]placement.Submission, error) {
	if stage := command.GetStageChunks(); stage != nil {
		s.mutex.Lock()
		stage.ExpiresAtNanoseconds = int64(s.machine.State().Elapsed() + stagingTimeout)
		s.mutex.Unlock()
	}
	count, endBatch, err := s.beginBatch(ctx, command.GetSubmitChanges())
	if err != nil {
		return nil, err
	}
	defer endBatch()
	if count < len(command.GetSubmitChanges().GetRequests()) {
		command = sliceCommand(command, 0, count)
	}
	result, err := s.proposeCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	return result.Submissions, nil
}

// commitOnAnyLeader requires command version 3.
func (s *server) commitOnAnyLeader(ctx context.Context, command *pb.Command) (submissions []placement.Submission, err error) {
	err = s.retryOnLeader(ctx, func(route *leaderRoute) (err error) {
		if route.name == s.name {
			submissions, err = s.commitSubmissionEntry(ctx, command)
		} else {
			submissions, err = relayCommand(ctx, route, command)
		}
		return err
	}, func(err error) bool {
		return errors.Is(err, consensus.ErrNotLeader) || hasAllKeys(command.GetSubmitChanges().GetReceiptKeys()) && errors.Is(err, consensus.ErrLeadershipLost)
	})
	return submissions, err
}

func relayCommand(ctx context.Context, route *leaderRoute, command *pb.Command) ([]placement.Submission, error) {
	ctx, cancel := route.newRelayContext(ctx)
	defer cancel()
	response, err := api.NewCommandServiceClient(route.api).CommitCommand(ctx, command)
	if err != nil {
		return nil, convertRelayError(err)
	}
	var submissions []placement.Submission
	for _, submission := range response.GetSubmissions() {
		submissions = append(submissions, placement.Submission{Change: submission.GetChange(), Err: placement.DecodeRefusal(submission.GetRefusal())})
	}
	return submissions, nil
}

// commandService implements CommandService.
type commandService struct{ *server }

func (s commandService) CommitCommand(ctx context.Context, command *pb.Command) (*pb.CommitCommandResponse, error) {
	if command.GetSubmitChanges() == nil && command.GetStageChunks() == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "expected submit_changes or stage_chunks")
	}
	if author := command.GetSubmitChanges().GetAuthor(); s.credentials.IsRevoked(author) {
		// The peer may not have applied the revocation yet.
		return nil, connect.Errorf(connect.CodePermissionDenied, "%q %v", author, pki.ErrRevoked)
	}
	// The peer may be of a newer release.
	if err := placement.CheckKnownFields(command); err != nil {
		return nil, convertError(err)
	}
	submissions, err := s.commitSubmissionEntry(ctx, command)
	if err != nil {
		return nil, convertError(markNotLeader(err))
	}
	response := &pb.CommitCommandResponse{}
	for _, submission := range submissions {
		response.Submissions = append(response.Submissions, &pb.CommittedSubmission{Change: submission.Change, Refusal: placement.EncodeRefusal(submission.Err)})
	}
	return response, nil
}
