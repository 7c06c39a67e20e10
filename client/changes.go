package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// waitPollInterval is the longest time between two progress reports of Wait.
const waitPollInterval = 500 * time.Millisecond

// ChangeOptions are the optional parts of a change.
//
// A change is refused with ErrConflict if it would alter a key that was decided after its base, or that
// has another pending change. Without BasedOn, After, ExpectedVersions or Force, it can therefore only
// write keys that were never written. Content that is already visible is a success.
type ChangeOptions struct {
	// BasedOn is the base: the snapshot from which the job read its input. See GetSnapshot.
	// Change.Snapshot is no base, because it includes changes that the job has not read.
	BasedOn uint64
	// After holds the IDs of up to 100 changes whose results the job knows, such as its own earlier ones. It
	// permits the keys that one of them decided last. Only Revert accepts the ID of a revert.
	After []uint64
	// ExpectedVersions, if not empty, must be exactly the visible versions that the change removes. The single
	// value 0 requires that it removes none. Without BasedOn, the base is the snapshot that published them.
	ExpectedVersions []uint64
	// Force reads the current snapshot when the call starts, and uses it as the base, unless BasedOn
	// is set. It also permits the URL of another cluster's upload.
	Force bool
	// Supersede is a pending change that the same commit cancels.
	Supersede uint64
	// IdempotencyKey makes a repeated submission return the first change.
	IdempotencyKey string
	// Replace removes every chunk inside these ranges.
	Replace  []*pb.KeyRange
	Priority pb.ChangePriority
	// AllowEmpty permits an added chunk without bytes or rows.
	AllowEmpty bool
	// AllowShrink lets a change replace keys with under half their former bytes or Parquet rows,
	// and Import remove keys that none of its chunks covers.
	AllowShrink bool
	// AllowSchemaChange permits a Parquet or ZIP chunk that lacks a column of one that it replaces, or has
	// the schema of none that it replaces or adjoins.
	AllowSchemaChange bool
	// DryRun validates and describes the change without committing it.
	DryRun bool
	// Writer makes the change a call of that writer, whose changes are accepted and published in the order of
	// Sequence, which counts from 1. It may alter the writer's own chunks without a base. HeadWriter overlaps such calls.
	Writer   string
	Sequence uint64
	// Reorganize also removes every chunk from the first addition's start upward. It needs Writer.
	Reorganize bool
	// FinalizedKey, if not nil, raises the dataset's finalized key when the change becomes visible.
	FinalizedKey *int64

	// These are the fields of pb.ChangeRequest and pb.WriterCall.
	fingerprint, previousFingerprint           uint64
	compaction                                 bool
	skipConflicts, newObjects, detectedFormats bool
	damagedVersion                             uint64
}

func (o ChangeOptions) buildRequest(dataset string, additions []*pb.ChunkSpec) *pb.ChangeRequest {
	var call *pb.WriterCall
	if o.Writer != "" || o.Sequence != 0 || o.Reorganize {
		call = &pb.WriterCall{
			Name: o.Writer, Sequence: o.Sequence, Reorganize: o.Reorganize,
			Fingerprint: o.fingerprint, PreviousFingerprint: o.previousFingerprint,
		}
	}
	return &pb.ChangeRequest{
		Writer:            call,
		FinalizedKey:      o.FinalizedKey,
		Compaction:        o.compaction,
		BasedOn:           new(o.BasedOn),
		AfterChanges:      o.After,
		DamagedVersion:    o.damagedVersion,
		Dataset:           dataset,
		Add:               additions,
		Replace:           o.Replace,
		IdempotencyKey:    o.IdempotencyKey,
		ExpectedVersions:  o.ExpectedVersions,
		Priority:          o.Priority,
		Force:             o.Force,
		AllowEmpty:        o.AllowEmpty,
		SkipConflicts:     o.skipConflicts,
		Supersede:         o.Supersede,
		AllowShrink:       o.AllowShrink,
		AllowSchemaChange: o.AllowSchemaChange,
		NewObjects:        o.newObjects,
		DetectedFormats:   o.detectedFormats,
	}
}

