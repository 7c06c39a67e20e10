// Package submission answers the change requests of one call. It resolves them to effects, commits those
// in batches that bound the hold of the driver's mutex, and gives a retry the first attempt's answer.
package submission

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/leadercommit"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxBatchChanges bounds the results of one call, which take more memory than its requests.
	maxBatchChanges = 250_000
	// memoryPerChange covers a submission, its receipt key, its status or error, and its result.
	memoryPerChange = 2 << 10
)

// CheckFunc refuses a request for a reason that the state machine cannot know.
type CheckFunc func(ctx context.Context, request *pb.ChangeRequest) error

// Submitter is safe for concurrent use.
type Submitter struct {
	process      *process.Process
	driver       *driver.Driver
	committer    *leadercommit.Committer
	checkRequest CheckFunc
	group        submissionGroup
	authorLocks  authorLocks
	writerQueues writerQueues
}

// NewSubmitter returns a submitter that calls checkRequest before it resolves a request.
func NewSubmitter(process *process.Process, driver *driver.Driver, committer *leadercommit.Committer, checkRequest CheckFunc) *Submitter {
	return &Submitter{process: process, driver: driver, committer: committer, checkRequest: checkRequest}
}

// Answer is the outcome of one change request: Change or Err. Concurrent attempts share Change.
type Answer struct {
	Change *pb.Change
	Err    error
}

// Request is a SubmitChangeRequest or a SubmitChangesRequest.
type Request interface {
	apicall.ChangeRequest
	GetDryRun() bool
	GetAllowShrink() bool
	GetValidatedRoots() bool
}

// SubmitChanges answers each request, in order.
func (s *Submitter) SubmitChanges(ctx context.Context, message Request, requests []*pb.ChangeRequest) ([]Answer, error) {
	return s.submitChanges(ctx, message, requests, func(ctx context.Context, checked *submission) error {
		if !message.GetValidatedRoots() {
			s.omitUnvalidatedRoots(checked.request)
		}
		return s.checkRequest(ctx, checked.request)
	})
}

// prepareFunc may complete a submission that has its receipt key, or refuse it.
type prepareFunc func(ctx context.Context, checked *submission) error

func (s *Submitter) submitChanges(ctx context.Context, message Request, requests []*pb.ChangeRequest, prepare prepareFunc) ([]Answer, error) {
	if len(requests) > maxBatchChanges {
		return nil, connect.Errorf(connect.CodeResourceExhausted, "the request has %d changes, above the limit of %d", len(requests), maxBatchChanges)
	}
	if err := cmp.Or(apicall.CheckID(message), placement.CheckKnownFields(&pb.SubmitChangesRequest{Changes: requests})); err != nil {
		return nil, err
	}
	if err := s.checkAdmission(apicall.GetCaller(ctx), requests); err != nil {
		return nil, err
	}
	if err := calllimit.ReserveWorkingMemory(ctx, memoryPerChange*len(requests)); err != nil {
		return nil, err
	}
	submissions, err := s.checkRequests(ctx, message, requests, prepare)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	call := &submissionCall{
		Submitter: s, caller: apicall.GetCaller(ctx), clusterID: message.GetClusterId(), hasCallID: message.GetCallId() != "",
		isDryRun: message.GetDryRun(), usesAnyLeader: IsLarge(message), submissions: submissions,
	}
	if !call.isDryRun {
		// A retry shares this attempt, so it must outlast its caller.
		ctx = context.WithoutCancel(ctx)
	}
	shared, err := s.group.commitOnce(submissions, func() error {
		err := call.answerRequests(ctx)
		clusterID := s.driver.GetClusterID()
		for _, answered := range submissions {
			if answered.change != nil {
				answered.change.ClusterId = clusterID
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	answers := make([]Answer, len(shared))
	for index, answered := range shared {
		answers[index] = Answer{answered.change, answered.err}
	}
	return answers, nil
}

// checkRequests fails only for a reason that applies to the whole call.
func (s *Submitter) checkRequests(ctx context.Context, message Request, requests []*pb.ChangeRequest, prepare prepareFunc) ([]*submission, error) {
	submissions, author := make([]*submission, len(requests)), apicall.GetCaller(ctx).Name
	_, clusterErr := driver.ReadLocal(s.driver, func(view driver.View) (any, error) { return nil, view.Core.CheckNotAwaitingRestore(view.Now) })
	for index, request := range requests {
		if err := catalog.CheckIdempotencyKeyLength(len(request.GetIdempotencyKey())); err != nil {
			return nil, err
		}
		// An earlier client sends no call ID, and force is its only way to state that a shrink is intended.
		if message.GetAllowShrink() || request.GetForce() && message.GetCallId() == "" {
			request.AllowShrink = true
		}
		checked := &submission{request: request, call: &pb.Call{Owner: author}}
		if !message.GetDryRun() {
			checked.call.ReceiptKey = computeReceiptKey(author, message.GetCallId(), index, request)
		}
		if err := cmp.Or(prepare(ctx, checked), clusterErr); err != nil {
			if checked.checkErr = convertCheckError(err); checked.checkErr == nil {
				return nil, err
			}
		}
		submissions[index] = checked
	}
	return submissions, nil
}

func (s *Submitter) omitUnvalidatedRoots(request *pb.ChangeRequest) {
	var definition *pb.Dataset
	view := s.driver.Lock()
	if dataset := view.Catalog().Dataset(request.GetDataset()); !dataset.IsZero() {
		definition = dataset.ToProto()
	}
	view.Unlock()
	for _, chunk := range request.GetAdd() {
		format.OmitUnvalidatedRoot(chunk, definition)
	}
}
