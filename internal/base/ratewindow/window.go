// Package ratewindow finds the increase of counters in the recent past.
package ratewindow

import "time"

// Span is the shortest window, apart from the first. With frequent calls, the longest is twice that.
const Span = 5 * time.Second

// Window keeps two earlier values of the counters T. Its zero value starts at time zero, with counters of zero.
type Window[T any] struct{ older, newer sample[T] }

type sample[T any] struct {
	totals T
	at     time.Duration
}

// Advance takes the current totals. It returns those at the start of the window, and its positive length in seconds.
func (w *Window[T]) Advance(totals T, now time.Duration) (base T, seconds float64) {
	if now-w.newer.at >= Span {
		w.older, w.newer = w.newer, sample[T]{totals, now}
	}
	return w.older.totals, max(now-w.older.at, time.Millisecond).Seconds()
}
