package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// EpochStart is the first number of the current epoch, or zero before the first recovery.
func (c *Catalog) EpochStart() uint64 { return c.epochStart }

// RecoveredSequence is the last sequence before the earliest unfinished recovery, or zero if there is none. A node with
// a higher one has seen a longer archive. After a backup, whose loss is accepted, it is math.MaxUint64.
func (c *Catalog) RecoveredSequence() uint64 { return c.recoveredSequence }

// IsEpochFromBackup reports whether the current epoch began with the restore of a backup, or another accepted loss.
func (c *Catalog) IsEpochFromBackup() bool {
	return len(c.lostHistories) > 0 && c.lostHistories[len(c.lostHistories)-1].GetNextNumber() == c.epochStart
}

// IsRecoveringFromLoss reports whether an unfinished recovery began with an accepted loss.
func (c *Catalog) IsRecoveringFromLoss() bool { return c.recoveredSequence == math.MaxUint64 }

// LostHistories returns the accepted losses, oldest first. The result must not be modified.
func (c *Catalog) LostHistories() []*pb.LostHistory { return c.lostHistories }

// EpochEnds returns the ends that recoveries have recorded from command version 5 on, oldest first. The result must not be modified.
func (c *Catalog) EpochEnds() []*pb.EpochEnd { return c.epochEnds }

// IsOfOtherBranch reports whether backup, which has this cluster's ID, is from a history that this one neither continues nor has lost.
func (c *Catalog) IsOfOtherBranch(backup *Catalog) bool {
	isUnknown := func(lost *pb.LostHistory) bool {
		return !slices.ContainsFunc(c.lostHistories, func(known *pb.LostHistory) bool { return known.GetLastKnownNumber() == lost.GetLastKnownNumber() })
	}
	return !c.isLostNumber(backup.lastNumber) && (backup.lastNumber > c.lastNumber || slices.ContainsFunc(backup.lostHistories, isUnknown))
}

// The next two methods have no record. They take a catalog that is not yet in use, and whose checkpoint a seal stores.

// InheritUploads makes IsInheritedUpload true for every upload.
func (c *Catalog) InheritUploads() {
	for _, entry := range c.uploads.Values() {
		entry.isInherited = true
		c.setUpload(entry)
	}
}

// BecomeCopy takes another cluster ID. It forgets the source's uploads, which no collection then deletes, and the source's workers.
func (c *Catalog) BecomeCopy(clusterID string) {
	c.clusterID, c.roster = clusterID, nil
	c.uploads.Clear()
}

// NewEndRecoveryEffect resets RecoveredSequence.
func NewEndRecoveryEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_EndRecovery{EndRecovery: true}}
}

// Epoch orders the seals of an archive. It is zero before the first recovery, and then the generation of the last
// seal. Earlier releases counted recoveries instead, in the high bits of each number.
func (c *Catalog) Epoch() uint64 {
	if seals := c.lineage.Seals; len(seals) > 1 {
		return seals[len(seals)-1].Generation
	}
	return c.getFormerEpoch()
}

// getFormerEpoch returns the epoch of the last number before the generations.
func (c *Catalog) getFormerEpoch() uint64 {
	if !c.HasGenerations() {
		return nodeprotocol.GetEpoch(c.lastNumber)
	}
	return nodeprotocol.GetEpoch(generation.GetFirstNumber(c.lineage.Seals[0].Generation) - 1)
}

// takeEpochNumber returns the first number of the epoch that effect begins.
func (c *Catalog) takeEpochNumber(effect *pb.BeginEpoch) (uint64, error) {
	if c.HasGenerations() {
		return c.appendSeal(effect)
	}
	if epoch := nodeprotocol.GetEpoch(c.commit.Number); epoch <= c.Epoch() {
		return 0, Errorf(Conflict, "epoch %d does not follow epoch %d", epoch, c.Epoch())
	}
	return c.takeNumber(), nil
}

// listChangesByDecision returns the pending changes in the order in which a leader would end them.
func (c *Catalog) listChangesByDecision() []Change {
	changes := c.pendingChanges.Values()
	if c.HasGenerations() {
		// The deletion of a dataset follows the end of its other changes.
		getRank := func(change Change) uint64 {
			if change.IsDecisionInForce() {
				return change.decidedSequence
			}
			return 0
		}
		slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(getRank(a), getRank(b)) })
	}
	return changes
}

func (c *Catalog) applyBeginEpoch(effect *pb.BeginEpoch) error {
	first, err := c.takeEpochNumber(effect)
	if err != nil {
		return err
	}
	hasLostHistory := effect.GetLastKnownNumber() != 0
	c.epochStart = first
	for _, lastID := range []*uint64{&c.lastVersion, &c.lastChange, &c.lastDataset} {
		*lastID = max(first, *lastID+generation.SealIDGap)
	}
	if c.recoveredSequence = cmp.Or(c.recoveredSequence, c.sequence); hasLostHistory {
		c.recoveredSequence = math.MaxUint64
		c.lostHistories = append(slices.Clip(c.lostHistories), &pb.LostHistory{LastKnownNumber: effect.GetLastKnownNumber(), NextNumber: first})
	}
	if c.heldSince != 0 {
		c.heldSince = first
	}
	for _, change := range c.listChangesByDecision() {
		switch {
		case !change.IsPending():
			// It has ended with an earlier change of its writer.
		case change.IsDecisionInForce():
			c.publishChange(change)
		case hasLostHistory:
			// It may have been cancelled after the backup, so neither it nor its job's retry may publish it.
			c.cancelChange(change, &pb.Change{Error: "it was pending in the restored backup, and its outcome is unknown"})
		case change.isWithdrawn:
			c.reopenChange(change)
		}
	}
	for _, entry := range c.uploads.Values() {
		entry.usedAt, entry.isInherited = c.commit.Elapsed, entry.isInherited || hasLostHistory
		c.setUpload(entry)
	}
	return nil
}

func (c *Catalog) isLostNumber(number uint64) bool {
	return ContainsNumber(c.ListLostNumbers(), number)
}
