package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// waitPollInterval is the longest time between two progress reports of Wait.
const waitPollInterval = 500 * time.Millisecond

// ChangeOptions are the optional parts of a change.
type ChangeOptions struct {
	// IdempotencyKey makes a repeated submission return the first change. If it is
	// empty, a random key covers the retries of this one call.
	IdempotencyKey string
	// ExpectedVersions, if not empty, must be exactly the versions that the change
	// removes. The single value 0 requires that it removes none.
	ExpectedVersions []uint64
	// Replace removes every chunk inside these ranges.
	Replace  []*pb.KeyRange
	Priority pb.ChangePriority
	// Force permits a change that repeats earlier contents and so undoes a later
	// change. Without it, or the current ExpectedVersions, such a change is refused.
	Force bool
	// AllowEmpty permits an added chunk without bytes or rows.
	AllowEmpty bool
	// AllowShrink lets a change replace keys with under half their former bytes,
	// and Import remove keys that none of its chunks covers.
	AllowShrink bool
	// StartedAt is when the job began to produce its input. A change of the range since then
	// is a later change. Zero selects the start of the call.
	StartedAt time.Time
	// DryRun validates and describes the change without committing it.
	DryRun bool

	// hasRecordedBeginning is set by Put, unless the schedulers are below command version 3.
	hasRecordedBeginning bool
	// validatesBeginning adds the marker's beginning to a dry run, whose refusal does not record it.
	validatesBeginning bool
	// sample is set by BeginChange.
	sample *historySample
	// These are the fields of pb.ChangeRequest.
	skipOutdated, newObjects, detectedFormats bool
}

func (o ChangeOptions) sendsBeginning() bool { return !o.DryRun || o.validatesBeginning }

func (o ChangeOptions) buildRequest(dataset string, additions []*pb.ChunkSpec) *pb.ChangeRequest {
	if o.IdempotencyKey == "" {
		o.IdempotencyKey = rand.Text()
	}
	return &pb.ChangeRequest{
		Dataset:          dataset,
		Add:              additions,
		Replace:          o.Replace,
		IdempotencyKey:   o.IdempotencyKey,
		ExpectedVersions: o.ExpectedVersions,
		Priority:         o.Priority,
		Force:            o.Force,
		AllowEmpty:       o.AllowEmpty,
		SkipOutdated:     o.skipOutdated,
		NewObjects:       o.newObjects,
		DetectedFormats:  o.detectedFormats,
	}
}

// Submit commits one atomic change that adds objects already in the origin. An
// addition replaces the chunk that has exactly its range.
func (c *Client) Submit(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions) (change *pb.Change, err error) {
	options = c.BeginChange(ctx, dataset, options)
	marker := c.openSubmissionMarker(dataset, hashChunks(additions, options.Replace), options, additions...)
	options.validatesBeginning = options.DryRun && marker.isRerun
	if err = c.orderSubmission(ctx, c.newSubmissionCheck(ctx, dataset, additions, options, marker), marker.earlierMarkers); err == nil {
		change, err = c.submitChange(ctx, dataset, additions, options, marker)
	}
	marker.recordOutcome(ctx, err)
	return change, err
}

func (c *Client) submitChange(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions, marker *startMarker) (*pb.Change, error) {
	request := &pb.SubmitChangeRequest{Change: options.buildRequest(dataset, additions), DryRun: options.DryRun, AllowShrink: options.AllowShrink}
	if options.sendsBeginning() && !options.hasRecordedBeginning {
		var err error
		if request.Beginning, err = c.fetchBeginning(ctx, marker.startedAt); err != nil {
			return nil, err
		}
	}
	// With the same key, the check's dry run finds an attempt that was committed.
	options.IdempotencyKey = request.Change.IdempotencyKey
	checkOrder := func() error {
		return c.refuseUnorderedCommand(ctx, c.newSubmissionCheck(ctx, dataset, additions, options, marker))
	}
	response, err := callSchedulerWithCheck(ctx, c, 1, checkOrder, func(service schedulerService, ctx context.Context, request *pb.SubmitChangeRequest) (*pb.SubmitChangeResponse, error) {
		if !options.hasRecordedBeginning {
			request.ImportHash, request.ElapsedMicroseconds = hashChunks(additions, options.Replace), getElapsedMicroseconds(marker.startedAt)
		}
		return service.SubmitChange(ctx, request)
	}, request)
	return response.GetChange(), err
}

// Delete commits a change that removes every chunk inside keys. Repeating it changes
// nothing, and is refused if a chunk has been submitted there since.
func (c *Client) Delete(ctx context.Context, dataset string, keys *pb.KeyRange, options ChangeOptions) (*pb.Change, error) {
	options.Replace = append([]*pb.KeyRange{keys}, options.Replace...)
	return c.Submit(ctx, dataset, nil, options)
}

