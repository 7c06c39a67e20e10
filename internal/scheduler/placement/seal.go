package placement

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file chooses the seal with which a recovery continues a state.

// formerAnchorTime is the anchor's time for a state of an earlier release. Two recoveries from one such archive
// or backup need the same anchor, and its bound must exceed the epochs that a lost history can have had.
var formerAnchorTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Recovery is the input of Recover.
type Recovery struct {
	// SealID is random, and not zero.
	SealID uint64
	Now    time.Time
	// ArchivedSequence is that of the last record that the archive or the backup has.
	ArchivedSequence uint64
	// IsFromDisk means that the state is that of a scheduler's data directory, which contains the archive.
	IsFromDisk bool
	// Positions are authentic. The seal exceeds their numbers, and records those whose records the state lacks.
	Positions []generation.Position
	// LastKnownNumber, if not zero, accepts the loss of the later numbers and of Positions, and starts a lineage.
	LastKnownNumber uint64
}

// GetPosition returns the position that nodes may store.
func (s *State) GetPosition() generation.Position {
	return s.catalog.GetPosition(s.ArchivedSequence(), s.number)
}

// Recover seals a state that is not yet in use.
func (s *State) Recover(recovery Recovery) error {
	confirmed, lastNumber := s.catalog.GetPosition(recovery.ArchivedSequence, 0), s.catalog.LastNumber()
	if err := s.RaiseCommandVersion(formerAnchorTime); err != nil {
		return err
	}
	for _, position := range recovery.Positions {
		// Its history may have started from an archive or a backup of an earlier release, and s from a later conversion.
		if generation.GetGeneration(position.Number) > s.catalog.History().Generation {
			s.catalog.SetAnchor(s.catalog.Anchor().ExtendTo(formerAnchorTime, position.Number, recovery.Now))
		}
	}
	seal, err := s.chooseSeal(recovery)
	if err != nil {
		return err
	}
	if err := s.Seal(seal, formerAnchorTime); err != nil {
		return err
	}
	s.catalog.RecordArchivedNumber(lastNumber)
	s.catalog.RecordUnconfirmedSeal(confirmed, recovery.IsFromDisk)
	for _, position := range recovery.Positions {
		s.catalog.RecordLostPosition(position)
	}
	return nil
}

func (s *State) chooseSeal(recovery Recovery) (seal *pb.BeginEpoch, err error) {
	seal = &pb.BeginEpoch{SealId: recovery.SealID, LastKnownNumber: recovery.LastKnownNumber}
	highestNumber, anchor := s.number, s.catalog.Anchor()
	var lineageIDs []uint64
	for _, position := range append(s.catalog.ListLostPositions(), recovery.Positions...) {
		highestNumber, lineageIDs = max(highestNumber, position.Number), append(lineageIDs, position.LineageID)
	}
	if recovery.LastKnownNumber == 0 {
		followsLoss := len(s.catalog.History().SupersededLineageIDs) > 0
		seal.MinGeneration = anchor.ComputeSealGeneration(highestNumber, followsLoss, recovery.Now)
		return seal, nil
	}
	seal.StartsLineage, seal.SeenLineageIds = true, lineageIDs
	seal.MinGeneration, err = anchor.ComputeGenerationAfterLoss(highestNumber, recovery.Now)
	return seal, err
}
