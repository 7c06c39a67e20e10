package planner

import (
	"iter"
	"time"

	"github.com/tidwall/btree"
)

// priorityQueue releases values in the order of their keys, and of insertion
// for equal keys. The zero value is empty.
type priorityQueue[K time.Duration | uint64, V any] struct {
	buckets btree.Map[K, []V]
}

// timerQueue releases values at given times.
type timerQueue[V any] = priorityQueue[time.Duration, V]

func (q *priorityQueue[K, V]) push(key K, value V) {
	bucket, _ := q.buckets.Get(key)
	q.buckets.Set(key, append(bucket, value))
}

// popDue removes and yields the values with keys up to limit. The loop's body
// may push only keys above limit.
func (q *priorityQueue[K, V]) popDue(limit K) iter.Seq[V] {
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
