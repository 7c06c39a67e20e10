package router

import "context"

// reconnectWatcher tells a waiting read when a worker that it could not reach has
// accepted a connection. Otherwise the oldest reads, whose backoff is the longest,
// would be the last to return.
type reconnectWatcher struct {
	// workers is nil until the first failed dial.
	workers chan *Worker
	// stops is by worker name.
	stops map[string]func() bool
}

// watchWorker has no effect unless the attempt failed to dial.
func (w *reconnectWatcher) watchWorker(failed *attempt) {
	if failed.dialErr == nil {
		return
	}
	if w.workers == nil {
		w.workers, w.stops = make(chan *Worker, 1), map[string]func() bool{}
	}
	worker, workers := failed.worker, w.workers
	if stop := w.stops[worker.Name]; stop != nil {
		stop()
	}
	w.stops[worker.Name] = context.AfterFunc(failed.dialErr.Reconnected, func() {
		select {
		case workers <- worker:
		default:
		}
	})
}

// stopWatching also discards an event that has not been received.
func (w *reconnectWatcher) stopWatching() {
	for _, stop := range w.stops {
		stop()
	}
	*w = reconnectWatcher{}
}
