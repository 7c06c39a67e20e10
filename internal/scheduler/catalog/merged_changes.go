package catalog

import (
	"fmt"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file covers the members of a chain of pending changes, which the upgrade from v0.3.0 has merged into one change.

// CheckNotMerged refuses to end the pending change id alone, since that would also end the other members.
func (c *Catalog) CheckNotMerged(id uint64) error {
	merged, isMember := c.mergedChanges.Get(id)
	if !isMember {
		return nil
	}
	return Errorf(Conflict, "change %d cannot end alone: the upgrade merged it with %d other changes into change %d; name that change to end them all, or correct its keys once it is visible",
		id, len(merged.mergedIDs)-1, merged.id)
}

// markReplacedMember reports only the last member as visible. A later member may have replaced the chunks of any other.
func (c *Catalog) markReplacedMember(status *pb.Change) {
	if status.GetState() != pb.ChangeState_CHANGE_STATE_VISIBLE || status.GetSupersededBy() == 0 {
		return
	}
	// recordEndedChange adds the members in ID order, and then the merged change.
	position, _ := c.history.positions.Get(status.GetId())
	if mergedPosition, _ := c.history.positions.Get(status.GetSupersededBy()); position+1 != mergedPosition {
		status.State, status.Snapshot = pb.ChangeState_CHANGE_STATE_SUPERSEDED, 0
		status.Error = fmt.Sprintf("the upgrade merged it into change %d, which has only those of its chunks that no later change replaced", status.GetSupersededBy())
	}
}

// wasPublished reports whether the ended change id is visible, or is a member of a visible change.
func (c *Catalog) wasPublished(id uint64) bool {
	status, _ := c.getStoredChange(id)
	return status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE
}
