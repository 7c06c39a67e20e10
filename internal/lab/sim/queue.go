package sim

import (
	"math/bits"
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

func (k eventKey) precedes(other eventKey) bool { return k.computeBorrow(other) == 1 }

// computeBorrow returns 1 if k precedes other, and else 0, without a branch. No time is negative.
func (k eventKey) computeBorrow(other eventKey) int {
	_, borrow := bits.Sub64(k.sequence, other.sequence, 0)
	_, borrow = bits.Sub64(uint64(k.at), uint64(other.at), borrow)
	return int(borrow)
}

type event struct {
	eventKey
	// owner is the process that handles the event, if any. The event waits while
	// the owner is paused, and is lost if the owner has crashed.
	owner    *process
	receiver receiver
	message  any
}

// moveFrom copies source and clears its message. A struct assignment would read
// freshly written fields with wider loads, which stalls the processor.
func (e *event) moveFrom(source *event) {
	e.at, e.sequence, e.owner, e.receiver, e.message = source.at, source.sequence, source.owner, source.receiver, source.message
	source.message = nil
}

// heapEntry has no pointers, so sifting needs no write barriers.
type heapEntry struct {
	eventKey
	// slot is an index into eventQueue.slots, or the complement of one into eventQueue.rings.
	slot int32
}

const (
	heapArity = 4
	// maxRings bounds the linear search for the ring of a delay.
	maxRings = 32
)

// eventRing is a FIFO buffer of the events that were scheduled with one delay,
// which are therefore in ascending order.
type eventRing struct {
	delay time.Duration
	// events has a power-of-two length. head and tail are not reduced modulo it.
	events     []event
	head, tail int
}

func (r *eventRing) getLength() int { return r.tail - r.head }

// getEvent returns the event at offset from the head.
func (r *eventRing) getEvent(offset int) *event { return &r.events[(r.head+offset)&(len(r.events)-1)] }

func (r *eventRing) push(e *event) {
	if r.getLength() == len(r.events) {
		grown := make([]event, max(64, 2*len(r.events)))
		for offset := range r.events {
			grown[offset] = *r.getEvent(offset)
		}
		*r = eventRing{events: grown, tail: len(r.events)}
	}
	r.getEvent(r.getLength()).moveFrom(e)
	r.tail++
}

func (r *eventRing) pop(e *event) {
	e.moveFrom(r.getEvent(0))
	r.head++
	if r.head == r.tail {
		// The start of the buffer is more likely to be in the cache.
		r.head, r.tail = 0, 0
	}
}

// eventQueue is a priority queue with a fast path.
type eventQueue struct {
	// rings hold the stream messages, which are most events. The heap has only the
	// first event of each ring.
	rings     []eventRing
	heap      []heapEntry
	slots     []event
	freeSlots []int32
}

func (q *eventQueue) push(e *event) {
	entry := heapEntry{e.eventKey, int32(len(q.slots))}
	if last := len(q.freeSlots) - 1; last >= 0 {
		entry.slot, q.freeSlots = q.freeSlots[last], q.freeSlots[:last]
	} else {
		q.slots = append(q.slots, event{})
	}
	q.slots[entry.slot].moveFrom(e)
	q.insertEntry(entry)
}

// pushDelayed adds an event that is due delay after the present time.
func (q *eventQueue) pushDelayed(delay time.Duration, e *event) {
	index := 0
	for index < len(q.rings) && q.rings[index].delay != delay {
		index++
	}
	switch index {
	case maxRings:
		q.push(e)
		return
	case len(q.rings):
		q.rings = append(q.rings, eventRing{delay: delay})
	}
	if q.rings[index].getLength() == 0 {
		q.insertEntry(heapEntry{e.eventKey, ^int32(index)})
	}
	q.rings[index].push(e)
}

func (q *eventQueue) insertEntry(entry heapEntry) {
	index := len(q.heap)
	q.heap = append(q.heap, entry)
	for index > 0 && entry.precedes(q.heap[(index-1)/heapArity].eventKey) {
		q.heap[index] = q.heap[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	q.heap[index] = entry
}

// pop moves the earliest event to e. The queue must not be empty.
func (q *eventQueue) pop(e *event) {
	slot := q.heap[0].slot
	if slot >= 0 {
		e.moveFrom(&q.slots[slot])
		q.freeSlots = append(q.freeSlots, slot)
		q.removeRoot()
		return
	}
	ring := &q.rings[^slot]
	ring.pop(e)
	if ring.getLength() == 0 {
		q.removeRoot()
		return
	}
	q.replaceRoot(heapEntry{ring.getEvent(0).eventKey, slot})
}

func (q *eventQueue) removeRoot() {
	entry := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	if len(q.heap) > 0 {
		q.replaceRoot(entry)
	}
}

func (q *eventQueue) replaceRoot(entry heapEntry) {
	heap, index := q.heap, 0
	for first := 1; first < len(heap); first = index*heapArity + 1 {
		least := first + findEarliest(heap[first:min(first+heapArity, len(heap))])
		if !heap[least].precedes(entry.eventKey) {
			break
		}
		heap[index], index = heap[least], least
	}
	heap[index] = entry
}

// findEarliest returns the index of the earliest of up to heapArity entries.
func findEarliest(entries []heapEntry) (least int) {
	if len(entries) == heapArity {
		// A branch on these comparisons would be unpredictable.
		left, right := entries[1].computeBorrow(entries[0].eventKey), 2+entries[3].computeBorrow(entries[2].eventKey)
		return left + (right-left)&-entries[right].computeBorrow(entries[left].eventKey)
	}
	for index := range entries {
		if entries[index].precedes(entries[least].eventKey) {
			least = index
		}
	}
	return least
}
