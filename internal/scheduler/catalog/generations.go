package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reserves the generations, and keeps the history that identifies the records. See package generation.

// generationsCommandVersion is the first command version with generations. Below it, numbers are consecutive.
const generationsCommandVersion = 6

// HasGenerations is false only while the log or the archive of an earlier release is replayed.
func (c *Catalog) HasGenerations() bool { return len(c.lineage.Seals) > 0 }

// History returns the identity of the records so far. It must not be modified, and is empty unless HasGenerations.
func (c *Catalog) History() *generation.History { return &c.lineage }

// Anchor is zero unless HasGenerations.
func (c *Catalog) Anchor() generation.Anchor { return c.anchor }

// SetAnchor precedes a seal of a catalog that is not yet in use.
func (c *Catalog) SetAnchor(anchor generation.Anchor) { c.anchor = anchor }

// GetReservationDebt returns how far the reserved generations are ahead of their average rate, at the cluster's
// elapsed time. It is negative while a burst is permitted.
func (c *Catalog) GetReservationDebt(elapsed time.Duration) time.Duration {
	return c.nextReservation - elapsed
}

// FirstSealedNumber is the lowest VisibleFrom of a version that the last recovery may have shown for the first time.
func (c *Catalog) FirstSealedNumber() uint64 { return cmp.Or(c.firstSealedNumber, c.epochStart) }

// Generation is the one that its decision or the withdrawal of that has reserved, or zero.
func (c Change) Generation() uint64 { return c.generation }

// NewReserveEffect reserves an empty generation.
func NewReserveEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_ReserveGeneration{ReserveGeneration: true}}
}

// MayReserveGeneration takes an effect of the API.
func MayReserveGeneration(effect *pb.CatalogEffect) bool {
	if submission := effect.GetSubmitChange(); submission != nil {
		return submission.GetSupersede() != 0 || len(submission.GetAdds())+len(submission.GetChange().GetRemoves()) == 0
	}
	return effect.GetCancelChange() != nil || effect.GetCreateDataset() != nil || effect.GetDeleteDataset() != nil
}

// reserveGeneration returns the generation that all effects of the current command share, or zero unless
// HasGenerations.
func (c *Catalog) reserveGeneration() uint64 {
	if !c.HasGenerations() {
		return 0
	}
	if c.commit.Generation == 0 {
		c.commit.Generation = c.lineage.Generation + 1
	}
	if c.commit.Generation > c.lineage.Generation {
		c.lineage.ReserveGeneration()
		c.nextReservation += generation.Interval
	}
	c.lastNumber = max(c.lastNumber, generation.GetFirstNumber(c.commit.Generation))
	return c.commit.Generation
}

// takeStampNumber returns the number of the first snapshot that shows a new stamp or dataset.
func (c *Catalog) takeStampNumber() uint64 {
	if !c.HasGenerations() {
		return c.takeNumber()
	}
	return generation.GetFirstNumber(c.reserveGeneration())
}

// takeChangeNumber returns the number at which a decided change ends. That is the one of its own generation, whichever
// commit or seal publishes it, so that equal generations have equal contents in every history.
func (c *Catalog) takeChangeNumber(change Change) uint64 {
	if number := c.takeNumber(); change.generation == 0 {
		return number
	}
	return generation.GetFirstNumber(change.generation)
}

// applyCommandVersion starts the generations with the first record of generationsCommandVersion. Their first has the
// contents of the last earlier number, and the changes that are decided by then share the second.
func (c *Catalog) applyCommandVersion(version uint32) error {
	if version < generationsCommandVersion || c.HasGenerations() {
		return c.raiseCommandVersion(version)
	}
	anchor, err := generation.NewAnchor(max(c.commit.Number, c.lastNumber), time.UnixMilli(c.commit.UnixMilliseconds))
	if err != nil {
		return Errorf(Conflict, "%v", err)
	}
	if err := c.raiseCommandVersion(version); err != nil {
		return err
	}
	// A replay must give the same ID, and another conversion of the same state a different one.
	id := sha256.Sum256(fmt.Appendln(nil, c.clusterID, c.sequence, c.digest, c.commit.Number, c.commit.UnixMilliseconds))
	c.lineage.Sequence = c.sequence
	c.lineage.StartLineage(binary.BigEndian.Uint64(id[:])|1, anchor.Generation, nil)
	c.anchor, c.nextReservation = anchor.PermitBurst(), c.commit.Elapsed-generation.InitialBurst
	c.takeNumber()
	c.lastNumber = generation.GetFirstNumber(anchor.Generation)
	for change := range c.PendingChanges() {
		if change.IsDecided() {
			c.preserveChange(change)
			change.generation = c.reserveGeneration()
			c.updateChangeDigest(change)
		}
	}
	return nil
}

