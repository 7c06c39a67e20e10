package workercore

import "github.com/fathom-archive/chunksched/internal/prefetch"

// AppendWorkingSet appends the memory outside the Core that each range of the first
// download accesses. A driver that interleaves many cores can prefetch it.
func (c *Core) AppendWorkingSet(ranges []prefetch.Range) []prefetch.Range {
	if len(c.queue) == 0 {
		return ranges
	}
	d := c.queue[0]
	return append(ranges,
		prefetch.LocateValue(&c.queue[0]), prefetch.LocateValue(d), prefetch.LocateValue(c.session.status), prefetch.LocateValue(c.spec),
		prefetch.LocateSlice(c.budget.downloads.buckets), prefetch.LocateSlice(c.fetching),
		prefetch.LocateValue(&d.order.Chunk), prefetch.LocateValue(d.order.Chunk), prefetch.LocateString(d.order.Chunk.Url))
}
