package apiserver

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/submission"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxChangeWait = time.Minute
	// minRecheckInterval bounds the share of the core's mutex that one waiting call takes.
	minRecheckInterval = 5 * time.Millisecond
)

func (s *apiService) GetSnapshot(ctx context.Context, request *pb.GetSnapshotRequest) (*pb.GetSnapshotResponse, error) {
	return driver.ReadProven(ctx, s.driver, func(view driver.View) (*pb.GetSnapshotResponse, error) {
		current := view.State
		return &pb.GetSnapshotResponse{Snapshot: current.Number(), ClusterId: current.ClusterID()}, current.Catalog().CheckClusterID(request.GetClusterId())
	})
}

func (s *apiService) SubmitChange(ctx context.Context, request *pb.SubmitChangeRequest) (*pb.SubmitChangeResponse, error) {
	if request.GetChange() == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, "the request has no change")
	}
	answers, err := s.submitChanges(ctx, request, []*pb.ChangeRequest{request.GetChange()})
	if err != nil {
		return nil, err
	}
	return &pb.SubmitChangeResponse{Change: answers[0].Change}, answers[0].Err
}

func (s *apiService) SubmitChanges(ctx context.Context, request *pb.SubmitChangesRequest) (*pb.SubmitChangesResponse, error) {
	answers, err := s.submitChanges(ctx, request, request.GetChanges())
	if err != nil {
		return nil, err
	}
	results := make([]*pb.SubmitResult, len(answers))
	for index, answer := range answers {
		if answer.Err == nil {
			results[index] = &pb.SubmitResult{Change: answer.Change}
			continue
		}
		refusal := apierror.Convert(answer.Err)
		if refusal.Code() == connect.CodeUnavailable {
			// A result's error is final, whereas the client retries this one.
			return nil, refusal
		}
		results[index] = &pb.SubmitResult{Error: refusal.Message(), Conflict: catalog.GetConflict(answer.Err)}
	}
	return &pb.SubmitChangesResponse{Results: results}, nil
}

func (s *apiService) submitChanges(ctx context.Context, message submission.Request, requests []*pb.ChangeRequest) (answers []submission.Answer, err error) {
	if single, _ := message.(*pb.SubmitChangeRequest); len(single.GetContent()) > 0 {
		answers, err = s.submitInlineObject(ctx, single)
	} else {
		answers, err = s.submitter.SubmitChanges(ctx, message, requests)
	}
	var number uint64
	for index, answer := range answers {
		number = max(number, answer.Change.GetSnapshot())
		// Only a repetition has a visible addition. Concurrent attempts share its message.
		if answer.Change.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && answer.Change.GetAddedCount() > 0 {
			answers[index].Change = proto.CloneOf(answer.Change)
			view := s.driver.Lock()
			answers[index].Change.NeedsBase = view.Catalog().NeedsBase(answer.Change)
			view.Unlock()
		}
	}
	if err != nil {
		return answers, err
	}
	return answers, s.driver.WaitForSnapshot(ctx, number)
}

// checkChange makes the checks that depend on the caller or on this scheduler's
// configuration, which the state machine therefore cannot make.
func (s *apiService) checkChange(ctx context.Context, request *pb.ChangeRequest) error {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return err
	}
	if err := s.authorizeAdditions(apicall.GetCaller(ctx), request.GetAdd()); err != nil {
		return err
	}
	return s.checkForeignUploads(ctx, request)
}

func (s *apiService) authorizeAdditions(caller pki.Identity, chunks []*pb.ChunkSpec) error {
	for _, chunk := range chunks {
		err := s.authorizeURL(caller, chunk.GetUrl())
		if err == nil && chunk.GetPatch() != nil {
			err = s.authorizeURL(caller, chunk.GetPatch().GetUrl())
		}
		if err != nil {
			return connect.Errorf(connect.CodeOf(err), "chunk %d:%d: %s", chunk.GetStart(), chunk.GetEnd(), apierror.Convert(err).Message())
		}
	}
	return nil
}

// getChange's refusal does not name another publisher's dataset.
func getChange(ctx context.Context, view driver.View, clusterID string, id uint64) (*pb.Change, error) {
	if err := view.Catalog().CheckClusterID(clusterID); err != nil {
		return nil, err
	}
	change, err := view.Core.GetChange(id, view.Now)
	if caller := apicall.GetCaller(ctx); err == nil && !caller.CanPublish(change.GetDataset()) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s has no access to the dataset of change %d", caller, id)
	} else if err == nil {
		change.NeedsBase, change.Timeline = view.Catalog().NeedsBase(change), view.Core.ListChangePhases(id)
	}
	return change, err
}

