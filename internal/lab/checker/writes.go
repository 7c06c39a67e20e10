package checker

// timedScan is a scan that found growth, and the time at which it finished.
type timedScan struct {
	*DiskScan
	finished Time
}

func (t transfer) getExcess(bytesPerSecond float64) float64 {
	return float64(t.bytes) - bytesPerSecond*(t.end-t.start).Duration().Seconds()
}

// findLargestWriteExcess returns the consecutive scans in which the growth of the
// downloaded files most exceeds the worker's budget, by Kadane's algorithm.
func (c *Checker) findLargestWriteExcess(worker *workerState) transfer {
	rate := worker.DownloadBudget
	var current, largest transfer
	for _, scan := range worker.growthScans {
		growth := transfer{scan.PreviousStarted, scan.finished, scan.Written}
		for version, bytes := range scan.WrittenByVersion {
			if c.isBuiltLocally(worker, version) {
				growth.bytes -= bytes
			}
		}
		current.end, current.bytes = growth.end, current.bytes+growth.bytes
		if growth.getExcess(rate) > current.getExcess(rate) {
			current = growth
		}
		if current.getExcess(rate) > largest.getExcess(rate) {
			largest = current
		}
	}
	return largest
}

// isBuiltLocally tells whether a worker could write a version without downloading
// it: it had the same bytes, or it had the base and requested the patch.
func (c *Checker) isBuiltLocally(worker *workerState, version uint64) bool {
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
