package archive

import (
	"context"

	"google.golang.org/protobuf/proto"
)

const (
	// scrubBytesPerCall is the average that FindDamage reads, since a store may charge for each byte.
	scrubBytesPerCall = 1 << 20
	// minScrubCharge is counted for each smaller object, which bounds the requests.
	minScrubCharge = 64 << 10
)

type scrubProgress struct {
	// nextIndex counts the parts of the checkpoint, and then the segments that follow it, cyclically.
	nextIndex   uint64
	creditBytes int
}

// FindDamage returns the error of Load if an object that a recovery needs is missing or corrupted. Each call
// lists all of them, and reads the next few. A checkpoint makes a damaged object unnecessary.
func (w *Writer) FindDamage(ctx context.Context) error {
	head := w.head.Load()
	if head == nil || w.getPendingCheckpoint(head) != nil {
		return nil
	}
	if _, err := w.ReadHead(ctx); err != nil {
		return err
	}
	objectCount := uint64(len(head.Checkpoint.GetPartHashes())) + head.Number - head.Checkpoint.GetFirstSegment()
	w.scrub.creditBytes = min(w.scrub.creditBytes, 0) + scrubBytesPerCall
	for readCount := uint64(0); readCount < objectCount && w.scrub.creditBytes > 0; readCount++ {
		size, err := w.verifyObject(ctx, head, w.scrub.nextIndex%objectCount)
		w.scrub.nextIndex++
		if err != nil {
			return w.addURL(err)
		}
		w.scrub.creditBytes -= max(size, minScrubCharge)
	}
	return nil
}

func (a *Archive) verifyObject(ctx context.Context, head *Head, index uint64) (size int, err error) {
	partCount := uint64(len(head.Checkpoint.GetPartHashes()))
	if index < partCount {
		content, err := a.readPart(ctx, head.Checkpoint, int(index))
		return len(content), err
	}
	segment, err := a.readSegment(ctx, head.Checkpoint.GetFirstSegment()+index-partCount)
	if err != nil {
		return 0, err
	}
	return proto.Size(segment.ArchiveSegment), nil
}
