package catalog

import (
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file undoes the decision of a change, in two steps. The withdrawal forbids its publication. A
// recovery from an archive without that record would still publish it, so it stays decided until the withdrawal's
// generation is published. It is then reopened, and can again fail, be cancelled, be superseded or give up its replicas.

// NewWithdrawEffect withdraws the decision of a change.
func NewWithdrawEffect(changeID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_WithdrawDecision{WithdrawDecision: changeID}}
}

// NewReopenEffect makes a change undecided whose withdrawal is archived.
func NewReopenEffect(changeID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_ReopenChange{ReopenChange: changeID}}
}

// IsDecisionInForce reports whether the change is decided, and that is not withdrawn.
func (c Change) IsDecisionInForce() bool { return c.IsDecided() && !c.isWithdrawn }

func (c *Catalog) applyWithdrawDecision(id uint64) error {
	change := c.PendingChange(id)
	if change.IsZero() || !change.IsDecisionInForce() || change.deletesDataset {
		return Errorf(Conflict, "change %d has no decision that can be withdrawn", id)
	}
	// A recovery would otherwise publish the later changes of its writer without it.
	for _, withdrawn := range append(change.listSuccessors(), change) {
		if withdrawn.IsDecisionInForce() {
			c.withdrawDecision(withdrawn)
		}
	}
	return nil
}

func (c *Catalog) withdrawDecision(change Change) {
	c.preserveChange(change)
	change.isWithdrawn, change.decidedSequence, change.generation = true, c.sequence+1, c.reserveGeneration()
	c.updateChangeDigest(change)
	c.observer.OnChangeUpdated(change)
}

func (c *Catalog) applyReopenChange(id uint64) error {
	change := c.PendingChange(id)
	if change.IsZero() || !change.isWithdrawn {
		return Errorf(Conflict, "change %d has no withdrawn decision", id)
	}
	c.reopenChange(change)
	return nil
}

// reopenChange ends a change that only its decision has kept pending.
func (c *Catalog) reopenChange(change Change) {
	c.preserveChange(change)
	withdrawn := *change.changeRow
	change.isWithdrawn, change.decidedSequence, change.generation = false, 0, 0
	c.updateChangeDigest(change)
	if change.dataset.deletedBy != 0 {
		c.cancelChangeAt(change, &pb.Change{Error: deletedDatasetMessage}, c.takeChangeNumber(Change{&withdrawn}))
		return
	}
	for _, version := range change.adds {
		if version.Object() == ObjectWrong {
			c.abortChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_FAILED, Error: version.describeWrongObject()})
			return
		}
	}
	c.observer.OnChangeUpdated(change)
}
