package scheduler

import (
	"sync"
	"time"
)

// minEventBatchTime is how long a batch of events may hold the core's mutex if it got
// the mutex at once. Otherwise it may hold it for as long as it waited.
const minEventBatchTime = 2 * time.Millisecond

// eventQueue holds the events of nodes, of which thousands can be due at once. A
// cycle or a commit waits for one batch of each queue instead of for all events,
// and the queue keeps its share of the mutex while long cycles follow each other.
type eventQueue struct {
	mutex sync.Mutex
	// pending starts with the event whose caller runs the next batch.
	pending []*queuedEvent
}

type queuedEvent struct {
	run func(now time.Duration)
	// isDone receives false if the event has instead become the first of its queue.
	isDone chan bool
}

// addEvent reports whether the event is the first.
func (q *eventQueue) addEvent(event *queuedEvent) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, event)
	return len(q.pending) == 1
}

func (q *eventQueue) countPending() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending)
}

// removeFirst returns the new first event, or nil.
func (q *eventQueue) removeFirst() *queuedEvent {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending[0], q.pending = nil, q.pending[1:]
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[0]
}

// waitForWorkerEvents returns at once, unless the core is far behind the workers' events.
func (s *server) waitForWorkerEvents() {
	const maxBacklog = 256
	if s.workerQueue.countPending() > maxBacklog {
		s.runQueuedEvent(&s.workerQueue, func(time.Duration) {})
	}
}

// runQueuedEvent is runEvent through queue. The event may run on another caller's goroutine.
func (s *server) runQueuedEvent(queue *eventQueue, run func(now time.Duration)) {
	next := &queuedEvent{run: run, isDone: make(chan bool, 1)}
	if !queue.addEvent(next) && <-next.isDone {
		return
	}
	var finished []*queuedEvent
	requestedAt := time.Since(s.startTime)
	s.runEvent(func(now time.Duration) {
		for deadline := now + max(minEventBatchTime, now-requestedAt); next != nil && now < deadline; now = time.Since(s.startTime) {
			next.run(now)
			finished, next = append(finished, next), queue.removeFirst()
		}
	})
	for _, event := range finished {
		event.isDone <- true
	}
	if next != nil {
		next.isDone <- false
	}
}
