package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// fullSegmentBytes is the size above which no further record is added to a segment.
	fullSegmentBytes = 8 << 20
	// generationBytes more may complete a generation. That exceeds the records of one log entry.
	generationBytes = fullSegmentBytes / 2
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
	// unfinished holds the segments whose write has begun and is not confirmed, by number. It belongs to Append.
	unfinished map[uint64]*encodedSegment
	// pendingCheckpoint is complete, and is not yet named by a segment.
	pendingCheckpoint atomic.Pointer[pb.ArchiveCheckpoint]
	// These belong to the maintenance. resumedNumber is the first segment that an unfinished collection has left.
	recordedNumber, collectedNumber, resumedNumber uint64
	scrub                                          scrubProgress
}

// NewWriter does not contact the store.
func (a *Archive) NewWriter() *Writer {
	// With a fixed start, short terms would all read the same objects.
	scrub := scrubProgress{nextIndex: uint64(rand.Uint32())}
	return &Writer{Archive: a, scrub: scrub, unfinished: map[uint64]*encodedSegment{}}
}

// Append returns nil once the archive has every record of state, and its head was in state's epoch
// at some time during the call. With new records it takes one write, and then one listing beside one read.
func (w *Writer) Append(ctx context.Context, state State) error {
	if w.ignoresCondition.Load() && !w.RepeatProbe(ctx) {
		return w.addURL(origin.ErrConditionIgnored)
	}
	err := ErrConflict
	for count := 0; count < maxConflictCount && errors.Is(err, ErrConflict); count++ {
		err = w.appendRecords(ctx, &state)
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
	newest, err := w.checkLogEnd(ctx, head, head.Number, nil)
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

// appendRecords replaces state by its extensions, because the archive may have their records after an error.
func (w *Writer) appendRecords(ctx context.Context, state *State) error {
	// A deposed leader can apply the ArchivedSequence of its successor before it steps down.
	isConfirmed := !w.isHeadCurrent.Load() || w.head.Load().LastSequence < state.ArchivedSequence
	if isConfirmed {
		head, err := w.inspectHead(ctx, w.head.Load(), func(head *Head) error {
			if err := w.reconcileHead(ctx, head, *state); err != nil {
				return err
			}
			return w.checkMoveTarget(ctx, head, *state)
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
		segment, err := w.buildSegment(head, *state, false)
		switch {
		case err != nil:
			return err
		case segment == nil && isConfirmed:
			return nil
		case segment == nil:
			return w.checkIsHead(ctx, head)
		}
		err = w.storeSegment(ctx, segment)
		for err == nil && segment != nil {
			segment, err = w.confirmSegment(ctx, segment, state)
		}
		if err != nil {
			return err
		}
		isConfirmed = true
	}
}

// confirmSegment makes the stored successor of the head the new head. Meanwhile it stores the next segment, if
// state has records for one, and returns it. So one write is in flight, and at most two segments are unconfirmed.
func (w *Writer) confirmSegment(ctx context.Context, stored *encodedSegment, state *State) (*encodedSegment, error) {
	if state.OnStored != nil {
		state.OnStored(stored.head.LastSequence)
	}
	var waitForNext func() error
	next := w.buildOverlappingSegment(stored.head, state)
	if next != nil {
		result := make(chan error, 1)
		go func() { result <- w.storeSegment(ctx, next) }()
		waitForNext = sync.OnceValue(func() error { return <-result })
	}
	newest, err := w.checkLogEnd(ctx, w.head.Load(), stored.head.Number, waitForNext)
	if err == nil {
		w.head.Store(stored.head.copyWithFloor(newest))
		maps.DeleteFunc(w.unfinished, func(number uint64, _ *encodedSegment) bool {
			return number <= stored.head.Number
		})
	}
	if next == nil {
		return nil, err
	}
	if err == nil && state.OnConfirmed != nil {
		state.OnConfirmed(stored.head.LastSequence)
	}
	return next, cmp.Or(err, waitForNext())
}

// buildOverlappingSegment returns nil for a segment that cannot be built. appendRecords then gets its error.
func (w *Writer) buildOverlappingSegment(stored *Head, state *State) *encodedSegment {
	if state.Extend == nil || w.ignoresCondition.Load() {
		return nil
	}
	if stored.LastSequence == state.getLastSequence() {
		extended, isExtended := state.Extend()
		if !isExtended {
			return nil
		}
		*state = extended
	}
	next, _ := w.buildSegment(stored, *state, true)
	return next
}

// buildSegment returns nil if head lacks nothing.
func (w *Writer) buildSegment(head *Head, state State, overlapsHead bool) (*encodedSegment, error) {
	// Some stores let a delayed write replace its repetition, which is harmless only if both are equal.
	if unfinished := w.unfinished[head.Number+1]; unfinished != nil && checkLink(head, unfinished.head) == nil {
		return unfinished, nil
	}
	segment := head.newSuccessor()
	segment.Schedulers, segment.OverlapsPredecessor = state.Schedulers, overlapsHead
	size := 0
	for ; segment.LastSequence < state.getLastSequence(); segment.LastSequence++ {
		index := int(segment.LastSequence - state.ArchivedSequence)
		// An archive that is rolled back to within a generation would give its number to other contents.
		if size >= fullSegmentBytes && (size >= fullSegmentBytes+generationBytes || !state.Records.ContinuesGeneration(index)) {
			break
		}
		record, err := state.Records.Encode(index)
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
	encoded, err := w.encodeSegment(segment)
	if err != nil {
		return nil, err
	}
	w.unfinished[segment.Number] = encoded
	return encoded, nil
}
