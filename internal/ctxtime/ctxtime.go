// Package ctxtime has the timer functions that a context can interrupt.
package ctxtime

import (
	"context"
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
