package scheduler

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxChangeWait = time.Minute
	// minRecheckInterval bounds the share of the core's mutex that one waiting call takes.
	minRecheckInterval = 5 * time.Millisecond
	// maxBatchChanges bounds the results of one call, which take more memory than its requests.
	maxBatchChanges = 250_000
)

func (s apiService) GetSnapshot(ctx context.Context, request *pb.GetSnapshotRequest) (*pb.GetSnapshotResponse, error) {
	return readLinearizable(ctx, s.server, func(time.Duration) (*pb.GetSnapshotResponse, error) {
		current := s.machine.State()
		return &pb.GetSnapshotResponse{Snapshot: current.Number(), ClusterId: current.ClusterID()}, current.Catalog().CheckClusterID(request.GetClusterId())
	})
}

func (s apiService) SubmitChange(ctx context.Context, request *pb.SubmitChangeRequest) (*pb.SubmitChangeResponse, error) {
	if request.GetChange() == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "the request has no change")
	}
	submissions, err := s.submitChanges(ctx, request, []*pb.ChangeRequest{request.GetChange()})
	if err != nil {
		return nil, err
	}
	return &pb.SubmitChangeResponse{Change: submissions[0].change}, submissions[0].err
}

func (s apiService) SubmitChanges(ctx context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
	submissions, err := s.submitChanges(ctx, request, request.GetChanges())
	if err != nil {
		return nil, err
	}
	results := make([]*pb.SubmitResult, len(submissions))
	for index, submission := range submissions {
		if submission.err == nil {
			results[index] = &pb.SubmitResult{Change: submission.change}
			continue
		}
		refusal := convertError(submission.err)
		if refusal.Code() == connect.CodeUnavailable {
			// A result's error is final, whereas the client retries this one.
			return nil, refusal
		}
		results[index] = &pb.SubmitResult{Error: refusal.Message(), Conflict: getConflict(submission.err)}
	}
	return &pb.SubmitChangesResponse{Results: results}, nil
}

// submissionRequest is a SubmitChangeRequest or a SubmitChangesRequest.
type submissionRequest interface {
	changeCallRequest
	GetDryRun() bool
	GetAllowShrink() bool
}

// submitChanges answers each request, in order.
func (s apiService) submitChanges(ctx context.Context, message submissionRequest, requests []*pb.ChangeRequest) ([]*submission, error) {
	if len(requests) > maxBatchChanges {
		return nil, connect.Errorf(connect.CodeResourceExhausted, "the request has %d changes, above the limit of %d", len(requests), maxBatchChanges)
	}
	if err := cmp.Or(checkCallID(message), placement.CheckKnownFields(&pb.SubmitChangesRequest{Changes: requests})); err != nil {
		return nil, err
	}
	submissions, err := s.admitChanges(ctx, message, requests)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	call := &submissionCall{
		server: s.server, caller: getCaller(ctx), clusterID: message.GetClusterId(), hasCallID: message.GetCallId() != "",
		isDryRun: message.GetDryRun(), isRelayed: isLargeSubmission(message), submissions: submissions,
	}
	if !call.isDryRun {
		// A retry shares this attempt, so it must outlast its caller.
		ctx = context.WithoutCancel(ctx)
	}
	return s.submissions.commitOnce(submissions, func() error {
		err := call.answerRequests(ctx)
		clusterID := s.getClusterID()
		for _, answered := range submissions {
			if answered.change != nil {
				answered.change.ClusterId = clusterID
			}
		}
		return err
	})
}

// admitChanges fails only for a reason that applies to the whole call.
func (s apiService) admitChanges(ctx context.Context, message submissionRequest, requests []*pb.ChangeRequest) ([]*submission, error) {
	submissions, author := make([]*submission, len(requests)), getCaller(ctx).Name
	_, clusterErr := readLocal(s.server, func(now time.Duration) (any, error) { return nil, s.core.CheckNotAwaitingRestore(now) })
	for index, request := range requests {
		if err := catalog.CheckIdempotencyKeyLength(len(request.GetIdempotencyKey())); err != nil {
			return nil, err
		}
		// An earlier client sends no call ID, and force is its only way to state that a shrink is intended.
		if message.GetAllowShrink() || request.GetForce() && message.GetCallId() == "" {
			request.AllowShrink = true
		}
		admitted := &submission{request: request, call: &pb.Call{Owner: author}}
		if !message.GetDryRun() {
			admitted.call.ReceiptKey = computeReceiptKey(author, message.GetCallId(), index, request)
		}
		if err := cmp.Or(s.admitChange(ctx, request), clusterErr); err != nil {
			if admitted.admissionErr = convertRefusal(err); admitted.admissionErr == nil {
				return nil, err
			}
		}
		submissions[index] = admitted
	}
	return submissions, nil
}

