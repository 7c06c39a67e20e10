package catalog

import (
	"slices"
	"sort"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file divides the rollback of a dataset into several changes if the fleet cannot hold both generations of its chunks.

// maxRollbackSteps is the number of changes into which a rollback divides the keys of a dataset.
const maxRollbackSteps = 1000

// needsSteps reports whether the additions fit only after removals have freed space.
func (c *Catalog) needsSteps(rollback Rollback, dataset Dataset, whole contents) bool {
	// With too few operators, no step would become visible either.
	if len(rollback.SpareBytes) < dataset.replicas || dataset.visibleChunks == 0 || sumCharges(whole.adds, 0) == 0 {
		return false
	}
	var spareBytes int64
	spareByBlockSize := map[uint32][]int64{}
	for index, operatorBytes := range rollback.SpareBytes {
		var blockSize uint32
		if rollback.BlockSizes != nil {
			blockSize = rollback.BlockSizes[index]
		}
		spareBytes, spareByBlockSize[blockSize] = spareBytes+operatorBytes, append(spareByBlockSize[blockSize], operatorBytes)
	}
	// These count copies of all additions, because their charge depends on the block size.
	var spareCopies, usableCopies float64
	for blockSize, operators := range spareByBlockSize {
		var pendingBytes int64
		for change := range c.PendingChanges() {
			pendingBytes += max(sumCharges(change.adds, blockSize)-sumCharges(change.removes, blockSize), 0) * int64(change.dataset.replicas)
		}
		addedBytes, freeShare := float64(sumCharges(whole.adds, blockSize)), 1-float64(pendingBytes)/float64(max(spareBytes, 1))
		for _, operatorBytes := range operators {
			copies := float64(operatorBytes) / addedBytes
			// An operator holds at most one copy of a chunk.
			spareCopies, usableCopies = spareCopies+copies*freeShare, usableCopies+min(copies, 1)
		}
	}
	return min(spareCopies, usableCopies) < float64(dataset.replicas)
}

func sumCharges(versions []Version, blockSize uint32) (charge int64) {
	spec := &pb.WorkerSpec{BlockSize: blockSize}
	for _, version := range versions {
		charge += nodeprotocol.GetCopyCharge(spec, version.size)
	}
	return charge
}

// divideIntoSteps takes its bounds from former alone, so that a repeated rollback joins the steps that are still pending.
func (c contents) divideIntoSteps(former Dataset) (steps []contents) {
	var chunks []Version
	if !former.IsZero() {
		chunks = slices.Collect(former.visible.Values())
	}
	chunksPerStep, previousIndex := 1+len(chunks)/maxRollbackSteps, -1
	for group := range c.iterateGroups {
		stepIndex := sort.Search(len(chunks), func(index int) bool { return chunks[index].end > group.replace[0].start }) / chunksPerStep
		if stepIndex != previousIndex {
			steps, previousIndex = append(steps, contents{}), stepIndex
		}
		steps[len(steps)-1].appendGroup(group)
	}
	return steps
}
