package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync/atomic"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// fullSegmentBytes is the size above which no further record is added to a segment.
	fullSegmentBytes = 8 << 20
	// maxConflictCount bounds the attempts of one call. A former leader has few records left to write.
	maxConflictCount = 8
)

// CheckpointSource is a catalog at one sequence.
type CheckpointSource interface {
	Sequence() uint64
	Encode(writer io.Writer) error
}

// Writer extends an archive during one term of leadership. One goroutine may call
// Adopt and Append while another calls the methods of maintenance.go and scrub.go.
type Writer struct {
	*Archive
	// head is the last segment that is known to agree with the state, or nil.
	head atomic.Pointer[Head]
	// isHeadCurrent is false after an error, which leaves the end of the log unknown.
	isHeadCurrent bool
	// pendingCheckpoint is complete, and is not yet named by a segment.
	pendingCheckpoint atomic.Pointer[pb.ArchiveCheckpoint]
	// These belong to the maintenance.
	recordedNumber, collectedNumber uint64
	scrub                           scrubProgress
}

// NewWriter does not contact the store.
func (a *Archive) NewWriter() *Writer {
	// With a fixed start, short terms would all read the same objects.
	return &Writer{Archive: a, scrub: scrubProgress{nextIndex: uint64(rand.Uint32())}}
}

// Append returns nil once the archive has every record of state, and its head was in state's epoch
// at some time during the call. It takes one write and one listing, or without new records one listing.
func (w *Writer) Append(ctx context.Context, state State) error {
	err := ErrConflict
	for count := 0; count < maxConflictCount && errors.Is(err, ErrConflict); count++ {
		err = w.appendRecords(ctx, state)
		w.isHeadCurrent = err == nil
	}
	return w.addURL(err)
}

// ConfirmHead is Append without new records, in one listing. It returns ErrConflict if only Append
// can proceed. It must follow a success, and may overlap any other call.
func (w *Writer) ConfirmHead(ctx context.Context, schedulers map[string]string) error {
	head := w.head.Load()
	if w.getPendingCheckpoint(head) != nil || !maps.Equal(schedulers, head.Schedulers) {
		return ErrConflict
	}
	return w.addURL(w.checkLogEnd(ctx, head.Number, head.Number))
}

func (w *Writer) appendRecords(ctx context.Context, state State) error {
	isConfirmed := !w.isHeadCurrent
	if !w.isHeadCurrent {
		head, err := w.inspectHead(ctx, func(head *Head) error {
			if err := w.reconcileHead(ctx, head, state); err != nil {
				return err
			}
			return w.checkMoveTarget(ctx, head, state)
		})
		if errors.Is(err, ErrNotFound) {
			return fmt.Errorf("%w: it has no segments, expected records up to sequence %d", ErrDamaged, state.ArchivedSequence)
		} else if err != nil {
			return err
		}
		w.head.Store(head)
	}
	for {
		head := w.head.Load()
		segment, err := w.buildSegment(head, state)
		switch {
		case err != nil:
			return err
		case segment == nil && isConfirmed:
			return nil
		case segment == nil:
			return w.checkLogEnd(ctx, head.Number, head.Number)
		}
		if head, err = w.appendSegment(ctx, segment); err != nil {
			return err
		}
		w.head.Store(head)
		isConfirmed = true
	}
}

// buildSegment returns nil if head lacks nothing.
func (w *Writer) buildSegment(head *Head, state State) (*pb.ArchiveSegment, error) {
	segment := head.newSuccessor()
	segment.Schedulers = state.Schedulers
	for size := 0; segment.LastSequence < state.getLastSequence() && size < fullSegmentBytes; segment.LastSequence++ {
		record, err := state.Records.Encode(int(segment.LastSequence - state.ArchivedSequence))
		if err != nil {
			return nil, err
		}
		segment.Records, size = append(segment.Records, record), size+len(record)
	}
	if pending := w.getPendingCheckpoint(head); pending != nil && pending.Sequence <= segment.LastSequence {
		segment.Checkpoint = pending
	}
	if len(segment.Records) == 0 && segment.Checkpoint == head.Checkpoint && maps.Equal(segment.Schedulers, head.Schedulers) && head.MovedTo == "" {
		return nil, nil
	}
	return segment, nil
}
