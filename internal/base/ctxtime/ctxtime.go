// Package ctxtime has the timer functions that a context can interrupt.
package ctxtime

import (
	"context"
	"iter"
	"time"
)

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Poll calls condition at once, and then after each interval, until it is true.
// It returns false if ctx ends first.
func Poll(ctx context.Context, interval time.Duration, condition func() bool) bool {
	for !condition() {
		if !Sleep(ctx, interval) {
			return false
		}
	}
	return true
}

// Tick yields once in each interval until ctx ends. Unlike a loop over Sleep, its
// period does not include the time that the loop's body takes.
func Tick(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case now := <-ticker.C:
				if !yield(now) {
					return
				}
			}
		}
	}
}
