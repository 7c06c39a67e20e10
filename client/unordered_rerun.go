package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file orders a command with later changes below command version 3, where any leader
// may be of a release that ignores the command's beginning.

// maxSampleDelay limits the first call of a command. b376605 gives its changes no time, so those
// that the call finds count as earlier than the command.
const maxSampleDelay = 5 * time.Second

// historySample is the end of a dataset's history when a command began.
type historySample struct {
	dataset string
	// The other fields are valid once done is closed. page is nil if the call failed.
	done       chan struct{}
	page       *pb.ListChangesResponse
	receivedAt time.Time
}

// BeginChange returns options for a change of dataset whose input is yet to be produced. It sets StartedAt,
// unless that is set, and reads the ID of the newest change in the background, which a leader of an earlier release needs.
func (c *Client) BeginChange(ctx context.Context, dataset string, options ChangeOptions) ChangeOptions {
	if options.StartedAt.IsZero() {
		options.StartedAt = time.Now()
	}
	if options.isExemptFromOrder() || options.sample != nil && options.sample.dataset == dataset {
		return options
	}
	sample := &historySample{dataset: dataset, done: make(chan struct{})}
	go func() {
		defer close(sample.done)
		ctx, cancel := context.WithTimeout(ctx, maxSampleDelay)
		defer cancel()
		if page, err := callScheduler(ctx, c, schedulerService.ListChanges, &pb.ListChangesRequest{Dataset: dataset, Limit: 1}); err == nil {
			sample.page, sample.receivedAt = page, time.Now()
		}
	}()
	options.sample = sample
	return options
}

func (o ChangeOptions) isExemptFromOrder() bool {
	return o.DryRun || o.Force || o.hasRecordedBeginning || slices.ContainsFunc(o.ExpectedVersions, func(id uint64) bool { return id != 0 })
}

// showsEarlierChange reports whether change was in the history within the transit time of a call after startedAt.
func (s *historySample) showsEarlierChange(change *pb.Change, startedAt time.Time) bool {
	maxDelay := maxBeginningRoundTrip
	if change.SubmittedAtUnixMilliseconds == 0 {
		maxDelay = maxSampleDelay
	}
	if s.page == nil || max(s.receivedAt.Sub(startedAt), s.receivedAt.Round(0).Sub(startedAt)) > maxDelay {
		return false
	}
	return change.Id < s.page.NextBeforeId || len(s.page.Changes) > 0 && change.Id <= s.page.Changes[0].Id
}

// orderCheck describes a submission that is about to be sent.
type orderCheck struct {
	dataset   string
	options   ChangeOptions
	startedAt time.Time
	isRerun   bool
	additions []*pb.ChunkSpec
	// ownChanges are the earlier parts of the same import.
	ownChanges []*pb.Change
	// previewChanges makes a dry run. Its results are in key order.
	previewChanges func() ([]*pb.Change, error)
}

func newOrderCheck(dataset string, additions []*pb.ChunkSpec, options ChangeOptions, marker *startMarker, previewChanges func() ([]*pb.Change, error)) orderCheck {
	startedAt := marker.getStartTime()
	return orderCheck{dataset: dataset, options: options, startedAt: startedAt, isRerun: marker.isRerun, additions: additions, previewChanges: previewChanges}
}

// collectKeys returns, in key order, the keys of the new changes among previews for which getCount is positive.
func (o orderCheck) collectKeys(previews []*pb.Change, getCount func(*pb.Change) uint32) (keys []*pb.KeyRange) {
	for _, preview := range previews {
		// A preview has an ID if its idempotency key repeats an earlier change.
		if preview.GetId() != 0 || getCount(preview) == 0 {
			continue
		}
		if len(preview.Ranges) == 0 {
			return o.mergeRequestedKeys()
		}
		keys = append(keys, preview.Ranges...)
	}
	return keys
}

