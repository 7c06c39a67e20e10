package driver

import (
	"sync"
	"time"
)

// minEventBatchTime is how long a batch of events may hold the core's mutex if it got
// the mutex at once. Otherwise it may hold it for as long as it waited.
const minEventBatchTime = 2 * time.Millisecond

// EventQueue holds the events of nodes, of which thousands can be due at once. A
// cycle or a commit waits for one batch of each queue instead of for all events,
// and the queue keeps its share of the mutex while long cycles follow each other.
type EventQueue struct {
	driver *Driver
	mutex  sync.Mutex
	// pending starts with the event whose caller runs the next batch.
	pending []*queuedEvent
}

type queuedEvent struct {
	run func(View)
	// isDone receives false if the event has instead become the first of its queue.
	isDone chan bool
}

// addEvent reports whether the event is the first.
func (q *EventQueue) addEvent(event *queuedEvent) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, event)
	return len(q.pending) == 1
}

func (q *EventQueue) countPending() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending)
}

// removeFirst returns the new first event, or nil.
func (q *EventQueue) removeFirst() *queuedEvent {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending[0], q.pending = nil, q.pending[1:]
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[0]
}

// WaitForWorkerEvents returns at once, unless the core is far behind the workers' events.
func (d *Driver) WaitForWorkerEvents() {
	const maxBacklog = 256
	if d.WorkerQueue.countPending() > maxBacklog {
		d.WorkerQueue.RunEvent(func(View) {})
	}
}

// RunEvent is Driver.RunEvent through the queue. The event may run on another caller's goroutine.
func (q *EventQueue) RunEvent(run func(View)) {
	next := &queuedEvent{run: run, isDone: make(chan bool, 1)}
	if !q.addEvent(next) && <-next.isDone {
		return
	}
	var finished []*queuedEvent
	requestedAt := time.Since(q.driver.startTime)
	q.driver.RunEvent(func(view View) {
		for deadline := view.Now + max(minEventBatchTime, view.Now-requestedAt); next != nil && view.Now < deadline; view.Now = time.Since(q.driver.startTime) {
			next.run(view)
			finished, next = append(finished, next), q.removeFirst()
		}
	})
	for _, event := range finished {
		event.isDone <- true
	}
	if next != nil {
		next.isDone <- false
	}
}
