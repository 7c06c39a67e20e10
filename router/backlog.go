package router

// In an outage thousands of reads wait, and each attempt with a goroutine costs about as
// much as an answer. These rules omit those that cannot help (journal/worker-connections.md).

const (
	// A refusal is reused for a heartbeat interval divided by refusalLifetimeDivisor.
	refusalLifetimeDivisor = 16
	// refusalReuseHeartbeats ends before the retry period, so a read always dials before it fails.
	refusalReuseHeartbeats = 2
)

// tryReuseRefusal ends an attempt without a dial, if its worker has just refused other reads.
func (r *Reader) tryReuseRefusal(started *attempt) bool {
	router := r.query.router
	heartbeat := router.selector.Snapshot().Settings().HeartbeatInterval
	if started.connection != nil || router.getTime()-r.query.rank > refusalReuseHeartbeats*heartbeat {
		return false
	}
	refusal := router.pool.GetSharedRefusal(getTarget(started.worker), heartbeat/refusalLifetimeDivisor)
	if refusal == nil {
		return false
	}
	started.setUnreachable(refusal)
	started.abandon, started.abort = func() {}, func() {}
	r.refused = append(r.refused, started)
	return true
}

// isQueuedAtLiveWorker reports whether the newest attempt waits for a connection to a
// worker that is answering. A bypass would only join another replica's queue.
func (r *Reader) isQueuedAtLiveWorker() bool {
	newest := r.attempts[len(r.attempts)-1]
	return newest.isQueued.Load() && r.query.router.pool.HasRecentSuccess(getTarget(newest.worker), r.query.snapshot.Settings().HeartbeatInterval/4)
}
