package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Seal describes the start of an epoch.
type Seal struct {
	// Epoch must exceed the head's.
	Epoch uint64
	// History identifies this recovery, and the Raft history that it starts.
	History string
	// Schedulers has the address of each scheduler, by name.
	Schedulers map[string]string
	// Payload is repeated in every segment of the epoch.
	Payload []byte
	// Checkpoint, if not nil, replaces the archive's content. It is a result of WriteCheckpoint for the same head.
	Checkpoint *pb.ArchiveCheckpoint
	// ClusterID, if not empty, is that of Checkpoint.
	ClusterID string
	// Records follow Checkpoint, or else the head.
	Records [][]byte
}

// Seal writes the segment after head, which fences every writer of an earlier epoch, and returns
// that segment. ErrConflict means that another segment has the slot, or that a later seal
// exists. After any other error the outcome is unknown, and the call may be repeated.
func (a *Archive) Seal(ctx context.Context, head *Head, seal Seal) (*Head, error) {
	if seal.Epoch <= head.Epoch || seal.History == head.History {
		return nil, a.addURL(fmt.Errorf("invalid seal of epoch %d and history %q: expected a new history and an epoch above %d", seal.Epoch, seal.History, head.Epoch))
	}
	segment := head.newSuccessor()
	segment.Epoch, segment.History, segment.SealPayload, segment.Schedulers = seal.Epoch, seal.History, seal.Payload, seal.Schedulers
	segment.Seals = append(segment.Seals, segment.Number)
	if seal.Checkpoint != nil {
		if seal.Checkpoint.FirstSegment != segment.Number {
			return nil, a.addURL(fmt.Errorf("the checkpoint was written for segment %d, expected %d", seal.Checkpoint.FirstSegment, segment.Number))
		}
		replaceContent(segment, seal.Checkpoint)
		segment.ClusterId = cmp.Or(seal.ClusterID, segment.ClusterId)
	}
	segment.Records = seal.Records
	segment.LastSequence += uint64(len(seal.Records))
	sealed, writeErr := a.appendSegment(ctx, head, segment)
	if writeErr == nil {
		return sealed, nil
	}
	current, err := a.ReadHead(ctx)
	switch {
	case err != nil:
		return nil, err
	case current.History == seal.History && getLast(current.Seals) == segment.Number:
		sealed, err = a.readSegment(ctx, segment.Number)
		return sealed, a.addURL(err)
	case current.Number >= segment.Number:
		return nil, a.addURL(ErrConflict)
	}
	return nil, a.addURL(writeErr)
}

func replaceContent(segment *pb.ArchiveSegment, checkpoint *pb.ArchiveCheckpoint) {
	segment.Checkpoint, segment.LastSequence, segment.ReplacesContent = checkpoint, checkpoint.Sequence, true
}

// ReadSealAfter returns the first seal of this store that has a higher epoch than epoch, or nil. No collection deletes a seal.
func (a *Archive) ReadSealAfter(ctx context.Context, head *Head, epoch uint64) (first *Head, err error) {
	for _, number := range slices.Backward(head.Seals) {
		switch seal, err := a.readSegment(ctx, number); {
		case errors.Is(err, ErrDamaged):
			// A recovery does not need it, so no leader repairs it.
		case err != nil:
			return nil, a.addURL(err)
		case seal.Epoch <= epoch:
			return first, nil
		default:
			first = seal
		}
	}
	return first, nil
}
