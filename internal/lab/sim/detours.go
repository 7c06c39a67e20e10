package sim

// This file models a gateway's detour through a scheduler, without a limit on its bandwidth.

func (h *workerHost) needsDetour() bool { return h.s.now < h.directCutUntil && !h.Class.IsBehindNAT }

// findDetour returns the path through the first scheduler that reaches both the gateway and the worker.
func (p *gatewayProcess) findDetour(worker *workerHost) (detour path, isFound bool) {
	s := p.s
	for _, scheduler := range s.log.hosts {
		isRunning := scheduler.process != nil && !scheduler.process.isPaused()
		if isRunning && worker.process != nil && !p.isPartitionedFrom(scheduler) && !worker.process.isPartitionedFrom(scheduler) {
			delay := s.getLatency(p.site, scheduler.site) + s.getLatency(scheduler.site, worker.Site) - s.getLatency(p.site, worker.Site)
			return path{extraDelay: max(delay, 0)}, true
		}
	}
	return path{}, false
}