// admitChange makes the checks that depend on the caller or on this scheduler's
// configuration, which the state machine therefore cannot make.
func (s apiService) admitChange(ctx context.Context, request *pb.ChangeRequest) error {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return err
	}
	if err := s.authorizeAdditions(getCaller(ctx), request.GetAdd()); err != nil {
		return err
	}
	return s.checkForeignUploads(ctx, request)
}

func (s apiService) authorizeAdditions(caller pki.Identity, chunks []*pb.ChunkSpec) error {
	for _, chunk := range chunks {
		err := s.authorizeURL(caller, chunk.GetUrl())
		if err == nil && chunk.GetPatch() != nil {
			err = s.authorizeURL(caller, chunk.GetPatch().GetUrl())
		}
		if err != nil {
			return connect.Errorf(connect.CodeOf(err), "chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), convertError(err).Message())
		}
	}
	return nil
}

// getChange requires the mutex. A refusal does not name another publisher's dataset.
func (s apiService) getChange(ctx context.Context, clusterID string, id uint64, now time.Duration) (*pb.Change, error) {
	if err := s.getCatalog().CheckClusterID(clusterID); err != nil {
		return nil, err
	}
	change, err := s.core.GetChange(id, now)
	if caller := getCaller(ctx); err == nil && !caller.CanPublish(change.GetDataset()) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s has no access to the dataset of change %d", caller, id)
	}
	return change, err
}

func (s apiService) GetChange(ctx context.Context, request *pb.GetChangeRequest) (*pb.GetChangeResponse, error) {
	change, err := s.watchChange(ctx, request, min(time.Duration(request.GetWaitMilliseconds())*time.Millisecond, maxChangeWait), isUnserved)
	if err == nil && change.GetState() == pb.ChangeState_CHANGE_STATE_FAILED {
		// A recovery could otherwise publish it. A cancellation's own caller learns whether that is durable.
		err = s.waitForArchive(ctx)
	}
	return &pb.GetChangeResponse{Change: change}, err
}

// watchChange returns the status of a change once isAwaited is false for it, or after timeout.
func (s apiService) watchChange(ctx context.Context, request *pb.GetChangeRequest, timeout time.Duration, isAwaited func(*pb.Change) bool) (*pb.Change, error) {
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var progress <-chan struct{}
	read := func(now time.Duration) (*pb.Change, error) {
		progress = s.watchProgress()
		return s.getChange(ctx, request.GetClusterId(), request.GetId(), now)
	}
	// Later reads need no barrier: each is at least as new as the first.
	change, err := readLinearizable(ctx, s.server, read)
	for err == nil && isAwaited(change) && waitCtx.Err() == nil {
		ctxtime.Sleep(waitCtx, minRecheckInterval)
		select {
		case <-progress:
		case <-waitCtx.Done():
		}
		change, err = readAsLeader(s.server, read)
	}
	return change, err
}

func isUnserved(change *pb.Change) bool {
	return change.GetState() == pb.ChangeState_CHANGE_STATE_PENDING || change.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && !change.GetServed()
}

func (s apiService) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	if dataset := request.GetDataset(); dataset != "" {
		if err := authorizeDataset(ctx, dataset); err != nil {
			return nil, err
		}
	}
	return readLinearizable(ctx, s.server, func(now time.Duration) (*pb.ListChangesResponse, error) {
		if request.GetOldestPending() {
			return s.listOldestChanges(request, getCaller(ctx).CanPublish, now)
		}
		return s.core.ListChanges(request, getCaller(ctx).CanPublish, now)
	})
}

// listOldestChanges requires the mutex.
func (s *server) listOldestChanges(request *pb.ListChangesRequest, isAllowed func(dataset string) bool, now time.Duration) (*pb.ListChangesResponse, error) {
	const maxLimit = 100
	if dataset := request.GetDataset(); dataset != "" {
		if _, err := s.getCatalog().RequireDataset(dataset); err != nil {
			return nil, err
		}
	}
	response := &pb.ListChangesResponse{}
	for change := range s.machine.State().PendingChanges() {
		if dataset := change.Dataset().Name(); !isAllowed(dataset) || cmp.Or(request.GetDataset(), dataset) != dataset {
			continue
		}
		status, err := s.core.GetChange(change.ID(), now)
		if err != nil {
			return nil, err
		}
		if response.Changes = append(response.Changes, status); len(response.Changes) == int(min(cmp.Or(request.GetLimit(), maxLimit), maxLimit)) {
			break
		}
	}
	return response, nil
}

func (s apiService) CancelChange(ctx context.Context, request *pb.CancelChangeRequest) (*pb.CancelChangeResponse, error) {
	outcome, err := s.commitResolvedCall(ctx, request, func(now time.Duration) (*pb.CatalogEffect, error) {
		// A change never moves to another dataset, so the authorization still holds at the commit.
		_, err := s.getChange(ctx, request.GetClusterId(), request.GetId(), now)
		return catalog.NewCancelEffect(request.GetId(), getCaller(ctx).Name), err
	})
	return &pb.CancelChangeResponse{Change: outcome.Change}, err
}