// mergeRequestedKeys returns disjoint ranges, in key order, that cover the additions and the replaced ranges.
func (o orderCheck) mergeRequestedKeys() (merged []*pb.KeyRange) {
	requested := slices.Clone(o.options.Replace)
	for _, chunk := range o.additions {
		requested = append(requested, &pb.KeyRange{Start: chunk.GetStart(), End: chunk.GetEnd()})
	}
	slices.SortFunc(requested, func(a, b *pb.KeyRange) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
	for _, keys := range requested {
		if last := len(merged) - 1; last >= 0 && keys.GetStart() <= merged[last].End {
			merged[last].End = max(merged[last].End, keys.GetEnd())
		} else {
			merged = append(merged, &pb.KeyRange{Start: keys.GetStart(), End: keys.GetEnd()})
		}
	}
	return merged
}

// unorderedError keeps the marker of a first run, because no scheduler has recorded its beginning.
type unorderedError struct{ *RefusalError }

func (e unorderedError) Unwrap() error { return e.RefusalError }

// refuseUnorderedCommand refuses a submission that may undo a change since its beginning. check.options are from BeginChange.
func (c *Client) refuseUnorderedCommand(ctx context.Context, check orderCheck) error {
	if check.options.isExemptFromOrder() {
		return nil
	}
	if <-check.options.sample.done; check.options.sample.page.GetRecordsBeginnings() {
		return nil
	}
	if laterChanges, err := c.listLaterChanges(ctx, check); err != nil || len(laterChanges) == 0 {
		return err
	}
	previews, err := check.previewChanges()
	if err != nil {
		return err
	}
	addedKeys, removedKeys := check.collectKeys(previews, (*pb.Change).GetAddedCount), check.collectKeys(previews, (*pb.Change).GetRemovedCount)
	// An earlier attempt may have committed a part of a batch, and the dry run may have been slow.
	check.ownChanges = slices.Concat(check.ownChanges, previews)
	laterChanges, err := c.listLaterChanges(ctx, check)
	for _, change := range laterChanges {
		if change.AddedCount > 0 && mayOverlap(change, removedKeys) || change.RemovedCount > 0 && mayOverlap(change, addedKeys) {
			return unorderedError{&RefusalError{Code: connect.CodeFailedPrecondition, Message: fmt.Sprintf(
				"the command may be outdated: until every scheduler is upgraded, it cannot be ordered with change %d. "+
					"Nothing was changed; check its range, and to apply it deliberately, set Force (--force)", change.Id)}}
		}
	}
	return err
}

// getChangedKeys returns all keys for a change of b376605, which lists none.
func getChangedKeys(change *pb.Change) []*pb.KeyRange {
	if len(change.Ranges) == 0 {
		return []*pb.KeyRange{{Start: DatasetStart, End: DatasetEnd}}
	}
	return change.Ranges
}

func mayOverlap(change *pb.Change, sortedKeys []*pb.KeyRange) bool {
	return slices.ContainsFunc(getChangedKeys(change), func(keys *pb.KeyRange) bool {
		return len(replacement.SelectOverlapping(sortedKeys, keys.Start, keys.End)) > 0
	})
}

// listLaterChanges returns the pending and visible changes of other commands that may follow check.startedAt.
// It returns none if the schedulers order the command themselves.
func (c *Client) listLaterChanges(ctx context.Context, check orderCheck) (laterChanges []*pb.Change, _ error) {
	page, clockOffset, err := c.fetchNewestChange(ctx, check.dataset)
	if err != nil || page.RecordsBeginnings {
		return nil, err
	}
	isEarlier := func(change *pb.Change) bool {
		submittedAt := change.SubmittedAtUnixMilliseconds
		return submittedAt != 0 && submittedAt <= correctClockStep(check.startedAt).Add(clockOffset).UnixMilli() ||
			!check.isRerun && check.options.sample.showsEarlierChange(change, check.startedAt)
	}
	if len(page.Changes) > 0 && isEarlier(page.Changes[0]) || len(page.Changes) == 0 && page.NextBeforeId == 0 {
		return nil, nil
	}
	isOwn := map[uint64]bool{}
	for _, change := range check.ownChanges {
		isOwn[change.GetId()] = true
	}
	for change, err := range c.ListChanges(ctx, check.dataset, false) {
		if err != nil || isEarlier(change) {
			return laterChanges, err
		}
		if CheckOutcome(change) == nil && !isOwn[change.Id] {
			laterChanges = append(laterChanges, change)
		}
	}
	return laterChanges, nil
}

// fetchNewestChange also returns the scheduler's clock minus the client's. The Date header has
// a resolution of one second, so clockOffset is the value nearest to zero that agrees with it.
func (c *Client) fetchNewestChange(ctx context.Context, dataset string) (page *pb.ListChangesResponse, clockOffset time.Duration, err error) {
	page, err = callScheduler(ctx, c, func(service schedulerService, ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
		ctx, call := connect.NewClientContext(ctx)
		sentAt := time.Now()
		response, err := service.ListChanges(ctx, request)
		if date, dateErr := http.ParseTime(call.ResponseHeader().Get("Date")); err == nil && dateErr == nil {
			clockOffset = min(max(0, time.Until(date)), date.Add(time.Second).Sub(sentAt))
		}
		return response, err
	}, &pb.ListChangesRequest{Dataset: dataset, Limit: 1})
	return page, clockOffset, err
}

// newSubmissionCheck is newOrderCheck for one change.
func (c *Client) newSubmissionCheck(ctx context.Context, dataset string, additions []*pb.ChunkSpec, options ChangeOptions, marker *startMarker) orderCheck {
	return newOrderCheck(dataset, additions, options, marker, func() ([]*pb.Change, error) {
		options.DryRun = true
		preview, err := c.submitChange(ctx, dataset, additions, options, marker)
		return []*pb.Change{preview}, err
	})
}
