package sim

import "github.com/fathom-archive/chunksched/internal/prefetch"

// workingSet lists the memory that a process's events access. A fleet exceeds the
// processor's caches, so without a prefetch each event would wait for these ranges
// one after another (journal/simulator.md). An outdated set only costs time.
type workingSet struct {
	length int
	ranges [16]prefetch.Range
}

func (w *workingSet) setRanges(ranges ...prefetch.Range) { w.length = copy(w.ranges[:], ranges) }

func (p *process) prefetchWorkingSet() {
	prefetch.LoadRanges(p.workingSet.ranges[:p.workingSet.length]...)
}

func (p *workerProcess) updateWorkingSet() {
	ranges := append(p.workingSet.ranges[:0], prefetch.LocateValue(p), prefetch.LocateValue(p.stream), p.schedulerRange, prefetch.LocateValue(p.worker))
	if len(p.transfers) > 0 {
		ranges = append(ranges, prefetch.LocateValue(p.host), prefetch.LocateSlice(p.transfers), prefetch.LocateSlice(p.host.audit.wire))
		ranges = p.worker.AppendWorkingSet(ranges)
	}
	p.workingSet.setRanges(ranges...)
}

func (p *gatewayProcess) updateWorkingSet() {
	p.workingSet.setRanges(prefetch.LocateValue(p), prefetch.LocateValue(p.stream), p.schedulerRange, prefetch.LocateValue(p.gateway), prefetch.LocateValue(p.host))
}
