package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file compares the positions of nodes and disks with the catalog, and keeps those that it lacks.
//
// A record from before the generations has a position without a lineage, whose SealID is the first number of its epoch.

// GetPosition returns what a node may store while the archive has the records up to archivedSequence. An unconfirmed
// recovery has acknowledged nothing, so its position has only its number, and its loss needs no administrator.
func (c *Catalog) GetPosition(archivedSequence, number uint64) generation.Position {
	isConfirmed := c.IsRecoveryConfirmed() && c.recovery.GetConfirmedSequence() <= archivedSequence
	if confirmed := c.recovery.GetConfirmedPosition(); confirmed != nil && !isConfirmed {
		position := generation.ParsePosition(confirmed)
		position.Number = number
		return position
	}
	seals := c.lineage.Seals
	if len(seals) == 0 || archivedSequence < seals[0].Sequence {
		return generation.Position{SealID: c.epochStart, Sequence: archivedSequence, Number: number}
	}
	return c.lineage.GetPosition(archivedSequence, number)
}

// CoversRecord reports whether the catalog has the record of position, or has accepted its loss.
func (c *Catalog) CoversRecord(position generation.Position) bool {
	if position.LineageID != 0 {
		return c.lineage.CoversRecord(position)
	}
	epochStart, lastSequence := position.SealID, c.sequence
	if c.HasGenerations() {
		lastSequence = c.lineage.Seals[0].Sequence - 1
	}
	if count := len(c.lostHistories); count > 0 && epochStart < c.lostHistories[count-1].GetNextNumber() {
		return true
	}
	return position.Sequence <= lastSequence && epochStart <= c.epochStart && c.findEarlyEnd(position) == nil
}

// findEarlyEnd returns the end of an epoch that lacks a position without a lineage, or nil.
func (c *Catalog) findEarlyEnd(position generation.Position) *pb.EpochEnd {
	for _, end := range c.epochEnds {
		isSkipped := end.GetEpochStart() < position.SealID && position.SealID < end.GetNextStart()
		if isSkipped || end.GetEpochStart() == position.SealID && end.GetLastSequence() < position.Sequence {
			return end
		}
	}
	return nil
}

// findLastSharedNumber returns the last number before the recovery that has lacked position. Without one whose
// skipped numbers include that of position, nothing shows where the histories have diverged, and it returns 1.
func (c *Catalog) findLastSharedNumber(position generation.Position) uint64 {
	for _, end := range c.epochEnds {
		if end.GetLastNumber() <= position.Number && position.Number < end.GetNextStart() ||
			position.LineageID == 0 && end == c.findEarlyEnd(position) {
			return max(end.GetLastNumber(), 1)
		}
	}
	return 1
}

// RolledBackNumber is the last number that a lost history shares with this one, until that loss is accepted.
// It is zero without such a history.
func (c *Catalog) RolledBackNumber() uint64 { return c.rolledBackNumber }

// ListLostPositions returns the highest position of each lineage that has set RolledBackNumber.
func (c *Catalog) ListLostPositions() (positions []generation.Position) {
	for _, lost := range c.recovery.GetLostPositions() {
		positions = append(positions, generation.ParsePosition(lost))
	}
	return positions
}

// IsLossRecorded reports whether RecordLostPosition would change nothing.
func (c *Catalog) IsLossRecorded(position generation.Position) bool {
	return c.rolledBackNumber <= c.findLastSharedNumber(position) &&
		slices.ContainsFunc(c.recovery.GetLostPositions(), func(lost *pb.Position) bool {
			return lost.GetLineageId() == position.LineageID && lost.GetNumber() >= position.Number
		})
}

// NewLostPositionEffect is RecordLostPosition for a catalog in use.
func NewLostPositionEffect(position generation.Position) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordLostPosition{RecordLostPosition: position.ToProto()}}
}

// RecordLostPosition sets RolledBackNumber, unless the catalog covers the record of position.
func (c *Catalog) RecordLostPosition(position generation.Position) {
	if c.CoversRecord(position) {
		return
	}
	sharedNumber := c.findLastSharedNumber(position)
	c.rolledBackNumber = min(cmp.Or(c.rolledBackNumber, sharedNumber), sharedNumber)
	state := c.cloneRecovery()
	index := slices.IndexFunc(state.LostPositions, func(lost *pb.Position) bool {
		return lost.GetLineageId() == position.LineageID
	})
	if index < 0 {
		state.LostPositions = append(state.LostPositions, position.ToProto())
	} else if state.LostPositions[index].GetNumber() < position.Number {
		state.LostPositions[index] = position.ToProto()
	}
}

// cloneRecovery returns c.recovery for a modification, which no running checkpoint then sees.
func (c *Catalog) cloneRecovery() *pb.RecoveryState {
	c.recovery = proto.CloneOf(cmp.Or(c.recovery, &pb.RecoveryState{}))
	return c.recovery
}

// RecordUnconfirmedSeal follows a seal of a catalog that is not yet in use. confirmed is the position before that seal.
func (c *Catalog) RecordUnconfirmedSeal(confirmed generation.Position, isFromDisk bool) {
	state := c.cloneRecovery()
	state.ConfirmedSequence, state.ConfirmedPosition = 0, confirmed.ToProto()
	if state.LacksDiskPosition = state.LacksDiskPosition || !isFromDisk; c.IsEpochFromBackup() {
		state.LacksDiskPosition, state.LostPositions = false, nil
	}
}

// NewConfirmRecoveryEffect sets IsRecoveryConfirmed.
func NewConfirmRecoveryEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_ConfirmRecovery{ConfirmRecovery: true}}
}

func (c *Catalog) confirmRecovery() {
	if c.HasGenerations() && !c.IsRecoveryConfirmed() {
		state := c.cloneRecovery()
		state.ConfirmedSequence, state.LacksDiskPosition = c.sequence+1, false
	}
}

// IsRecoveryConfirmed reports whether a leader has heard the nodes since the last seal.
func (c *Catalog) IsRecoveryConfirmed() bool { return c.recovery.GetConfirmedSequence() != 0 }

// HasDiskPosition is false if an unconfirmed recovery has loaded the archive alone.
func (c *Catalog) HasDiskPosition() bool { return !c.recovery.GetLacksDiskPosition() }
