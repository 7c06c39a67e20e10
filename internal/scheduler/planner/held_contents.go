package planner

// A worker that holds a version's bytes needs neither a transfer nor space for it. So such a change,
// like a revert within the retention, proceeds while downloads are paused.

// serveHeldContents replaces serveDemands while downloads are paused.
func (d *dispatcher) serveHeldContents() {
	for _, reason := range changeReasons {
		queue := &d.queues.byReason[reason]
		for index := 0; index < len(queue.demands) && d.canContinue(); index++ {
			entry := &queue.demands[index]
			if d.now < entry.holderCheckAt || entry.task.queuedAs != reason {
				continue
			}
			if !d.fleet.isContentHeld(entry.task.version) {
				entry.holderCheckAt = d.now + d.settings.HeartbeatInterval
			} else if d.serveDemand(entry.task, reason, 0) == demandEnded {
				entry.task.queuedAs = noReason
			}
		}
	}
}

// placeOnContentHolder is placeReplica for a pause of downloads. It uses a draining holder if the floor
// needs it, because no other worker can get the bytes.
func (d *dispatcher) placeOnContentHolder(task *task, c *replicaSummary, r *request) demandOutcome {
	r.acceptsFailing = len(task.failedOn) == 0
	sources := d.state.FindLocalSources(task.version)
	for _, acceptsDraining := range []bool{false, !r.isExtra} {
		r.acceptsDraining = acceptsDraining
		for _, source := range sources {
			if holder := d.fleet.getNode(source.Worker); hasSameBytes(source) && d.selector.canBuildLocally(r, source) {
				quoted := d.fleet.model.quoteLocalBuild(r.reason, holder, task.version.Size(), 0)
				d.assign(task, r.reason, &quoted, nil)
				c.incoming = append(c.incoming, source.Worker)
				return demandContinues
			}
		}
	}
	return demandBlocked
}
