package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// scrubBytesPerCall is the average that FindDamage reads, since a store may charge for each byte.
	scrubBytesPerCall = 1 << 20
	// minScrubCharge is counted for each smaller object, which bounds the requests.
	minScrubCharge = 64 << 10
)

type scrubProgress struct {
	// nextIndex counts the parts of the checkpoint, and then the segments that follow it. It stays at an object that fails.
	nextIndex   uint64
	hasStarted  bool
	creditBytes int
}

// FindDamage is Load in slices: each call finds the head as a recovery does, and reads the next few objects.
// Any error means that a recovery may fail. Unless it is ErrFenced, the remedy is AddCheckpoint.
func (w *Writer) FindDamage(ctx context.Context) error {
	confirmed := w.head.Load()
	if confirmed == nil {
		return nil
	}
	head, err := w.readHead(ctx)
	switch {
	case errors.Is(err, ErrNotFound):
		err = newTruncationError(confirmed.Number, 0)
	case err != nil:
	case head.Epoch > confirmed.Epoch:
		err = ErrFenced
	case head.Number < confirmed.Number:
		err = newTruncationError(confirmed.Number, head.Number)
	case head.Number == confirmed.Number && head.Hash != confirmed.Hash:
		err = fmt.Errorf("%w: segment %d was replaced", ErrDamaged, head.Number)
	default:
		if head.floor.firstSegment < confirmed.Checkpoint.GetFirstSegment() {
			w.collectedNumber = 0 // Collect replaces a missing or damaged floor.
		}
		if err = w.readUnlistedObjects(ctx, head); err == nil {
			err = w.readNextObjects(ctx, head)
		}
	}
	if errors.Is(err, ErrFenced) || errors.Is(err, errTruncated) {
		// Append then reads the head, and refuses it without a write.
		w.isHeadCurrent.Store(false)
	}
	return w.addURL(err)
}

// readUnlistedObjects reads the first part and the first segment that the listings omit, which finds a missing object before its turn.
func (a *Archive) readUnlistedObjects(ctx context.Context, head *Head) error {
	first := head.Checkpoint.GetFirstSegment()
	// A failed listing omits everything.
	names, _ := a.listNames(ctx, checkpointDirectory, formatNumberBefore(first))
	for index := range head.Checkpoint.GetPartHashes() {
		if !slices.Contains(names, getPartName(head.Checkpoint, index)) {
			if _, err := a.readPart(ctx, head.Checkpoint, index); err != nil {
				return err
			}
			break
		}
	}
	numbers, _ := a.listNumbers(ctx, logDirectory, first)
	for number := first; number < head.Number; number++ {
		if _, isListed := slices.BinarySearch(numbers, number); !isListed {
			_, err := a.readSegments(ctx, head, number, number)
			return err
		}
	}
	return nil
}

func (w *Writer) readNextObjects(ctx context.Context, head *Head) error {
	progress, first, partCount := &w.scrub, head.Checkpoint.GetFirstSegment(), uint64(len(head.Checkpoint.GetPartHashes()))
	objectCount := partCount + head.Number - first + 1
	if !progress.hasStarted {
		progress.nextIndex, progress.hasStarted = progress.nextIndex%objectCount, true
	}
	progress.creditBytes = min(progress.creditBytes, 0) + scrubBytesPerCall
	for readCount := uint64(0); readCount < objectCount && progress.creditBytes > 0; {
		if progress.nextIndex >= objectCount {
			progress.nextIndex = 0
		}
		var sizes []int
		if progress.nextIndex < partCount {
			content, err := w.readPart(ctx, head.Checkpoint, int(progress.nextIndex))
			if err != nil {
				return err
			}
			sizes = append(sizes, len(content))
		} else {
			// The slice overlaps the preceding one, so that each link is verified.
			next := first + progress.nextIndex - partCount
			segments, err := w.readSegments(ctx, head, max(next-1, first), min(next+uint64(progress.creditBytes-1)/minScrubCharge, head.Number))
			if err != nil {
				return err
			}
			for _, segment := range segments[min(next-first, 1):] {
				sizes = append(sizes, proto.Size(segment.ArchiveSegment))
			}
		}
		for _, size := range sizes {
			progress.creditBytes -= max(size, minScrubCharge)
			progress.nextIndex++
			readCount++
		}
	}
	return nil
}
