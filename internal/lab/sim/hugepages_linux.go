package sim

import (
	"runtime"
	"syscall"
)

// adviseHugePages asks for huge pages for the next byteCount bytes of heap. A large
// run touches every node's memory once per heartbeat, so it is bound by TLB and
// cache misses; see journal/simulator.md. The block is never written and takes no
// memory: the heap reuses its addresses, which keep the advice.
func adviseHugePages(byteCount int) {
	// A kernel without huge pages refuses, and the run is only slower.
	_ = syscall.Madvise(make([]byte, byteCount), syscall.MADV_HUGEPAGE)
	runtime.GC()
}