// GetChange returns the current status of a change.
func (c *Client) GetChange(ctx context.Context, id uint64) (*pb.Change, error) {
	response, err := callScheduler(ctx, c, schedulerService.GetChange, &pb.GetChangeRequest{Id: id})
	return response.GetChange(), err
}

// CancelChange cancels a pending change, which fails those that depend on it and do not wholly replace it.
func (c *Client) CancelChange(ctx context.Context, id uint64) (*pb.Change, error) {
	if c.config.ClusterID != "" {
		// An earlier release ignores the cluster ID, which only its answer shows.
		if _, err := c.GetChange(ctx, id); err != nil {
			return nil, err
		}
	}
	response, err := callScheduler(ctx, c, schedulerService.CancelChange, &pb.CancelChangeRequest{Id: id})
	return response.GetChange(), err
}

// ListChanges yields changes, newest first. An empty dataset selects every
// dataset. An error ends the sequence.
func (c *Client) ListChanges(ctx context.Context, dataset string, pendingOnly bool) iter.Seq2[*pb.Change, error] {
	return c.listChanges(ctx, func() *pb.ListChangesRequest {
		return &pb.ListChangesRequest{Dataset: dataset, PendingOnly: pendingOnly}
	})
}

// ChangeError reports a change that ended without becoming visible, or that was not yet
// served when the context of Wait ended.
type ChangeError struct {
	// Change is the last status received.
	Change *pb.Change
	// Cause is the context's error, or nil if the change has ended.
	Cause error
}

func (e *ChangeError) Error() string {
	switch {
	case e.Change.State == pb.ChangeState_CHANGE_STATE_FAILED:
		return fmt.Sprintf("change %d failed: %s", e.Change.Id, e.Change.Error)
	case e.Change.State == pb.ChangeState_CHANGE_STATE_CANCELLED:
		return fmt.Sprintf("change %d was cancelled", e.Change.Id)
	case e.Change.State == pb.ChangeState_CHANGE_STATE_SUPERSEDED:
		return fmt.Sprintf("change %d never became visible: change %d superseded it", e.Change.Id, e.Change.SupersededBy)
	case errors.Is(e.Cause, context.DeadlineExceeded):
		return fmt.Sprintf("timed out waiting for change %d, which stays submitted: %s", e.Change.Id, DescribeProgress(e.Change))
	}
	return fmt.Sprintf("stopped waiting for change %d, which stays submitted: %s", e.Change.Id, DescribeProgress(e.Change))
}

func (e *ChangeError) Unwrap() error { return e.Cause }

// CheckOutcome returns a *ChangeError if change has ended without becoming visible, which
// the answer to a repeated idempotency key can have.
func CheckOutcome(change *pb.Change) error {
	switch change.GetState() {
	case pb.ChangeState_CHANGE_STATE_FAILED, pb.ChangeState_CHANGE_STATE_CANCELLED, pb.ChangeState_CHANGE_STATE_SUPERSEDED:
		return &ChangeError{Change: change}
	}
	return nil
}

// DescribeProgress says what a change that is not yet served is waiting for.
func DescribeProgress(change *pb.Change) string {
	switch change.State {
	case pb.ChangeState_CHANGE_STATE_UNSPECIFIED:
		return "no scheduler has reported its status"
	case pb.ChangeState_CHANGE_STATE_VISIBLE:
		return fmt.Sprintf("visible in snapshot %d, which not every gateway serves yet", change.Snapshot)
	}
	text := fmt.Sprintf("%d of %d chunks placed", change.ReadyCount, change.AddedCount)
	if change.WaitingReason != "" {
		text += "; " + change.WaitingReason
	}
	return text
}

// Wait returns once every gateway that is in contact and not lagging serves the
// change; later queries of this client then include it. It outlasts scheduler outages,
// so only ctx limits it. onProgress, if not nil, receives each status before the last.
func (c *Client) Wait(ctx context.Context, id uint64, onProgress func(*pb.Change)) (*pb.Change, error) {
	change := &pb.Change{Id: id}
	for {
		// The first answer is immediate, so that a short timeout can name the reason.
		request := &pb.GetChangeRequest{Id: change.Id}
		if change.State != pb.ChangeState_CHANGE_STATE_UNSPECIFIED {
			request.WaitMilliseconds = uint32(min(waitPollInterval, c.config.AttemptTimeout/2).Milliseconds())
		}
		response, err := callScheduler(ctx, c, schedulerService.GetChange, request)
		switch {
		case err != nil && ctx.Err() != nil:
			return nil, &ChangeError{Change: change, Cause: ctx.Err()}
		case errors.Is(err, ErrUnavailable):
			continue
		case err != nil:
			return nil, err
		}
		change = response.Change
		switch {
		case change.Served:
			c.observeSnapshot(change.Snapshot)
			return change, nil
		case CheckOutcome(change) != nil:
			return nil, &ChangeError{Change: change}
		case onProgress != nil:
			onProgress(change)
		}
	}
}
