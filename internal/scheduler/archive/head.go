package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"
)

// This file finds the end of the log. A listing proves that an object exists, and only a read that it does not.

// headAttemptCount bounds the attempts of ReadHead, whose callers poll.
const headAttemptCount = 3

// errTruncated is the ErrDamaged of a log whose end is missing. No checkpoint repairs it.
var errTruncated = fmt.Errorf("%w: it is truncated", ErrDamaged)

// logEnd is the highest number that the log is known to have reached.
type logEnd struct {
	number uint64
	// isPresent means that a listing or a read has shown the segment.
	isPresent bool
	floor     floor
}

// ReadHead returns the last segment. Unlike Load, it can succeed if the checkpoint or an earlier segment is damaged.
func (a *Archive) ReadHead(ctx context.Context) (*Head, error) {
	head, err := a.readHead(ctx)
	return head, a.addURL(err)
}

func (a *Archive) readHead(ctx context.Context) (*Head, error) {
	return retryRead(ctx, headAttemptCount, func() (*Head, error) {
		return a.inspectHead(ctx, nil, func(*Head) error { return nil })
	})
}

// inspectHead passes the head to inspect. A concurrent collection looks like damage, but follows a new
// segment, so damage counts only if the head has not changed. confirmed is the caller's last head, or nil.
func (a *Archive) inspectHead(ctx context.Context, confirmed *Head, inspect func(*Head) error) (*Head, error) {
	var damage error
	for damagedNumber := uint64(0); ; {
		end, err := a.findLogEnd(ctx)
		switch {
		case err != nil:
			return nil, err
		case damage != nil && end.number <= damagedNumber:
			return nil, damage
		case end.number == 0 && end.floor.index == 0:
			return nil, ErrNotFound
		}
		head, err := a.readLastSegment(ctx, end, confirmed)
		if err == nil {
			err = inspect(head)
		}
		if err == nil {
			return head, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		damage, damagedNumber = err, end.number
	}
}

func (a *Archive) findLogEnd(ctx context.Context) (logEnd, error) {
	newest, err := a.findFloor(ctx, 0)
	for err == nil {
		var end logEnd
		if end, err = a.findLogEndAbove(ctx, newest); err != nil {
			break
		}
		// Without a new floor, no collection has caused the absence of the next segment.
		if newest, err = a.refreshFloor(ctx, newest); err == nil && newest == end.floor {
			return end, nil
		}
	}
	return logEnd{}, err
}

func (a *Archive) findLogEndAbove(ctx context.Context, lowest floor) (logEnd, error) {
	// A head number and a checkpoint are written after the segment that they name, so those are listed first.
	var recordedNumbers []uint64
	var partNames []string
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		recordedNumbers, err = a.listNumbers(groupContext, headDirectory, lowest.firstSegment)
		return err
	})
	group.Go(func() (err error) {
		partNames, err = a.listNames(groupContext, checkpointDirectory, formatNumberBefore(lowest.firstSegment))
		return err
	})
	if err := group.Wait(); err != nil {
		return logEnd{}, err
	}
	reachedNumber := max(lowest.firstSegment, getLast(recordedNumbers))
	for _, name := range partNames {
		reachedNumber = max(reachedNumber+1, parseNumber(name)) - 1
	}
	listed, err := a.listNumbers(ctx, logDirectory, reachedNumber)
	if err != nil {
		return logEnd{}, err
	}
	end := logEnd{number: max(reachedNumber, getLast(listed)), isPresent: len(listed) > 0, floor: lowest}
	for listedNumber := end.number; ; end.number, end.isPresent = end.number+1, true {
		if exists, err := a.hasSegment(ctx, end.number+1); err != nil {
			return logEnd{}, err
		} else if exists {
			continue
		}
		if end.number > listedNumber {
			// In a directory, only a listing makes the segment of an unfinished write durable.
			_, err = a.listNumbers(ctx, logDirectory, end.number)
		}
		return end, err
	}
}

func (a *Archive) hasSegment(ctx context.Context, number uint64) (bool, error) {
	if _, err := a.readObject(ctx, logDirectory, formatNumber(number)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read segment %d: %w", number, err)
	}
	return true, nil
}

