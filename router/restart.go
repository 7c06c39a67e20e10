package router

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// restartState decides the race between a query's first byte and its restart.
type restartState struct{ state atomic.Int32 }

const (
	// stateCommitted, the zero value, keeps the snapshot to the end.
	stateCommitted int32 = iota
	stateRestartable
	stateRestarting
)

// trySettle makes the state final unless it already is, and reports whether it is now expected.
func (s *restartState) trySettle(expected int32) bool {
	return s.state.CompareAndSwap(stateRestartable, expected) || s.state.Load() == expected
}

// tryStartAnswer precedes the return of bytes to the caller. It fails if the query restarts.
func (q *Query) tryStartAnswer() bool {
	q.isAnswerStarted.Store(true)
	return q.restart.trySettle(stateCommitted)
}

// RunWithRestart calls run with a query on the same snapshot, and returns its error.
//
// The cluster downloads a replaced version again only once its holders are dead. So if none
// of them answers before any Reader of the query has returned a byte, its Readers fail, and run is
// called again with a query on the newest snapshot, and no later deadline.
// run must look its chunks up by key, and return the errors of its Readers.
func (q *Query) RunWithRestart(ctx context.Context, run func(*Query) error) error {
	current := &Query{pin: q.pin}
	for restartCount := 0; restartCount < gatewaycore.MaxRestarts; {
		current.restart.state.Store(stateRestartable)
		err := run(current)
		if !errors.Is(err, gatewaycore.ErrRestart) {
			return err
		}
		q.router.metrics.restarts.Inc()
		// The wait for a join has no work to lose, and its last attempt could only fail. The deadline bounds it.
		if !errors.Is(err, errJoinCancelled) {
			restartCount++
		}
		// The selector has a snapshot a moment before Pin does.
		if current, err = q.router.pinSnapshot(ctx, current.snapshot.Number()+1, q.allowStale); err != nil {
			return err
		}
		current.cache, current.rank, current.deadline = q.cache, q.rank, min(current.deadline, q.deadline)
	}
	return run(current)
}
