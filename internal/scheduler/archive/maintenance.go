package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A checkpoint is due after this many segments or records. The first bounds the requests
// of a recovery and keeps the log's listing to one page, and the second bounds its replay.
const (
	checkpointSegmentCount = 900
	checkpointRecordCount  = 200_000
)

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
	return head.Number-head.Checkpoint.GetFirstSegment() >= checkpointSegmentCount || head.LastSequence-head.Checkpoint.GetSequence() >= checkpointRecordCount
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
	checkpoint, err := w.WriteCheckpoint(ctx, head, content.Sequence(), content.Encode)
	if err == nil {
		w.pendingCheckpoint.Store(checkpoint)
	}
	return err
}

// RecordHeadNumber records the number of the head outside the log, if it has changed.
func (w *Writer) RecordHeadNumber(ctx context.Context) error {
	head := w.head.Load()
	if head == nil || head.Number == w.recordedNumber {
		return nil
	}
	err := w.createObject(ctx, headDirectory, formatNumber(head.Number), head.Hash[:])
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return w.addURL(fmt.Errorf("mark segment %d: %w", head.Number, err))
	}
	w.recordedNumber = head.Number
	return w.addURL(w.deleteBelow(ctx, headDirectory, head.Number, nil))
}

// Collect deletes what the archive's checkpoint has made unnecessary. It waits until the replicated
// archivedSequence covers that checkpoint, because the next leader compares all later records.
func (w *Writer) Collect(ctx context.Context, archivedSequence uint64) error {
	head := w.head.Load()
	if head == nil || head.Checkpoint.GetFirstSegment() == w.collectedNumber || head.Checkpoint.GetSequence() > archivedSequence {
		return nil
	}
	first := head.Checkpoint.GetFirstSegment()
	err := w.deleteBelow(ctx, logDirectory, first, head.Seals)
	if err == nil {
		err = w.deleteBelow(ctx, checkpointDirectory, first, nil)
	}
	if err == nil {
		w.collectedNumber = first
	}
	return w.addURL(err)
}

// deleteBelow deletes, in ascending order, the objects of directory whose numbers are below limit and not in keptNumbers.
func (a *Archive) deleteBelow(ctx context.Context, directory string, limit uint64, keptNumbers []uint64) error {
	names, err := a.listNames(ctx, directory, "")
	if err != nil {
		return err
	}
	for _, name := range names {
		if number := parseNumber(name); number > 0 && number < limit && !slices.Contains(keptNumbers, number) {
			if err := a.deleteObject(ctx, directory, name); err != nil {
				return fmt.Errorf("delete %s/%s: %w", directory, name, err)
			}
		}
	}
	return nil
}
