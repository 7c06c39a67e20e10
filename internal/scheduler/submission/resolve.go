package submission

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file resolves change requests to effects, and commits those in batches. The state
// refuses an effect whose resolution has gone stale, and its request is then resolved again.

const (
	// maxRefusalTextBytes bounds the texts that one batch stores.
	maxRefusalTextBytes = 1 << 20
)

// submission is one change request, and its answer: change or err.
type submission struct {
	request *pb.ChangeRequest
	// call has no receipt key if the request has neither a call ID nor an idempotency key.
	call *pb.Call
	// checkErr is the refusal of checkRequest.
	checkErr error
	// hasObject means that the object has arrived with the request. registration follows its storage, and precedes the request's effect.
	hasObject    bool
	registration *pb.CatalogEffect

	change *pb.Change
	err    error
}

// submissionCall is a call of SubmitChange or SubmitChanges.
type submissionCall struct {
	*Submitter
	caller    pki.Identity
	clusterID string
	hasCallID bool
	isDryRun  bool
	// usesAnyLeader means that this scheduler need not be the leader; see large.go.
	usesAnyLeader bool
	submissions   []*submission
}

// computeReceiptKey includes the contents, so that a refusal does not apply to a corrected request.
func computeReceiptKey(caller, callID string, index int, request *pb.ChangeRequest) []byte {
	if callID != "" {
		return apicall.HashMessage(fmt.Appendf(nil, "%q %q %d ", caller, callID, index), request)
	} else if request.GetIdempotencyKey() != "" {
		return apicall.HashMessage(fmt.Appendf(nil, "%q:", caller), request)
	}
	return nil
}

func hasAllKeys(submissions []*submission) bool {
	return !slices.ContainsFunc(submissions, func(s *submission) bool { return len(s.call.GetReceiptKey()) == 0 })
}

// answerRequests returns once every submission has an answer that the archive would reproduce.
func (c *submissionCall) answerRequests(ctx context.Context) error {
	if c.isQueued() {
		return c.answerInWriterOrder(ctx)
	}
	if c.isDryRun || c.usesAnyLeader {
		if err := c.synchronizeState(ctx); err != nil {
			return err
		}
	}
	unanswered, limit, staleCount := slices.Clone(c.submissions), maxBatchRequests, 0
	for len(unanswered) > 0 {
		count, stale, err := c.processBatch(ctx, unanswered[:min(limit, len(unanswered))])
		answeredCount := count - len(stale)
		if staleCount++; answeredCount > 0 {
			staleCount = 0
		} else if staleCount == driver.MaxStaleCommits {
			err = cmp.Or(err, driver.ErrContention)
		}
		if committedCount := len(c.submissions) - len(unanswered); err != nil && committedCount > 0 && !c.isDryRun {
			return connect.Errorf(connect.CodeUnavailable, "the call was interrupted after %d changes: %s", committedCount, apierror.Convert(err).Message())
		} else if err != nil {
			return err
		}
		unanswered = unanswered[answeredCount:]
		copy(unanswered, stale)
		// Requests that invalidate each other would otherwise take quadratic space in the log.
		limit = min(2*answeredCount+1, maxBatchRequests)
	}
	// The answer to a dry run has an ID if it repeats a committed change.
	if c.isDryRun && !slices.ContainsFunc(c.submissions, func(s *submission) bool { return s.change.GetId() != 0 }) {
		return nil
	}
	if c.usesAnyLeader {
		// The leader learns of a write to the archive before the other schedulers.
		_, err := c.committer.CommitOnAnyLeader(ctx, &pb.Command{}, true)
		return err
	}
	return c.driver.WaitForArchive(ctx)
}

