package runtimetuner

import (
	"os"
	"runtime/debug"
)

// minHeapGrowth makes collections eight times rarer than the runtime's minimum of 4 MB does.
const minHeapGrowth = 32 << 20

// ballast is never written, so it takes no physical memory.
var ballast []byte

// RaiseMinimumHeap lets a small heap grow by minHeapGrowth between collections. A higher GOGC would multiply a large one too.
func RaiseMinimumHeap() {
	if ballast == nil {
		ballast = make([]byte, minHeapGrowth)
	}
}

// LimitMemory makes the collector keep the process below limit bytes, as far as live data allows. GOMEMLIMIT overrides it.
func LimitMemory(limit int64) {
	// The runtime does not count the program's own pages.
	const programSize = 96 << 20
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit - programSize)
	}
}
