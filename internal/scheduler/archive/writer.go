package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// fullSegmentBytes is the size above which no further record is added to a segment.
	fullSegmentBytes = 8 << 20
	// maxRecordBytes leaves room in an object for a full segment before the record.
	maxRecordBytes = origin.MaxArchiveObjectBytes - 2*fullSegmentBytes
	// maxConflictCount bounds the attempts of one call. A former leader has few records left to write.
	maxConflictCount = 8
)

// ErrRecordTooLarge means that no segment can hold the next record. ReplaceContent passes over it.
var ErrRecordTooLarge = errors.New("a record is too large for a segment")

// CheckpointSource is a catalog at one sequence.
type CheckpointSource interface {
	Sequence() uint64
	Encode(writer io.Writer) error
}

// Writer extends an archive during one term of leadership. One goroutine may call
// Adopt, Append and ReplaceContent while another calls the methods of maintenance.go and scrub.go.
type Writer struct {
	*Archive
	// head is the last segment that is known to agree with the state, or nil.
	head atomic.Pointer[Head]
	// isHeadCurrent is false after an error, which leaves the end of the log unknown.
	isHeadCurrent atomic.Bool
	// ignoresCondition is the result of the last RepeatProbe that had one.
	ignoresCondition atomic.Bool
	// unfinished is the last segment whose write has failed, or nil. It belongs to Append.
	unfinished *encodedSegment
	// pendingCheckpoint is complete, and is not yet named by a segment.
	pendingCheckpoint atomic.Pointer[pb.ArchiveCheckpoint]
	// These belong to the maintenance. resumedNumber is the first segment that an unfinished collection has left.
	recordedNumber, collectedNumber, resumedNumber uint64
	scrub                                          scrubProgress
}

// NewWriter does not contact the store.
func (a *Archive) NewWriter() *Writer {
	// With a fixed start, short terms would all read the same objects.
	return &Writer{Archive: a, scrub: scrubProgress{nextIndex: uint64(rand.Uint32())}}
}

// Append returns nil once the archive has every record of state, and its head was in state's epoch
// at some time during the call. With new records it takes one write, and then one listing beside one read.
func (w *Writer) Append(ctx context.Context, state State) error {
	if w.ignoresCondition.Load() && !w.RepeatProbe(ctx) {
		return w.addURL(origin.ErrConditionIgnored)
	}
	err := ErrConflict
	for count := 0; count < maxConflictCount && errors.Is(err, ErrConflict); count++ {
		err = w.appendRecords(ctx, state)
		w.isHeadCurrent.Store(err == nil)
	}
	return w.addURL(err)
}

// RepeatProbe notices that another service has taken over the store's URL. If it returns false, that
// one lets a write replace a seal, and Append refuses it until it passes.
func (w *Writer) RepeatProbe(ctx context.Context) bool {
	if err := w.Probe(ctx); err == nil || errors.Is(err, origin.ErrConditionIgnored) {
		w.ignoresCondition.Store(err != nil)
	}
	return !w.ignoresCondition.Load()
}

// ConfirmHead is Append without new records, in one listing and two reads. It returns ErrConflict if only Append
// can proceed. It must follow a success, and may overlap any other call.
func (w *Writer) ConfirmHead(ctx context.Context, schedulers map[string]string) error {
	head := w.head.Load()
	if !w.isHeadCurrent.Load() || w.ignoresCondition.Load() || w.getPendingCheckpoint(head) != nil || !maps.Equal(schedulers, head.Schedulers) {
		return ErrConflict
	}
	return w.addURL(w.checkIsHead(ctx, head))
}

func (w *Writer) checkIsHead(ctx context.Context, head *Head) error {
	newest, err := w.checkLogEnd(ctx, head, head.Number)
	if err == nil && newest != head.floor {
		w.head.CompareAndSwap(head, head.copyWithFloor(newest))
	}
	return err
}

// ReplaceContent follows ErrRecordTooLarge from Append. It archives content, which has at least the
// records of that call, as a checkpoint, whose size has no limit.
func (w *Writer) ReplaceContent(ctx context.Context, content CheckpointSource) error {
	head := w.head.Load()
	checkpoint, err := w.writeConfirmedCheckpoint(ctx, head, content)
	if err != nil {
		return err
	}
	segment := head.newSuccessor()
	replaceContent(segment, checkpoint)
	head, err = w.appendSegment(ctx, head, segment)
	if w.isHeadCurrent.Store(err == nil); err == nil {
		w.head.Store(head)
	}
	return w.addURL(err)
}

func (w *Writer) appendRecords(ctx context.Context, state State) error {
	isConfirmed := !w.isHeadCurrent.Load()
	if isConfirmed {
		head, err := w.inspectHead(ctx, w.head.Load(), func(head *Head) error {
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
			return w.checkIsHead(ctx, head)
		}
		if head, err = w.appendEncodedSegment(ctx, head, segment, state.OnStored); err != nil {
			w.unfinished = segment
			return err
		}
		w.head.Store(head)
		w.unfinished, isConfirmed = nil, true
	}
}

// buildSegment returns nil if head lacks nothing.
func (w *Writer) buildSegment(head *Head, state State) (*encodedSegment, error) {
	// Some stores let a delayed write replace its repetition, which is harmless only if both are equal.
	if w.unfinished != nil && checkLink(head, w.unfinished.head) == nil {
		return w.unfinished, nil
	}
	segment := head.newSuccessor()
	segment.Schedulers = state.Schedulers
	size := 0
	for ; segment.LastSequence < state.getLastSequence() && size < fullSegmentBytes; segment.LastSequence++ {
		record, err := state.Records.Encode(int(segment.LastSequence - state.ArchivedSequence))
		if err != nil {
			return nil, err
		} else if len(record) > maxRecordBytes {
			return nil, fmt.Errorf("%w: record %d has %d bytes, and the limit is %d", ErrRecordTooLarge, segment.LastSequence+1, len(record), maxRecordBytes)
		}
		segment.Records, size = append(segment.Records, record), size+len(record)
	}
	segment.LogCost += uint64(max(size, minSegmentCost))
	if pending := w.getPendingCheckpoint(head); pending != nil && pending.Sequence <= segment.LastSequence {
		segment.Checkpoint = pending
	}
	if len(segment.Records) == 0 && segment.Checkpoint == head.Checkpoint && maps.Equal(segment.Schedulers, head.Schedulers) && head.MovedTo == "" {
		return nil, nil
	}
	return w.encodeSegment(segment)
}
