package sim

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// registerPart learns the ID of a part, which the cluster chooses.
func (c *checker) registerPart(id uint64) {
	if c.getVersion(id).content != 0 {
		return
	}
	if part := c.newestState.Version(id); !part.IsZero() && part.IsPart() && !part.Parent().IsZero() {
		parent := c.getVersion(part.Parent().ID())
		c.parts[id] = submittedVersion{size: part.Size(), content: c.s.parts.findPart(objectRange{parent.content, part.Offset(), part.Size()})}
	}
}

// checkFloors checks P3 for every byte of a chunk that has just become visible, or whose parts have just been retired.
func (c *checker) checkFloors(chunk *snapshot.Chunk) {
	floor, parts := c.newestState.Dataset(chunk.Dataset()).Replicas(), c.newest.Parts(chunk)
	if len(parts) == 0 {
		c.checkFloor(chunk, floor)
		return
	}
	object, offset := c.getVersion(chunk.Version).content, int64(0)
	for _, part := range parts {
		c.checkFloor(part, floor)
		if part.Root != computeRoot(c.s.parts.findPart(objectRange{object, offset, part.Size})) {
			c.addViolation("P3", "part %d does not have the bytes of version %d from offset %d", part.Version, chunk.Version, offset)
		}
		offset += part.Size
	}
	if offset != chunk.Size {
		c.addViolation("P3", "the parts of version %d in snapshot %d have %d bytes, expected %d", chunk.Version, c.newest.Number(), offset, chunk.Size)
	}
}

// checkJoin requires the floor, both in copies and in operators, or every remaining worker and operator if those are fewer.
// A recovery that repeats the join promises no floor: the inventories must
// have whole copies at more operators than the rarest part, and live workers must have them at no fewer.
func (c *checker) checkJoin(previous *snapshot.Snapshot, joined *snapshot.Chunk) {
	floor := c.newestState.Dataset(joined.Dataset()).Replicas()
	if c.publications[previous.Number()].isRestoring {
		inventoryFloor := floor
		for _, part := range previous.Parts(previous.Version(joined.Version)) {
			inventoryFloor = min(inventoryFloor, c.countRecordedOperators(part.Version)+1)
			floor = min(floor, c.countHolderOperators(c.newest.Version(part.Version)))
		}
		if count := c.countRecordedOperators(joined.Version); count < inventoryFloor {
			c.addViolation("P3", "a recovery joined version %d with whole copies at %d operators, expected at least %d", joined.Version, count, inventoryFloor)
		}
	} else {
		workerCount, operatorCount := c.countRemainingWorkers(previous, joined)
		if count, expected := len(c.listLiveHolders(joined)), min(floor, workerCount); count < expected {
			c.addViolation("P3", "version %d was joined in snapshot %d with %d whole copies, expected %d", joined.Version, c.newest.Number(), count, expected)
		}
		floor = min(floor, operatorCount)
	}
	c.checkFloor(joined, floor)
}

// countRemainingWorkers counts the workers that are not dead, and their operators. A draining worker can get no copy,
// so it counts only while it has one, whole or of a part. Both results are at least 1.
func (c *checker) countRemainingWorkers(
	previous *snapshot.Snapshot, joined *snapshot.Chunk,
) (workerCount, operatorCount int) {
	operators, parts := map[string]bool{}, previous.Parts(previous.Version(joined.Version))
	unretiredStates := []pb.ReplicaState{placement.Assigned, placement.Confirmed, placement.Listed}
	for worker := range c.newestState.Workers() {
		whole := c.newestState.Version(joined.Version).FindReplica(worker)
		hasCopy := !whole.IsZero() && slices.Contains(unretiredStates, whole.State()) ||
			slices.ContainsFunc(parts, func(part *snapshot.Chunk) bool { return slices.Contains(part.Replicas, worker.ID()) })
		if worker.Liveness() != placement.Dead && (!worker.IsDraining() || hasCopy) {
			operators[worker.Operator()] = true
			workerCount++
		}
	}
	return max(workerCount, 1), max(len(operators), 1)
}

// countRecordedOperators includes silent workers. It reads the state, because a snapshot lists no replica during a recovery.
func (c *checker) countRecordedOperators(version uint64) int {
	var operators []string
	for replica := range c.newestState.Version(version).Replicas() {
		host := c.s.workersByName[replica.Worker().Name()]
		if replica.State() != placement.Assigned && c.canCountCopy(host, version) && !slices.Contains(operators, host.Operator) {
			operators = append(operators, host.Operator)
		}
	}
	return len(operators)
}

// isPartOfLostChunk reports whether id is a retired part of a visible chunk that has no live whole copy. It may have
// the only copy of its bytes, so its deletion has to wait for the repair, which has its own limit.
func (c *checker) isPartOfLostChunk(id uint64) bool {
	part := c.newestState.Version(id)
	if part.IsZero() || part.Parent().IsZero() || part.Parent().Phase() != catalog.Visible || part.Parent().HasParts() {
		return false
	}
	whole := c.newest.Version(part.Parent().ID())
	return whole != nil && len(c.listLiveHolders(whole)) == 0
}
