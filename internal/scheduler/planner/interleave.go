package planner

// maxInterleavingWindow bounds the cost of moving a task within its queue.
const maxInterleavingWindow = 2048

// interleaveDemand moves demands[0], which has just got a replica and needs more, to a
// pseudorandom index. Otherwise workers that finish together, as those on one link do,
// would keep getting the same chunks. The window is half the number of parallel
// downloads, and narrows at the end of the queue, where the order by size matters.
func (p *Planner) interleaveDemand(demands []demand) {
	parallelCount := float64(p.fleet.usable.Len())
	if budget := p.settings.OriginBudget; budget > 0 {
		parallelCount = min(parallelCount, parallelCount*budget/p.fleet.getTotalRate())
	}
	moved, current := demands[0], demands[0].task
	window := min(int(parallelCount/2)+1, (len(demands)+1)/2, maxInterleavingWindow)
	seed := getRank(uint32(current.version.ID)) + current.planned[len(current.planned)-1].ID
	index := getRank(seed) % uint32(window)
	copy(demands, demands[1:index+1])
	demands[index] = moved
}
