package planner

import (
	"github.com/fathom-archive/chunksched/internal/prefetch"
	"github.com/fathom-archive/chunksched/internal/state"
)

// The versions and nodes of a step are rarely in the cache. Each function here that
// takes a queue runs before its head is processed, and follows one more level of
// pointers for each element that is nearer to the head (journal/simulator.md).

// PrefetchWorker may precede ObserveReport, which it only makes faster.
func (p *Planner) PrefetchWorker(id uint32) {
	prefetch.LoadRanges(prefetch.LocateValue(p.fleet.findNode(id)))
}

func prefetchNodes(queue []*node) {
	if len(queue) > 3 {
		prefetch.LoadRanges(prefetch.LocateValue(queue[3]), prefetch.LocateValue(queue[2].worker),
			prefetch.LocateSlice(queue[2].downloads), prefetch.LocateValue(queue[1].worker.Spec))
	}
}

func prefetchVersions(queue []*state.Version) {
	if len(queue) > 3 {
		prefetch.LoadRanges(prefetch.LocateValue(queue[3]), prefetch.LocateSlice(queue[2].Replicas))
		for _, replica := range queue[1].Replicas {
			prefetch.LoadRanges(prefetch.LocateValue(replica.Worker))
		}
	}
}

func prefetchTasks(queue []*task) {
	if len(queue) > 4 {
		prefetch.LoadRanges(prefetch.LocateValue(queue[4]))
		prefetchVersions([]*state.Version{queue[0].version, queue[1].version, queue[2].version, queue[3].version})
	}
}
