package checker

import "math"

// timedScan is a scan that found growth, and the time at which it finished.
type timedScan struct {
	*DiskScan
	finished Time
}

// findExcessiveWrites returns consecutive scans, within n cycles, in which the downloaded
// files grew by more than n times cycleBudget.
func (c *Checker) findExcessiveWrites(worker *workerState, cycleBudget float64) (writes transfer, found bool) {
	var windows []transfer
	for _, scan := range worker.growthScans {
		growth := scan.Written
		for version, bytes := range scan.WrittenByVersion {
			if c.isBuiltLocally(worker, version) {
				growth -= bytes
			}
		}
		var extended []transfer
		for _, writes := range append(windows, transfer{start: scan.PreviousStarted}) {
			writes.end, writes.bytes = scan.finished, writes.bytes+growth
			cycleCount := float64(writes.end-writes.start) / float64(c.header.Cycle)
			if float64(writes.bytes) > math.Ceil(cycleCount)*cycleBudget {
				return writes, true
			}
			// A window that is a whole budget short can only fail if a later one does.
			if float64(writes.bytes) > (cycleCount-1)*cycleBudget {
				extended = append(extended, writes)
			}
		}
		windows = extended
	}
	return transfer{}, false
}

// isBuiltLocally tells whether a worker could write a version without downloading
// it: it had the same bytes, or it had the base and requested the patch.
func (c *Checker) isBuiltLocally(worker *workerState, version uint64) bool {
	if part := c.versions[version]; part != nil && part.Parent != 0 {
		return c.hadPart(worker, part)
	}
	hadBytesOf := func(object *objectState) bool {
		for held := range worker.files {
			if held != version && c.objectsByVersion[held].getOriginal() == object.getOriginal() {
				return true
			}
		}
		return false
	}
	for _, object := range c.listPossibleObjects(version) {
		original := object.getOriginal()
		isPatched := original.base != nil && worker.requestedPatches[original.ID]
		if hadBytesOf(original) || isPatched && hadBytesOf(original.base) {
			return true
		}
	}
	return false
}
