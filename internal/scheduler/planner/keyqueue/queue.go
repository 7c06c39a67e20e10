// Package keyqueue has the planner's priority queue.
package keyqueue

import (
	"iter"
	"time"

	"github.com/tidwall/btree"
)

// Queue releases values in the order of their keys, and of insertion
// for equal keys. The zero value is empty.
type Queue[K time.Duration | uint64, V any] struct {
	buckets btree.Map[K, []V]
}

// Timers releases values at given times.
type Timers[V any] = Queue[time.Duration, V]

// Push adds value after the others with its key.
func (q *Queue[K, V]) Push(key K, value V) {
	bucket, _ := q.buckets.Get(key)
	q.buckets.Set(key, append(bucket, value))
}

// PopDue removes and yields the values with keys up to limit. The loop's body
// may push only keys above limit.
func (q *Queue[K, V]) PopDue(limit K) iter.Seq[V] {
	return func(yield func(V) bool) {
		for key, bucket, found := q.buckets.Min(); found && key <= limit; key, bucket, found = q.buckets.Min() {
			q.buckets.Delete(key)
			for i, value := range bucket {
				if !yield(value) {
					if rest := bucket[i+1:]; len(rest) > 0 {
						q.buckets.Set(key, rest)
					}
					return
				}
			}
		}
	}
}
