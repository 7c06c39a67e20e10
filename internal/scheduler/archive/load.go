package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentReads = 32

// Contents is everything that reproduces the catalog.
type Contents struct {
	Head *Head
	// Checkpoint is the catalog at Head.Checkpoint.Sequence.
	Checkpoint io.Reader
	// Records have the following sequences, up to Head.LastSequence.
	Records [][]byte
}

// ReadHead returns the last segment. It checks that every object that Load needs is
// listed, and reads no other.
func (a *Archive) ReadHead(ctx context.Context) (*Head, error) {
	head, err := a.inspectHead(ctx, func(*Head) error { return nil })
	return head, a.addURL(err)
}

// Load reads and verifies the archive. It writes nothing.
func (a *Archive) Load(ctx context.Context) (*Contents, error) {
	contents := &Contents{}
	head, err := a.inspectHead(ctx, func(head *Head) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			contents.Checkpoint, err = a.readCheckpoint(ctx, head.Checkpoint)
			return err
		})
		group.Go(func() (err error) {
			contents.Records, err = a.readRecords(ctx, head)
			return err
		})
		return group.Wait()
	})
	if err != nil {
		return nil, a.addURL(err)
	}
	contents.Head = head
	return contents, nil
}

// inspectHead passes the head to inspect. A concurrent collection looks like damage,
// but follows a new segment, so damage counts only if the head has not changed.
func (a *Archive) inspectHead(ctx context.Context, inspect func(*Head) error) (*Head, error) {
	// A head number is recorded after its segment, so those are listed first.
	recordedNumbers, err := a.listNumbers(ctx, headDirectory, 1)
	if err != nil {
		return nil, err
	}
	var damage error
	for damagedNumber := uint64(0); ; {
		numbers, err := a.listNumbers(ctx, logDirectory, 1)
		switch last := getLast(numbers); {
		case err != nil:
			return nil, err
		case last < getLast(recordedNumbers):
			return nil, fmt.Errorf("%w: it is truncated: it had %d segments, and ends at segment %d", ErrDamaged, getLast(recordedNumbers), last)
		case damage != nil && last <= damagedNumber:
			return nil, damage
		case last == 0:
			return nil, ErrNotFound
		}
		head, err := a.readListedHead(ctx, numbers)
		if err == nil {
			err = inspect(head)
		}
		if err == nil {
			return head, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		damage, damagedNumber = err, getLast(numbers)
	}
}

func (a *Archive) readListedHead(ctx context.Context, numbers []uint64) (*Head, error) {
	head, err := a.readSegment(ctx, getLast(numbers))
	if err != nil {
		return nil, err
	}
	for number := head.Checkpoint.GetFirstSegment(); number < head.Number; number++ {
		if _, isListed := slices.BinarySearch(numbers, number); !isListed {
			return nil, newMissingSegmentError(number)
		}
	}
	return head, a.checkPartsExist(ctx, head.Checkpoint)
}

// readRecords returns the records after the checkpoint of head.
func (a *Archive) readRecords(ctx context.Context, head *Head) ([][]byte, error) {
	first := head.Checkpoint.GetFirstSegment()
	segments := make([]*Head, head.Number-first+1)
	segments[len(segments)-1] = head
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index := range head.Number - first {
		group.Go(func() (err error) {
			segments[index], err = a.readSegment(ctx, first+index)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var records [][]byte
	for index, segment := range segments {
		if index > 0 {
			if err := checkLink(segments[index-1], segment); err != nil {
				return nil, err
			}
		}
		records = append(records, segment.Records...)
	}
	expectedCount := head.LastSequence - head.Checkpoint.GetSequence()
	if uint64(len(records)) < expectedCount {
		return nil, fmt.Errorf("%w: %d records follow its checkpoint, expected %d", ErrDamaged, len(records), expectedCount)
	}
	return records[uint64(len(records))-expectedCount:], nil
}
