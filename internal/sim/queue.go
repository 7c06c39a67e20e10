package sim

import (
	"time"
)

// receiver is the target of an event. Messages are pointers, so scheduling one
// allocates nothing.
type receiver interface{ receive(message any) }

// callback is a receiver for events that are too rare to need a type.
type callback func()

func (c callback) receive(any) { c() }

// eventKey orders events by time, and then by the order of scheduling.
type eventKey struct {
	at       time.Duration
	sequence uint64
}

func (k eventKey) precedes(other eventKey) bool {
	return k.at < other.at || k.at == other.at && k.sequence < other.sequence
}

type event struct {
	eventKey
	// owner is the process that handles the event, if any. The event waits while
	// the owner is paused, and is lost if the owner has crashed.
	owner    *process
	receiver receiver
	message  any
}

// heapEntry has no pointers, so sifting needs no write barriers.
type heapEntry struct {
	eventKey
	slot int32
}

const heapArity = 4

// eventQueue is a priority queue with a fast path. Most events are messages with
// the same latency, which are scheduled in time order and need only a ring buffer.
type eventQueue struct {
	// ring has a power-of-two length. head and tail are not reduced modulo it.
	ring       []event
	head, tail int
	heap       []heapEntry
	slots      []event
	freeSlots  []int32
}

// pushOrdered adds an event that no earlier pushOrdered event follows.
func (q *eventQueue) pushOrdered(e event) {
	if q.tail-q.head == len(q.ring) {
		grown := make([]event, max(1024, 2*len(q.ring)))
		for index := q.head; index < q.tail; index++ {
			grown[index&(len(grown)-1)] = q.ring[index&(len(q.ring)-1)]
		}
		q.ring = grown
	}
	q.ring[q.tail&(len(q.ring)-1)] = e
	q.tail++
}

func (q *eventQueue) push(e event) {
	entry := heapEntry{e.eventKey, int32(len(q.slots))}
	if last := len(q.freeSlots) - 1; last >= 0 {
		entry.slot, q.freeSlots = q.freeSlots[last], q.freeSlots[:last]
		q.slots[entry.slot] = e
	} else {
		q.slots = append(q.slots, e)
	}
	index := len(q.heap)
	q.heap = append(q.heap, entry)
	for index > 0 && entry.precedes(q.heap[(index-1)/heapArity].eventKey) {
		q.heap[index] = q.heap[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	q.heap[index] = entry
}

// pop removes the earliest event. The queue must not be empty.
func (q *eventQueue) pop() (e event) {
	if q.head < q.tail {
		if first := &q.ring[q.head&(len(q.ring)-1)]; len(q.heap) == 0 || first.precedes(q.heap[0].eventKey) {
			e, *first = *first, event{}
			q.head++
			return e
		}
	}
	slot := q.heap[0].slot
	e, q.slots[slot] = q.slots[slot], event{}
	q.freeSlots = append(q.freeSlots, slot)
	q.removeRoot()
	return e
}

func (q *eventQueue) removeRoot() {
	entry := q.heap[len(q.heap)-1]
	heap := q.heap[:len(q.heap)-1]
	q.heap = heap
	if len(heap) == 0 {
		return
	}
	index := 0
	for first := 1; first < len(heap); first = index*heapArity + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, len(heap)); child++ {
			if heap[child].precedes(heap[least].eventKey) {
				least = child
			}
		}
		if !heap[least].precedes(entry.eventKey) {
			break
		}
		heap[index], index = heap[least], least
	}
	heap[index] = entry
}
