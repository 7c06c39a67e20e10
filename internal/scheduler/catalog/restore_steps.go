package catalog

import (
	"slices"
	"sort"
)

// This file divides the rollback of a dataset into several changes if the fleet cannot hold both generations of its chunks.

// maxRollbackSteps is the number of changes into which a rollback divides the keys of a dataset.
const maxRollbackSteps = 1000

// needsSteps reports whether the additions fit only after removals have freed space.
func (c *Catalog) needsSteps(rollback Rollback, dataset Dataset, whole contents) bool {
	if len(rollback.SpareBytes) == 0 || dataset.visibleChunks == 0 {
		return false
	}
	addedBytes := sumSizes(whole.adds)
	var spareBytes, usableBytes int64
	for _, operatorBytes := range rollback.SpareBytes {
		// An operator holds at most one copy of a chunk.
		spareBytes, usableBytes = spareBytes+operatorBytes, usableBytes+min(operatorBytes, addedBytes)
	}
	for change := range c.PendingChanges() {
		spareBytes -= max(change.addedBytes-sumSizes(change.removes), 0) * int64(change.dataset.replicas)
	}
	// With too few operators, no step would become visible either.
	return len(rollback.SpareBytes) >= dataset.replicas && addedBytes*int64(dataset.replicas) > max(min(spareBytes, usableBytes), 0)
}

func sumSizes(versions []Version) (byteCount int64) {
	for _, version := range versions {
		byteCount += version.size
	}
	return byteCount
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
