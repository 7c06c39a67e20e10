package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/prefetch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// prefetchGroupLength is the number of reports whose cache misses overlap.
const prefetchGroupLength = 32

// prefetchWorkers takes at most prefetchGroupLength reports. A worker's records leave
// the cache between two of its reports. Each pass follows one level of pointers for
// the whole group (journal/simulator.md).
func (l *leader) prefetchWorkers(reports []*pb.WorkerReport) {
	for _, report := range reports {
		prefetch.LoadRanges(prefetch.LocateValue(report))
	}
	for _, report := range reports {
		prefetch.LoadRanges(prefetch.LocateString(report.GetName()), prefetch.LocateSlice(report.GetProgress()))
	}
	trackers := make([]*workerTracker, 0, prefetchGroupLength)
	for _, report := range reports {
		if tracker := l.workers.byName[report.GetName()]; tracker != nil {
			trackers = append(trackers, tracker)
			prefetch.LoadRanges(prefetch.LocateValue(tracker))
		}
	}
	for _, tracker := range trackers {
		prefetch.LoadRanges(prefetch.LocateValue(tracker.worker), prefetch.LocateValue(tracker.element), prefetch.LocateValue(tracker.queueElement))
	}
	if prefetcher, canPrefetch := l.planner.(interface{ PrefetchWorker(id uint32) }); canPrefetch {
		for _, tracker := range trackers {
			prefetcher.PrefetchWorker(tracker.worker.ID)
		}
	}
}

// LocateStream returns the memory that each report on the stream accesses, for a
// driver that knows of a report in advance.
func (c *Core) LocateStream(id StreamID) prefetch.Range {
	if stream := c.workers.byID[id]; stream != nil {
		return prefetch.LocateValue(stream)
	}
	return prefetch.LocateValue(c.gateways.byID[id])
}