func (s *apiService) GetChange(ctx context.Context, request *pb.GetChangeRequest) (*pb.GetChangeResponse, error) {
	change, err := s.watchChange(ctx, request, min(time.Duration(request.GetWaitMilliseconds())*time.Millisecond, maxChangeWait), isUnserved)
	if err == nil && change.GetState() == pb.ChangeState_CHANGE_STATE_FAILED {
		// A recovery could otherwise publish it. A cancellation's own caller learns whether that is durable.
		err = s.driver.WaitForArchive(ctx)
	}
	return &pb.GetChangeResponse{Change: change}, err
}

// watchChange returns the status of a change once isAwaited is false for it, or after timeout.
func (s *apiService) watchChange(ctx context.Context, request *pb.GetChangeRequest, timeout time.Duration, isAwaited func(*pb.Change) bool) (*pb.Change, error) {
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var progress <-chan struct{}
	read := func(view driver.View) (*pb.Change, error) {
		// A rolled-back archive may lack the change's outcome, or the caller's revocation. Client.Wait retries this error.
		if err := view.Core.CheckArchiveIsCurrent(); err != nil {
			return nil, err
		}
		progress = view.WatchProgress()
		return getChange(ctx, view, request.GetClusterId(), request.GetId())
	}
	// Later reads need no barrier: each is at least as new as the first.
	change, err := driver.ReadLinearizable(ctx, s.driver, read)
	if catalog.HasErrorCode(err, catalog.NotFound) {
		// A leader that has lost commits lacks acknowledged changes too.
		change, err = driver.ReadProven(ctx, s.driver, read)
	}
	for err == nil && isAwaited(change) && waitCtx.Err() == nil {
		ctxtime.Sleep(waitCtx, minRecheckInterval)
		select {
		case <-progress:
		case <-waitCtx.Done():
		}
		change, err = driver.ReadAsLeader(s.driver, read)
	}
	return change, cmp.Or(err, s.driver.WaitForSnapshot(ctx, change.GetSnapshot()))
}

func isUnserved(change *pb.Change) bool {
	return change.GetState() == pb.ChangeState_CHANGE_STATE_PENDING || change.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE && !change.GetServed()
}

func (s *apiService) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	if dataset := request.GetDataset(); dataset != "" {
		if err := authorizeDataset(ctx, dataset); err != nil {
			return nil, err
		}
	}
	if request.GetOldestPending() {
		// Like the status, this must also describe a leader without a proof.
		return driver.ReadLinearizable(ctx, s.driver, func(view driver.View) (*pb.ListChangesResponse, error) {
			return listOldestChanges(view, request, apicall.GetCaller(ctx).CanPublish)
		})
	}
	return driver.ReadProven(ctx, s.driver, func(view driver.View) (*pb.ListChangesResponse, error) {
		return view.Core.ListChanges(request, apicall.GetCaller(ctx).CanPublish, view.Now)
	})
}

func listOldestChanges(view driver.View, request *pb.ListChangesRequest, isAllowed func(dataset string) bool) (*pb.ListChangesResponse, error) {
	const maxLimit = 100
	if dataset := request.GetDataset(); dataset != "" {
		if _, err := view.Catalog().RequireDataset(dataset); err != nil {
			return nil, err
		}
	}
	response := &pb.ListChangesResponse{}
	for change := range view.State.PendingChanges() {
		if dataset := change.Dataset().Name(); !isAllowed(dataset) || cmp.Or(request.GetDataset(), dataset) != dataset {
			continue
		}
		status, err := view.Core.GetChange(change.ID(), view.Now)
		if err != nil {
			return nil, err
		}
		if response.Changes = append(response.Changes, status); len(response.Changes) == int(min(cmp.Or(request.GetLimit(), maxLimit), maxLimit)) {
			break
		}
	}
	return response, nil
}

func (s *apiService) CancelChange(ctx context.Context, request *pb.CancelChangeRequest) (*pb.CancelChangeResponse, error) {
	outcome, err := s.commitResolvedCall(ctx, request, func(view driver.View) (*pb.CatalogEffect, error) {
		// A change never moves to another dataset, so the authorization still holds at the commit.
		_, err := getChange(ctx, view, request.GetClusterId(), request.GetId())
		return catalog.NewCancelEffect(request.GetId(), apicall.GetCaller(ctx).Name), cmp.Or(err, view.Catalog().CheckNotMerged(request.GetId()))
	})
	return &pb.CancelChangeResponse{Change: outcome.Change}, err
}
