package router

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// This file finds whole copies of a chunk in parts, for the readers that need a whole file. The schedulers name
// the workers that are building them, and test reads show which are complete, also while the schedulers are down.

// joinPollsPerHeartbeat gives the interval of those test reads, 200 ms by default.
const joinPollsPerHeartbeat = 10

// errJoinCancelled is gatewaycore.ErrRestart for a version that was replaced before it had the necessary whole copies.
var errJoinCancelled = fmt.Errorf("%w: its version has too few whole copies", gatewaycore.ErrRestart)

// AwaitWholeCopies returns once each of chunks that is in parts has whole copies at two operators. A caller of OpenEngine for
// several chunks calls it first: a correction cancels the incomplete copies, and a query can restart only before its first byte.
func (q *Query) AwaitWholeCopies(ctx context.Context, chunks iter.Seq[*Chunk]) error {
	return q.AwaitEngines(ctx, chunks, EngineRequest{})
}

// AwaitEngines is like AwaitWholeCopies, but waits only for the copies that request needs.
func (q *Query) AwaitEngines(ctx context.Context, chunks iter.Seq[*Chunk], request EngineRequest) error {
	for chunk := range chunks {
		if q.snapshot.Parts(chunk) == nil {
			continue
		}
		if err := q.checkChunk(chunk); err != nil {
			return err
		}
		if err := q.awaitWholeCopies(ctx, chunk, request.countOperators()); err != nil {
			return err
		}
		if len(q.rankReplicas(chunk)) == 0 {
			return fmt.Errorf("%w: version %d was replaced before it had a whole copy", ErrUnavailable, chunk.Version)
		}
	}
	return nil
}

// pollJoin returns after the next snapshot, or one interval of the test reads.
func (r *Router) pollJoin(ctx context.Context, newest *Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, newest.Settings().HeartbeatInterval/joinPollsPerHeartbeat)
	defer cancel()
	_, _ = r.WaitForSnapshot(ctx, newest.Number()+1) // Its error ends one poll.
}

// countOperators returns the number of operators whose answers the request needs.
func (r EngineRequest) countOperators() int {
	if r.SkipAgreement {
		return 1
	}
	return agreementQuorum
}

func countOperators(workers []*Worker) int {
	operators := map[string]bool{}
	for _, worker := range workers {
		operators[worker.Operator] = true
	}
	return len(operators)
}

// awaitWholeCopies returns once operatorCount operators have one, or no further copy can be expected.
func (q *Query) awaitWholeCopies(ctx context.Context, chunk *Chunk, operatorCount int) error {
	if q.snapshot.Parts(chunk) == nil {
		return nil
	}
	timeout := fmt.Errorf("%w while it waited for whole copies of version %d", ErrQueryTimeout, chunk.Version)
	ctx, cancel := context.WithDeadlineCause(ctx, q.Deadline(), timeout)
	defer cancel()
	for startedAt := time.Now(); ctx.Err() == nil; {
		newest := q.router.selector.Snapshot()
		if hasWholeCopies(newest, chunk) {
			return nil
		}
		q.router.watchJoin(chunk)
		if countOperators(q.rankReplicas(chunk)) >= operatorCount {
			return nil
		}
		// A successor cancels the whole copies that are incomplete.
		if isReplaced(newest, chunk) {
			if q.restart.trySettle(stateRestarting) {
				return errJoinCancelled
			}
			if newest.Version(chunk.Version) == nil || time.Since(startedAt) >= newest.Settings().RepairDelay {
				return nil
			}
			// The leader then resumes the join, up to the floor.
			q.router.selector.RecordUnservedVersion(chunk.Version, q.router.getTime())
		}
		q.router.pollJoin(ctx, newest)
	}
	return context.Cause(ctx)
}

func isReplaced(newest *Snapshot, chunk *Chunk) bool {
	current := newest.Version(chunk.Version)
	return current == nil || current.ReplacedAt != 0
}

// awaitFurtherOperator follows the failure of the engines of askedCount operators. It returns nil once
// the join has given another operator a whole copy, and cause if it gives none.
func (q *Query) awaitFurtherOperator(ctx context.Context, chunk *Chunk, askedCount int, cause error) error {
	if q.snapshot.Parts(chunk) == nil || errors.Is(cause, ErrRejected) || errors.Is(cause, gatewaycore.ErrRestart) {
		return cause
	}
	_, incomplete := q.router.selector.ListJoiners(chunk.Version)
	canResumeJoin := isReplaced(q.router.selector.Snapshot(), chunk) && askedCount < int(q.snapshot.Dataset(chunk.Dataset()).Replicas)
	if !canResumeJoin && countOperators(slices.Concat(q.rankReplicas(chunk), incomplete)) <= askedCount {
		return cause
	}
	err := q.awaitWholeCopies(ctx, chunk, askedCount+1)
	if !errors.Is(err, gatewaycore.ErrRestart) && (err != nil || countOperators(q.rankReplicas(chunk)) <= askedCount) {
		return cause
	}
	return err
}

// watchJoin tests the incomplete copies of a version until the schedulers name none, in one goroutine for all queries.
func (r *Router) watchJoin(chunk *Chunk) {
	if _, incomplete := r.selector.ListJoiners(chunk.Version); len(incomplete) == 0 || !chunk.HasRoot() {
		return
	}
	if _, isWatched := r.joinWatches.LoadOrStore(chunk.Version, nil); isWatched {
		return
	}
	go func() {
		defer r.joinWatches.Delete(chunk.Version)
		var tests sync.WaitGroup
		var testedWorkers sync.Map
		defer tests.Wait()
		for {
			newest := r.selector.Snapshot()
			complete, incomplete := r.selector.ListJoiners(chunk.Version)
			if len(complete)+len(incomplete) == 0 || hasWholeCopies(newest, chunk) {
				return
			}
			for _, worker := range incomplete {
				// A paused worker must not delay the tests of the others.
				if _, isPending := testedWorkers.LoadOrStore(worker.ID, nil); !isPending {
					tests.Go(func() {
						defer testedWorkers.Delete(worker.ID)
						test := gatewaycore.TestRead{Worker: worker, Chunk: chunk, KeyField: newest.GetKeyField(chunk), Timeout: newest.Settings().AttemptTimeout()}
						if r.runTestRead(r.runCtx, test) == gatewaycore.TestPassed {
							r.selector.RecordJoinedCopy(chunk.Version, worker)
						}
					})
				}
			}
			if !ctxtime.Sleep(r.runCtx, newest.Settings().HeartbeatInterval/joinPollsPerHeartbeat) {
				return
			}
		}
	}()
}