// readLastSegment substitutes confirmed for its own damaged object. Any other unreadable head may be a seal.
func (a *Archive) readLastSegment(ctx context.Context, end logEnd, confirmed *Head) (*Head, error) {
	head, err := a.readSegment(ctx, end.number)
	isConfirmedNumber := confirmed != nil && confirmed.Number == end.number
	switch {
	case errors.Is(err, errMissingSegment):
		listed, err := a.listNumbers(ctx, logDirectory, end.floor.firstSegment)
		if err != nil {
			return nil, err
		}
		return nil, newTruncationError(end.number, getLast(listed))
	case isConfirmedNumber && (err == nil && head.Hash == confirmed.Hash || err != nil && end.isPresent):
		return confirmed.copyWithFloor(end.floor), nil
	case err == nil && end.floor.isDamaged && !a.isSegmentUncollected(ctx, head):
		// A seal or a delayed write below the unknown floor has no successor either.
		err = a.checkCheckpointIsUncollected(ctx, head)
	}
	if err == nil {
		err = a.checkHeadBelongsToStore(ctx, head)
	}
	if err != nil {
		return nil, err
	}
	return head.copyWithFloor(end.floor), nil
}

// isSegmentUncollected reports whether head has a companion that a collection of it would have deleted first:
// its last confirmed predecessor that is no seal or, unless it is a seal itself, its head number.
func (a *Archive) isSegmentUncollected(ctx context.Context, head *Head) bool {
	if mark, err := a.readSmallObject(ctx, headDirectory, head.Number); err == nil && bytes.Equal(mark, head.Hash[:]) && !slices.Contains(head.Seals, head.Number) {
		return true
	}
	first := head.getConfirmedNumber()
	for slices.Contains(head.Seals, first) {
		first--
	}
	if first == 0 {
		return false
	}
	_, err := a.readSegments(ctx, head, first, head.Number)
	return err == nil
}

func newTruncationError(reachedNumber, lastNumber uint64) error {
	return fmt.Errorf("%w: it had %d segments, and ends at segment %d", errTruncated, reachedNumber, lastNumber)
}

// checkHeadBelongsToStore refuses a segment that a writer has put into an empty or rolled-back store before it noticed
// that, as below an absent mount. Whatever followed such a segment would be lost when the real store returns.
func (a *Archive) checkHeadBelongsToStore(ctx context.Context, head *Head) error {
	if head.Number == 1 {
		return nil
	}
	if mark, err := a.readSmallObject(ctx, headDirectory, head.Number); err == nil && bytes.Equal(mark, head.Hash[:]) {
		return nil
	}
	for segment := head; segment.Number > head.getConfirmedNumber(); {
		previous, err := a.readSegment(ctx, segment.Number-1)
		if err == nil {
			err = checkLink(previous, segment)
		}
		switch {
		case err == nil:
			segment = previous
		case head.Checkpoint.GetFirstSegment() == segment.Number:
			return a.checkCheckpointExists(ctx, head)
		case errors.Is(err, errMissingSegment):
			return fmt.Errorf("%w: it is truncated before segment %d, or segment %d is missing",
				ErrDamaged, segment.Number, segment.Number-1)
		default:
			return err
		}
	}
	return nil
}

// checkSegmentsExist reads those of numbers that listed omits, and returns ErrConflict if one is missing.
func (a *Archive) checkSegmentsExist(ctx context.Context, listed []uint64, numbers ...uint64) error {
	for _, number := range slices.Compact(numbers) {
		if slices.Contains(listed, number) {
			continue
		}
		if exists, err := a.hasSegment(ctx, number); err != nil {
			return err
		} else if !exists {
			return ErrConflict
		}
	}
	return nil
}

// checkLogEnd returns ErrConflict unless the log ends at last, which is head or the successor that the
// caller has just written. It returns the newest floor. waitForNext, if not nil, returns the result of the caller's
// own write of the segment after last, which may then exist too.
func (a *Archive) checkLogEnd(
	ctx context.Context, head *Head, last uint64, waitForNext func() error,
) (newest floor, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		first := max(head.Number, 1)
		listed, err := a.listNumbers(ctx, logDirectory, first)
		if err != nil {
			return fmt.Errorf("list the segments: %w", err)
		}
		if end := getLast(listed); end > last && (end > last+1 || waitForNext == nil || waitForNext() != nil) {
			return ErrConflict
		}
		return a.checkSegmentsExist(ctx, listed, first, last)
	})
	group.Go(func() (err error) {
		// A write to a slot that was never collected has itself shown the end of the log.
		if last == head.Number {
			if exists, err := a.hasSegment(ctx, last+1); err != nil {
				return err
			} else if exists {
				return ErrConflict
			}
		}
		if newest, err = a.refreshFloor(ctx, head.floor); err == nil && newest != head.floor && (newest.isDamaged || newest.firstSegment > last) {
			return ErrConflict
		}
		return err
	})
	err = group.Wait()
	return newest, err
}
