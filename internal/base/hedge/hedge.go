// Package hedge runs alternative attempts with staggered starts, so that a silent
// target delays the others by the stagger and not by its timeout.
package hedge

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Attempt tries the target at index, and must return soon after ctx ends. It may
// call startNext, from any goroutine, to start the next attempt before its delay.
type Attempt[T any] func(ctx context.Context, index int, startNext func()) (T, error)

// Race returns the result of the first attempt that succeeds, or else all errors.
// Attempts start in the order of their indexes, each one when its predecessor has
// failed or has run for delay. count must be positive.
//
// Race cancels the other attempts and waits for them. It passes their results, if
// they succeed too, to discard, which may be nil.
func Race[T any](ctx context.Context, count int, delay time.Duration, attempt Attempt[T], discard func(T)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		attempts     sync.WaitGroup
		selectWinner sync.Once
		winner       T
		hasWinner    bool
	)
	failures := make([]error, count)
	for index := 0; index < count && (index == 0 || ctx.Err() == nil); index++ {
		stagger, startNext := context.WithTimeout(ctx, delay)
		attempts.Go(func() {
			defer startNext()
			result, err := attempt(ctx, index, startNext)
			if failures[index] = err; err != nil {
				return
			}
			isFirst := false
			selectWinner.Do(func() { winner, hasWinner, isFirst = result, true, true })
			cancel()
			if !isFirst && discard != nil {
				discard(result)
			}
		})
		<-stagger.Done()
	}
	attempts.Wait()
	if hasWinner {
		return winner, nil
	}
	return winner, errors.Join(failures...)
}
