package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	maxConcurrentReads = 128
	// objectAttemptCount lets a load of 32,000 objects succeed although a third of all requests fail.
	// The delays between the attempts double from firstReadRetryDelay.
	objectAttemptCount  = 12
	firstReadRetryDelay = 5 * time.Millisecond
	maxReadRetryDelay   = 160 * time.Millisecond
)

// Contents is everything that reproduces the catalog.
type Contents struct {
	Head *Head
	// Checkpoint is the catalog at Head.Checkpoint.Sequence.
	Checkpoint io.Reader
	// Records have the following sequences, up to Head.LastSequence.
	Records [][]byte
}

// Load reads and verifies the archive. It writes nothing.
func (a *Archive) Load(ctx context.Context) (*Contents, error) {
	head, err := a.readHead(ctx)
	for err == nil {
		contents := &Contents{Head: head}
		if err = a.readContents(ctx, contents); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			// The link may be too slow for concurrent reads, although it has carried each write.
			sequential := *a
			sequential.readSemaphore = make(chan struct{}, 1)
			err = sequential.readContents(ctx, contents)
		}
		if err == nil {
			return contents, nil
		}
		// A concurrent collection looks like damage, but follows a new checkpoint.
		if errors.Is(err, ErrDamaged) {
			if newer, headErr := a.readHead(ctx); headErr != nil || newer.Checkpoint.GetId() != head.Checkpoint.GetId() {
				head, err = newer, headErr
			}
		}
	}
	return nil, a.addURL(err)
}

// readContents completes contents, which has its head.
func (a *Archive) readContents(ctx context.Context, contents *Contents) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		contents.Checkpoint, err = a.readCheckpoint(ctx, contents.Head.Checkpoint)
		return err
	})
	group.Go(func() (err error) {
		contents.Records, err = a.readRecords(ctx, contents.Head)
		return err
	})
	return group.Wait()
}

// retryRead repeats read after a failure that is neither a verdict on the archive nor a timeout.
func retryRead[T any](ctx context.Context, attemptCount int, read func() (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		result, err := read()
		isFinal := err == nil || attempt == attemptCount-1
		for _, verdict := range []error{ErrNotFound, ErrDamaged, ErrForeign, ErrUnusable, context.DeadlineExceeded} {
			isFinal = isFinal || errors.Is(err, verdict)
		}
		if isFinal || !ctxtime.Sleep(ctx, min(firstReadRetryDelay<<attempt, maxReadRetryDelay)) {
			return result, err
		}
	}
}

// readSegments returns the segments from first to last, of the log that ends at head, and verifies the links between them.
func (a *Archive) readSegments(ctx context.Context, head *Head, first, last uint64) ([]*Head, error) {
	segments := make([]*Head, last-first+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for number := first; number <= last; number++ {
		if number == head.Number {
			segments[number-first] = head
			continue
		}
		group.Go(func() (err error) {
			segments[number-first], err = retryRead(ctx, objectAttemptCount, func() (*Head, error) { return a.readSegment(ctx, number) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index := 1; index < len(segments); index++ {
		if err := checkLink(segments[index-1], segments[index]); err != nil {
			return nil, err
		}
	}
	return segments, nil
}

// readRecords returns the records after the checkpoint of head.
func (a *Archive) readRecords(ctx context.Context, head *Head) ([][]byte, error) {
	segments, err := a.readSegments(ctx, head, head.Checkpoint.GetFirstSegment(), head.Number)
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for _, segment := range segments {
		records = append(records, segment.Records...)
	}
	expectedCount := head.LastSequence - head.Checkpoint.GetSequence()
	if uint64(len(records)) < expectedCount {
		return nil, fmt.Errorf("%w: %d records follow its checkpoint, expected %d", ErrDamaged, len(records), expectedCount)
	}
	return records[uint64(len(records))-expectedCount:], nil
}
