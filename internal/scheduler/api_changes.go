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
	// dryRunBatchSize is the number of requests validated under one hold of the mutex.
	dryRunBatchSize = 1024
	// maxBatchChanges bounds the results of one call, which take more memory than its requests.
	maxBatchChanges = 250_000
)

func (s apiService) GetSnapshot(ctx context.Context, request *pb.GetSnapshotRequest) (*pb.GetSnapshotResponse, error) {
	return readLinearizable(ctx, s.server, func(time.Duration) (*pb.GetSnapshotResponse, error) {
		current := s.machine.State()
		return &pb.GetSnapshotResponse{Snapshot: current.Number(), ClusterId: current.ClusterID()}, current.CheckClusterID(request.GetClusterId())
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
	return &pb.SubmitChangeResponse{Change: submissions[0].Change}, submissions[0].Err
}

func (s apiService) SubmitChanges(ctx context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
	submissions, err := s.submitChanges(ctx, request, request.GetChanges())
	if err != nil {
		return nil, err
	}
	results := make([]*pb.SubmitResult, len(submissions))
	for index, submission := range submissions {
		if submission.Err == nil {
			results[index] = &pb.SubmitResult{Change: submission.Change}
			continue
		}
		refusal := convertError(submission.Err)
		if refusal.Code() == connect.CodeUnavailable {
			// A result's error is final, whereas the client retries this one.
			return nil, refusal
		}
		results[index] = &pb.SubmitResult{Error: refusal.Message()}
	}
	return &pb.SubmitChangesResponse{Results: results}, nil
}

// submitChanges answers each request, in order.
func (s apiService) submitChanges(ctx context.Context, submission submissionRequest, requests []*pb.ChangeRequest) ([]placement.Submission, error) {
	if len(requests) > maxBatchChanges {
		return nil, connect.Errorf(connect.CodeResourceExhausted, "the request has %d changes, above the limit of %d", len(requests), maxBatchChanges)
	}
	if err := placement.CheckKnownFields(&pb.SubmitChangesRequest{Changes: requests}); err != nil {
		return nil, err
	}
	_, clusterErr := readLocal(s.server, func(now time.Duration) (any, error) { return nil, s.core.CheckNotAwaitingRestore(now) })
	refusals := make([]*catalog.Error, len(requests))
	for index, request := range requests {
		// An earlier client sends no call ID, and force is its only way to state that a shrink is intended.
		if submission.GetAllowShrink() || request.GetForce() && submission.GetCallId() == "" {
			request.AllowShrink = true
		}
		if err := cmp.Or(s.admitChange(ctx, submission.GetClusterId(), request), clusterErr); err != nil {
			if refusals[index] = convertRefusal(err); refusals[index] == nil {
				return nil, err
			}
		}
	}
	if submission.GetDryRun() {
		return processAdmitted(requests, refusals, func(admitted []*pb.ChangeRequest) ([]placement.Submission, error) {
			return s.validateChanges(ctx, submission, admitted)
		})
	}
	return s.commitChanges(ctx, submission, requests, refusals)
}

// processAdmitted answers each request with its refusal or, if that is nil, with the result of process.
func processAdmitted(requests []*pb.ChangeRequest, refusals []*catalog.Error, process func([]*pb.ChangeRequest) ([]placement.Submission, error)) ([]placement.Submission, error) {
	var admitted []*pb.ChangeRequest
	for index, request := range requests {
		if refusals[index] == nil {
			admitted = append(admitted, request)
		}
	}
	answers, err := process(admitted)
	if err != nil {
		return nil, err
	}
	submissions := make([]placement.Submission, len(requests))
	for index, refusal := range refusals {
		if refusal != nil {
			submissions[index].Err = refusal
		} else {
			submissions[index], answers = answers[0], answers[1:]
		}
	}
	return submissions, nil
}

// admitChange makes the checks that depend on the caller or on this scheduler's
// configuration, which the state machine therefore cannot make.
func (s apiService) admitChange(ctx context.Context, clusterID string, request *pb.ChangeRequest) error {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return err
	}
	if err := s.authorizeAdditions(getCaller(ctx), request.GetAdd()); err != nil {
		return err
	}
	if err := s.checkForeignUploads(ctx, request); err != nil {
		return err
	}
	if id := request.GetRevertChange(); id != 0 {
		_, err := readAsLeader(s.server, func(time.Duration) (any, error) {
			return nil, s.machine.State().CheckChangeID(clusterID, id)
		})
		return err
	}
	return nil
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

func (s apiService) validateChanges(ctx context.Context, submission submissionRequest, requests []*pb.ChangeRequest) ([]placement.Submission, error) {
	checkCluster := func(time.Duration) (any, error) {
		return nil, s.machine.State().CheckClusterID(submission.GetClusterId())
	}
	if _, err := readLinearizable(ctx, s.server, checkCluster); err != nil {
		return nil, err
	}
	var submissions []placement.Submission
	for len(requests) > 0 {
		count, endBatch, err := s.beginBatch(ctx, &pb.SubmitChanges{Author: getCaller(ctx).Name, Requests: requests[:min(len(requests), dryRunBatchSize)]})
		if err != nil {
			return nil, err
		}
		s.mutex.Lock()
		answers := s.machine.State().ValidateChanges(requests[:count])
		s.mutex.Unlock()
		endBatch()
		submissions, requests = append(submissions, answers...), requests[len(answers):]
	}
	return submissions, nil
}

// getChange requires the mutex. A refusal does not name another publisher's dataset.
func (s apiService) getChange(ctx context.Context, clusterID string, id uint64, now time.Duration) (*pb.Change, error) {
	if err := s.machine.State().CheckChangeID(clusterID, id); err != nil {
		return nil, err
	}
	change, err := s.core.GetChange(id, now)
	if caller := getCaller(ctx); err == nil && !caller.CanPublish(change.GetDataset()) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s has no access to the dataset of change %d", caller, id)
	}
	return change, err
}

func (s apiService) GetChange(ctx context.Context, request *pb.GetChangeRequest) (*pb.GetChangeResponse, error) {
	waitCtx, cancel := context.WithTimeout(ctx, min(time.Duration(request.GetWaitMilliseconds())*time.Millisecond, maxChangeWait))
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
	return &pb.GetChangeResponse{Change: change}, err
}

func isAwaited(change *pb.Change) bool {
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
		if _, err := s.machine.State().RequireDataset(dataset); err != nil {
			return nil, err
		}
	}
	response := &pb.ListChangesResponse{}
	for change := range s.machine.State().PendingChanges() {
		if dataset := change.Dataset.Name; !isAllowed(dataset) || cmp.Or(request.GetDataset(), dataset) != dataset {
			continue
		}
		status, err := s.core.GetChange(change.ID, now)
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
	id, clusterID := request.GetId(), request.GetClusterId()
	// A change never moves to another dataset, so this check still holds at the commit.
	_, err := readLinearizable(ctx, s.server, func(now time.Duration) (*pb.Change, error) { return s.getChange(ctx, clusterID, id, now) })
	if _, err := s.commitCheckedCall(ctx, request, &pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: id}}}, err); err != nil {
		return nil, err
	}
	return readLocal(s.server, func(time.Duration) (*pb.CancelChangeResponse, error) {
		change, err := s.machine.State().GetChange(id)
		if err == nil {
			change.ClusterId = s.machine.State().ClusterID()
		}
		return &pb.CancelChangeResponse{Change: change}, err
	})
}