// appendSeal returns the first number of the seal's generation.
func (c *Catalog) appendSeal(seal *pb.BeginEpoch) (uint64, error) {
	if next := max(c.lineage.Generation+1, seal.GetMinGeneration()); next > generation.MaxGeneration {
		return 0, Errorf(Conflict, "generation %d: %v", next, generation.ErrExhausted)
	}
	if seal.GetStartsLineage() {
		var seen []generation.Position
		for _, id := range seal.GetSeenLineageIds() {
			seen = append(seen, generation.Position{LineageID: id})
		}
		c.lineage.StartLineage(seal.GetSealId(), seal.GetMinGeneration(), seen)
	} else {
		c.lineage.AppendSeal(seal.GetSealId(), seal.GetMinGeneration())
	}
	// The seal may be at the anchor's bound, which no burst may pass.
	c.nextReservation = c.commit.Elapsed + generation.MaxDebt
	c.commit.Number, c.commit.Generation = generation.GetFirstNumber(c.lineage.Generation), c.lineage.Generation
	if c.recoveredSequence == 0 || c.firstSealedNumber == 0 {
		c.firstSealedNumber = c.commit.Number
	}
	for change := range c.PendingChanges() {
		if change.IsDecisionInForce() {
			c.firstSealedNumber = min(c.firstSealedNumber, generation.GetFirstNumber(change.generation))
		}
	}
	return c.takeNumber(), nil
}

// hashRecord extends the history, unless the record was a seal and has done so.
func (c *Catalog) hashRecord(record *pb.CatalogRecord) {
	if c.HasGenerations() && c.lineage.Sequence < c.sequence {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(record) // Its effect has been decoded or built.
		c.lineage.AppendRecord(encoded)
		c.lineage.TrimHashes(c.limits.recordHashes)
	}
}

func (c *Catalog) encodeLineage() *pb.CatalogHistory {
	if !c.HasGenerations() {
		return nil
	}
	encoded := &pb.CatalogHistory{
		SupersededLineageIds: c.lineage.SupersededLineageIDs, Hashes: slices.Clip(c.lineage.Hashes),
		Generation: c.lineage.Generation, NextReservationNanoseconds: int64(c.nextReservation),
		FirstSealedNumber: c.firstSealedNumber, LastExpiredNumber: c.lastExpiredNumber,
		AnchorGeneration: c.anchor.Generation, AnchorUnixMilliseconds: c.anchor.Time.UnixMilli(),
	}
	for _, seal := range c.lineage.Seals {
		encoded.Seals = append(encoded.Seals, &pb.CatalogSeal{
			Id: seal.ID, LineageId: seal.LineageID, Sequence: seal.Sequence,
			PreviousGeneration: seal.PreviousGeneration, Generation: seal.Generation,
		})
	}
	return encoded
}

func (c *Catalog) loadLineage(encoded *pb.CatalogHistory) {
	if encoded == nil {
		return
	}
	c.lineage = generation.History{
		SupersededLineageIDs: encoded.GetSupersededLineageIds(), Hashes: slices.Clip(encoded.GetHashes()),
		Sequence: c.sequence, Generation: encoded.GetGeneration(),
	}
	for _, seal := range encoded.GetSeals() {
		c.lineage.Seals = append(c.lineage.Seals, generation.Seal{
			ID: seal.GetId(), LineageID: seal.GetLineageId(), Sequence: seal.GetSequence(),
			PreviousGeneration: seal.GetPreviousGeneration(), Generation: seal.GetGeneration(),
		})
	}
	c.anchor.Generation, c.anchor.Time = encoded.GetAnchorGeneration(), time.UnixMilli(encoded.GetAnchorUnixMilliseconds())
	c.firstSealedNumber, c.lastExpiredNumber = encoded.GetFirstSealedNumber(), encoded.GetLastExpiredNumber()
	c.nextReservation = time.Duration(encoded.GetNextReservationNanoseconds())
}