// processBatch answers the first count submissions, except for those in stale.
func (c *submissionCall) processBatch(ctx context.Context, batch []*submission) (count int, stale []*submission, err error) {
	batch, endBatch, err := c.beginBatch(ctx, c.caller.Name, batch)
	if err != nil {
		return 0, nil, err
	}
	defer endBatch()
	proposed, effects, err := c.resolveBatch(batch)
	if err != nil || c.isDryRun {
		return len(batch), nil, err
	}
	if len(effects) == 0 {
		// No commit has shown that the state was current.
		return len(batch), nil, c.synchronizeState(ctx)
	}
	// One entry is proposed at a time, so that cycles commit in between.
	for _, command := range placement.BuildEffectCommands(effects, process.NewRandomID()) {
		outcomes, err := c.commitEntry(ctx, command)
		if err != nil {
			return 0, nil, err
		}
		for index, outcome := range outcomes {
			if proposed[index] == nil {
				continue
			}
			// A repeated last fragment is unavailable. The next resolution finds its receipt.
			if catalog.HasErrorCode(outcome.Err, catalog.Stale) || command.GetStageEffect() != nil && catalog.HasErrorCode(outcome.Err, catalog.Unavailable) {
				stale = append(stale, proposed[index])
			}
			if outcome.Change != nil {
				// Only the resolution has this count.
				outcome.Change.KeptUrlCount = proposed[index].change.GetKeptUrlCount()
			}
			proposed[index].change, proposed[index].err = outcome.Change, outcome.Err
		}
		proposed = proposed[len(outcomes):]
	}
	if len(stale) > 0 && c.usesAnyLeader {
		err = c.synchronizeState(ctx)
	}
	return len(batch), stale, err
}

// resolveBatch answers each submission as a dry run does. Those in proposed need their effects committed, and it has nil for a registration.
func (c *submissionCall) resolveBatch(batch []*submission) (proposed []*submission, effects []*pb.CatalogEffect, err error) {
	parsed := make([]catalog.ParsedChange, len(batch))
	for index, s := range batch {
		parsed[index] = catalog.ParseChange(s.request)
	}
	resolutions, err := c.resolveParsedBatch(batch, parsed)
	if err != nil || c.isDryRun {
		return nil, nil, err
	}
	textBytes := 0
	for index, s := range batch {
		if s.registration != nil {
			proposed, effects = append(proposed, nil), append(effects, s.registration)
		}
		effect := resolutions[index].Effect
		if effect == nil {
			continue
		}
		resolutions[index].EncodeAdditions()
		if refusal := effect.GetRecordOutcome(); refusal != nil {
			if textBytes += len(refusal.Message); textBytes > maxRefusalTextBytes {
				refusal.Message = ""
			}
		}
		effect.Call = s.call
		proposed, effects = append(proposed, s), append(effects, effect)
	}
	return proposed, effects, nil
}

// resolveParsedBatch is the part of resolveBatch that holds the driver's mutex.
func (c *submissionCall) resolveParsedBatch(batch []*submission, parsed []catalog.ParsedChange) ([]catalog.Resolution, error) {
	resolutions := make([]catalog.Resolution, len(batch))
	view := c.driver.Lock()
	defer view.Unlock()
	if view.Leadership == nil && !c.usesAnyLeader {
		return nil, consensus.ErrNotLeader
	}
	if err := view.Catalog().CheckClusterID(c.clusterID); err != nil {
		return nil, err
	}
	for index, s := range batch {
		resolutions[index] = c.resolveSubmission(view, s, parsed[index])
	}
	return resolutions, nil
}

// resolveSubmission returns no effect if the answer needs no commit.
func (c *submissionCall) resolveSubmission(view driver.View, s *submission, parsed catalog.ParsedChange) (resolution catalog.Resolution) {
	current := view.Catalog()
	if first, isRepeated := current.FindOutcome(s.call); isRepeated && c.hasCallID {
		s.change, s.err = first.Change, first.Err
		return resolution
	} else if isRepeated && first.Err != nil {
		s.change, s.err = nil, catalog.ExtendRefusal(first.Err, " (the first outcome of this request; to have it evaluated again, set a new call_id or idempotency key)")
		return resolution
	}
	switch {
	case s.checkErr == nil:
		resolution, s.err = current.ResolveParsedChange(parsed, c.caller.Name, view.State.Number())
	case !s.hasObject && c.caller.CanPublish(s.request.GetDataset()):
		// An earlier attempt may have passed the check.
		if resolution.Change, s.err = current.FindRepetition(s.request); resolution.Change == nil {
			s.err = cmp.Or(s.err, s.checkErr)
		}
	default:
		s.err = s.checkErr
	}
	s.change = resolution.Change
	if s.err != nil {
		return catalog.Resolution{Effect: apicall.BuildRefusalEffect(s.call, s.err)}
	}
	return resolution
}
