// Package parallel divides a loop among cores.
package parallel

import (
	"runtime"
	"sync"
)

// maxRangeCount leaves the other cores of a large machine to other work.
const maxRangeCount = 16

// RunRanges calls run for consecutive ranges that cover [0, length), and waits for all. No
// range is shorter than minRangeLength, unless it is the only one.
func RunRanges(length, minRangeLength int, run func(start, end int)) {
	count := length / minRangeLength
	if count < 2 {
		run(0, length)
		return
	}
	count = min(count, runtime.GOMAXPROCS(0), maxRangeCount)
	var group sync.WaitGroup
	for index := 1; index < count; index++ {
		group.Go(func() { run(length*index/count, length*(index+1)/count) })
	}
	run(0, length/count)
	group.Wait()
}
