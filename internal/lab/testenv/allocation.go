package testenv

import "runtime"

// MeasureAllocation returns the bytes that the process allocates during run. No parallel test may run meanwhile.
func MeasureAllocation(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
