package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// No checkpoint is due before this many segments or records.
	checkpointSegmentCount = 900
	checkpointRecordCount  = 200_000
	// Nor is one before the log costs a recovery this fraction of the checkpoint. The archive
	// thus writes at most three times the log's bytes, unless the segments are below minSegmentCost.
	checkpointCostDivisor = 2
	// minSegmentCost bounds the requests of a recovery: 32,000 for a catalog of 5 million chunks.
	minSegmentCost = 3 << 10
	// maxDeletesPerCall lets the other maintenance run during a long collection.
	maxDeletesPerCall = 1000
)

// unfinishedDeletion has the number of the first object that remains.
type unfinishedDeletion struct{ number uint64 }

func (e unfinishedDeletion) Error() string {
	return fmt.Sprintf("the objects from number %d on remain", e.number)
}

// getPendingCheckpoint returns nil unless the checkpoint is newer than that of head. The parts
// of an older one may be collected.
func (w *Writer) getPendingCheckpoint(head *Head) *pb.ArchiveCheckpoint {
	if pending := w.pendingCheckpoint.Load(); pending.GetFirstSegment() > head.Checkpoint.GetFirstSegment() {
		return pending
	}
	return nil
}

// IsCheckpointDue reports whether to call AddCheckpoint.
func (w *Writer) IsCheckpointDue() bool {
	head := w.head.Load()
	if head == nil || w.getPendingCheckpoint(head) != nil {
		return false
	}
	checkpoint := head.Checkpoint
	isLong := head.Number-checkpoint.GetFirstSegment() >= checkpointSegmentCount || head.LastSequence-checkpoint.GetSequence() >= checkpointRecordCount
	// All parts but the last are full.
	checkpointBytes := uint64(max(len(checkpoint.GetPartHashes())-1, 0)) * maxPartBytes
	return isLong && head.LogCost >= checkpoint.GetLogCost()+checkpointBytes/checkpointCostDivisor
}

// AddCheckpoint writes the result of openSource, which a later Append makes the archive's
// checkpoint. An Append or Adopt must have succeeded.
func (w *Writer) AddCheckpoint(ctx context.Context, openSource func() CheckpointSource) error {
	// In this order, the source has every record of the head.
	head := w.head.Load()
	content := openSource()
	if content.Sequence() < head.LastSequence {
		return w.addURL(newBehindError(head, content.Sequence()))
	}
	checkpoint, err := w.writeConfirmedCheckpoint(ctx, head, content)
	if err == nil {
		w.pendingCheckpoint.Store(checkpoint)
	}
	return err
}

// writeConfirmedCheckpoint fails unless the store has head before and after the write. A checkpoint
// and its segment would otherwise make an empty or rolled-back store look like the archive.
func (w *Writer) writeConfirmedCheckpoint(ctx context.Context, head *Head, content CheckpointSource) (*pb.ArchiveCheckpoint, error) {
	if err := w.checkHeadExists(ctx, head); err != nil {
		return nil, err
	}
	checkpoint, err := w.WriteCheckpoint(ctx, head, content.Sequence(), content.Encode)
	if err != nil {
		return nil, err
	}
	return checkpoint, w.checkHeadExists(ctx, head)
}

// IsStoreAvailable reports whether the store answers, and has the writer's head.
func (w *Writer) IsStoreAvailable(ctx context.Context) bool {
	head := w.head.Load()
	return head != nil && w.checkHeadExists(ctx, head) == nil
}

func (w *Writer) checkHeadExists(ctx context.Context, head *Head) error {
	listed, err := w.listNumbers(ctx, logDirectory, head.Number)
	if err == nil {
		err = w.checkSegmentsExist(ctx, listed, head.Number)
	}
	if errors.Is(err, ErrConflict) {
		err = fmt.Errorf("%w: segment %d is missing", errTruncated, head.Number)
	}
	return w.addURL(err)
}

// RecordHeadNumber records the number of the head outside the log, if it has changed.
func (w *Writer) RecordHeadNumber(ctx context.Context) error {
	head := w.head.Load()
	if head == nil || head.Number == w.recordedNumber {
		return nil
	}
	// The write would create an absent directory, and make a copy that was put back look truncated.
	if err := w.checkHeadExists(ctx, head); err != nil {
		return err
	}
	err := w.createObject(ctx, headDirectory, formatNumber(head.Number), head.Hash[:])
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return w.addURL(fmt.Errorf("mark segment %d: %w", head.Number, err))
	}
	starts := []uint64{w.recordedNumber}
	if w.recordedNumber == 0 {
		starts = append(starts, head.Checkpoint.GetFirstSegment())
	}
	if err := w.deleteBelow(ctx, headDirectory, starts, head.Number, nil); err != nil {
		return w.addURL(err)
	}
	w.recordedNumber = head.Number
	return nil
}

// Collect deletes what the archive's checkpoint has made unnecessary. It waits until the replicated
// archivedSequence covers that checkpoint, because the next leader compares all later records.
func (w *Writer) Collect(ctx context.Context, archivedSequence uint64) error {
	head := w.head.Load()
	if head == nil || head.Checkpoint.GetFirstSegment() == w.collectedNumber || head.Checkpoint.GetSequence() > archivedSequence {
		return nil
	}
	first := head.Checkpoint.GetFirstSegment()
	previousFirst, err := w.raiseFloor(ctx, head)
	starts := []uint64{0, previousFirst}
	if err == nil {
		err = w.deleteBelow(ctx, checkpointDirectory, starts, first, nil)
	}
	if err == nil {
		err = w.deleteBelow(ctx, logDirectory, append(starts, w.resumedNumber), first, head.Seals)
		if unfinished, isUnfinished := errors.AsType[unfinishedDeletion](err); isUnfinished {
			w.resumedNumber = unfinished.number
			return nil
		}
	}
	if err == nil {
		w.collectedNumber, w.resumedNumber = first, 0
	}
	return w.addURL(err)
}

// deleteBelow deletes, in ascending order, the objects of directory whose numbers are below limit and not in keptNumbers.
// It lists from each of starts, because a listing can end at the objects that an earlier call has deleted.
func (a *Archive) deleteBelow(ctx context.Context, directory string, starts []uint64, limit uint64, keptNumbers []uint64) error {
	deletedCount := 0
	for _, start := range slices.Compact(slices.Sorted(slices.Values(starts))) {
		for after := formatNumberBefore(start); ; {
			names, err := a.listNames(ctx, directory, after)
			if err != nil {
				return err
			}
			for _, name := range names {
				if number := parseNumber(name); number > 0 && number < limit && !slices.Contains(keptNumbers, number) {
					if deletedCount++; deletedCount > maxDeletesPerCall {
						return unfinishedDeletion{number}
					}
					if err := a.deleteObject(ctx, directory, name); err != nil {
						return fmt.Errorf("delete %s/%s: %w", directory, name, err)
					}
				}
			}
			if len(names) == 0 || parseNumber(names[len(names)-1]) >= limit {
				break
			}
			after = names[len(names)-1]
		}
	}
	return nil
}
