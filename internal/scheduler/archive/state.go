package archive

import (
	"context"
	"errors"
	"fmt"
)

// Records are the committed records of a catalog that follow State.ArchivedSequence.
type Records interface {
	Len() int
	Encode(index int) ([]byte, error)
	// IsEqual compares a record with its encoding by any release.
	IsEqual(index int, encoded []byte) bool
	// ContinuesGeneration reports whether a record has the generation of its predecessor.
	ContinuesGeneration(index int) bool
}

// State is a leader's committed catalog.
type State struct {
	ClusterID string
	Epoch     uint64
	// History is that of the seal of Epoch, if it has one.
	History string
	// Schedulers has the address of each scheduler, by name.
	Schedulers map[string]string
	// ArchivedSequence is the sequence up to which a writer has confirmed the archive.
	ArchivedSequence uint64
	Records          Records
	// OnStored, if not nil, is called by Append with the last sequence of each segment that it has written and has yet to confirm.
	OnStored func(sequence uint64)
	// Extend, if not nil, is called once the last record is stored. It may return a state with further records, which
	// replaces this one for the rest of the call. OnConfirmed then reports each segment before the last.
	Extend      func() (extended State, isExtended bool)
	OnConfirmed func(sequence uint64)
}

func (s State) getLastSequence() uint64 { return s.ArchivedSequence + uint64(s.Records.Len()) }

// CheckState returns nil if state continues the archive that ends at head. ErrFenced and
// ErrDiverged mean that state lacks a part of the archive, and ErrDamaged the reverse.
func (a *Archive) CheckState(ctx context.Context, head *Head, state State) error {
	return a.addURL(a.reconcileHead(ctx, head, state))
}

// checkOwner refuses a head that state must not follow, whatever its records.
func checkOwner(head *Head, state State) error {
	switch {
	case head.Epoch > state.Epoch:
		return fmt.Errorf("%w: it is in epoch %d, and this scheduler in epoch %d", ErrFenced, head.Epoch, state.Epoch)
	case head.ClusterId != state.ClusterID:
		return fmt.Errorf("%w: it has the cluster ID %s, expected %s", ErrForeign, head.ClusterId, state.ClusterID)
	case head.LastSequence > state.getLastSequence() && head.Epoch < state.Epoch:
		return fmt.Errorf("%w: it has a history that this cluster has left: it ends at sequence %d of epoch %d, and this scheduler is in epoch %d: choose another --archive",
			ErrDamaged, head.LastSequence, head.Epoch, state.Epoch)
	case head.LastSequence > state.getLastSequence():
		return newBehindError(head, state.getLastSequence())
	}
	return nil
}

func newBehindError(head *Head, sequence uint64) error {
	return fmt.Errorf("%w: it ends at sequence %d, and this scheduler's catalog at %d", ErrDiverged, head.LastSequence, sequence)
}

// reconcileHead checks that the archive is a prefix of state. Two leaders of one history write
// equal records, whereas machines that were rewound reuse sequences for others.
func (a *Archive) reconcileHead(ctx context.Context, head *Head, state State) error {
	if err := checkOwner(head, state); err != nil {
		return err
	}
	if head.LastSequence < state.ArchivedSequence || head.Epoch < state.Epoch {
		return fmt.Errorf("%w: it is truncated: it ends at sequence %d of epoch %d, and had sequence %d of epoch %d",
			ErrDamaged, head.LastSequence, head.Epoch, state.ArchivedSequence, state.Epoch)
	}
	for segment := head; ; {
		for index, record := range segment.Records {
			sequence := segment.getPreviousSequence() + uint64(index) + 1
			if sequence > state.ArchivedSequence && !state.Records.IsEqual(int(sequence-state.ArchivedSequence-1), record) {
				return fmt.Errorf("%w: record %d differs", ErrDiverged, sequence)
			}
		}
		if segment.getPreviousSequence() <= state.ArchivedSequence || segment.ReplacesContent {
			return nil
		}
		previous, err := a.readSegment(ctx, segment.Number-1)
		if errors.Is(err, errMissingSegment) && segment.Number <= head.Checkpoint.GetFirstSegment() {
			// The history that has collected it had committed a higher ArchivedSequence.
			return fmt.Errorf("%w: the records after sequence %d are already collected", ErrDiverged, state.ArchivedSequence)
		} else if err == nil {
			err = checkLink(previous, segment)
		}
		if err != nil {
			return err
		}
		segment = previous
	}
}