// Submit commits one atomic change that adds objects already in the origin. An
// addition replaces the chunk that has exactly its range.
func (c *Client) Submit(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions) (*pb.Change, error) {
	if err := c.prepareBase(ctx, &options); err != nil {
		return nil, err
	}
	if !options.DryRun {
		// The leader omits unvalidated roots itself, which saves the call that reads the dataset.
		request := &pb.SubmitChangeRequest{Change: options.buildRequest(dataset, additions)}
		response, err := callScheduler(ctx, c, schedulerService.SubmitChange, request)
		return response.GetChange(), err
	}
	additions, err := c.omitUnvalidatedRoots(ctx, dataset, additions)
	if err != nil {
		return nil, err
	}
	change, err := c.submitChange(ctx, dataset, additions, options)
	if err == nil && len(additions) > 0 {
		if err := c.checkImportedChunks(ctx, dataset, additions, []*pb.Change{change}, options); err != nil {
			return nil, err
		}
	}
	return change, err
}

// submitChange takes no root of unvalidated rows.
func (c *Client) submitChange(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions) (*pb.Change, error) {
	request := &pb.SubmitChangeRequest{Change: options.buildRequest(dataset, additions), DryRun: options.DryRun, ValidatedRoots: true}
	response, err := callScheduler(ctx, c, schedulerService.SubmitChange, request)
	return response.GetChange(), err
}

// GetSnapshot returns the current snapshot number, for ChangeOptions.BasedOn. Call it before reading
// the job's input. Later queries of this client read that snapshot or a newer one.
func (c *Client) GetSnapshot(ctx context.Context) (uint64, error) {
	number, err := c.fetchSnapshot(ctx)
	c.observeSnapshot(number)
	return number, err
}

func (c *Client) fetchSnapshot(ctx context.Context) (uint64, error) {
	response, err := callScheduler(ctx, c, schedulerService.GetSnapshot, &pb.GetSnapshotRequest{})
	return response.GetSnapshot(), err
}

// prepareBase fixes the base of a forced change before the first attempt, so that a delayed one cannot
// undo a later change.
func (c *Client) prepareBase(ctx context.Context, options *ChangeOptions) (err error) {
	if options.Force && options.BasedOn == 0 {
		options.BasedOn, err = c.fetchSnapshot(ctx)
	}
	return err
}

// Delete commits a change that removes every chunk inside keys. It needs a base, unless the keys are empty.
func (c *Client) Delete(ctx context.Context, dataset string, keys *pb.KeyRange, options ChangeOptions) (*pb.Change, error) {
	options.Replace = append([]*pb.KeyRange{keys}, options.Replace...)
	return c.Submit(ctx, dataset, nil, options)
}

// GetChange returns the current status of a change.
func (c *Client) GetChange(ctx context.Context, id uint64) (*pb.Change, error) {
	response, err := callScheduler(ctx, c, schedulerService.GetChange, &pb.GetChangeRequest{Id: id})
	return response.GetChange(), err
}

// CancelChange cancels a pending change. That decides its keys, so a later change of them needs the base of a new read.
func (c *Client) CancelChange(ctx context.Context, id uint64) (*pb.Change, error) {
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
	case e.Change.SupersededBy != 0:
		return fmt.Sprintf("change %d never became visible: change %d superseded it", e.Change.Id, e.Change.SupersededBy)
	case e.Change.State == pb.ChangeState_CHANGE_STATE_CANCELLED:
		return fmt.Sprintf("change %d was cancelled", e.Change.Id)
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
// change and its SharedChanges; later queries of this client then include it. It outlasts scheduler outages,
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
			for _, sharedID := range change.SharedChanges {
				shared, err := c.Wait(ctx, sharedID, onProgress)
				if err != nil {
					return nil, err
				}
				change.Snapshot = max(change.Snapshot, shared.Snapshot)
			}
			c.observeSnapshot(change.Snapshot)
			return change, nil
		case CheckOutcome(change) != nil:
			return nil, &ChangeError{Change: change}
		case onProgress != nil:
			onProgress(change)
		}
	}
}
