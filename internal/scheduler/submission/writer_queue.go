package submission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
)

// This file puts the concurrent calls of a writer in the order of their sequences. One batch of them is committed at
// a time, so a writer's rate does not depend on the duration of a commit. The catalog enforces the order by itself.

// writerCallTimeout is how long a call waits for its predecessor, or for a pending change of its keys.
const writerCallTimeout = 10 * time.Second

type writerName struct{ dataset, name string }

// writerQueues has a queue, and a goroutine, for each writer with a waiting call.
type writerQueues struct {
	mutex    sync.Mutex
	byWriter map[writerName]*writerQueue
}

type writerQueue struct {
	// arrived needs the mutex of writerQueues. hasArrivals wakes the goroutine.
	arrived     []*queuedCall
	hasArrivals chan struct{}
}

type queuedCall struct {
	*submissionCall
	*submission
	deadline time.Time
	// isLastAttempt means that the next resolution answers it.
	isLastAttempt bool
	// result receives nil once the submission has its answer.
	result chan error
}

func (c *queuedCall) getSequence() uint64 { return c.request.GetWriter().GetSequence() }

// isQueued is false for a call with several changes, which are resolved in the order in which it lists them.
func (c *submissionCall) isQueued() bool {
	return len(c.submissions) == 1 && c.submissions[0].request.GetWriter() != nil && c.submissions[0].checkErr == nil &&
		!c.isDryRun && !c.usesAnyLeader
}

// answerInWriterOrder is answerRequests for a call of which isQueued holds.
func (c *submissionCall) answerInWriterOrder(ctx context.Context) error {
	request := c.submissions[0].request
	name := writerName{request.GetDataset(), request.GetWriter().GetName()}
	queued := &queuedCall{
		submissionCall: c, submission: c.submissions[0], deadline: time.Now().Add(writerCallTimeout),
		result: make(chan error, 1),
	}
	queues := &c.writerQueues
	queues.mutex.Lock()
	if queues.byWriter == nil {
		queues.byWriter = map[writerName]*writerQueue{}
	}
	queue := queues.byWriter[name]
	if queue == nil {
		queue = &writerQueue{hasArrivals: make(chan struct{}, 1)}
		queues.byWriter[name] = queue
		go c.serveWriterQueue(ctx, name, queue)
	}
	queue.arrived = append(queue.arrived, queued)
	queues.mutex.Unlock()
	select {
	case queue.hasArrivals <- struct{}{}:
	default:
	}
	if err := <-queued.result; err != nil {
		return err
	}
	return c.driver.WaitForArchive(ctx)
}

// serveWriterQueue returns once every call has its result. ctx never ends.
func (s *Submitter) serveWriterQueue(ctx context.Context, name writerName, queue *writerQueue) {
	var waiting []*queuedCall
	for {
		s.writerQueues.mutex.Lock()
		waiting, queue.arrived = append(waiting, queue.arrived...), nil
		if len(waiting) == 0 {
			delete(s.writerQueues.byWriter, name)
			s.writerQueues.mutex.Unlock()
			return
		}
		s.writerQueues.mutex.Unlock()
		slices.SortStableFunc(waiting, func(a, b *queuedCall) int {
			return cmp.Compare(a.getSequence(), b.getSequence())
		})

		view := s.driver.Lock()
		batch, progress, err := selectWriterBatch(view, name, waiting), view.WatchProgress(), error(nil)
		if view.Leadership == nil {
			batch, err = waiting, consensus.ErrNotLeader
		}
		view.Unlock()
		if len(batch) == 0 {
			first := slices.MinFunc(waiting, func(a, b *queuedCall) int { return a.deadline.Compare(b.deadline) })
			select {
			case <-progress:
			case <-queue.hasArrivals:
			case <-time.After(time.Until(first.deadline)):
			}
			continue
		}
		isAnswered := commitWriterBatch(ctx, batch, err)
		waiting = slices.DeleteFunc(waiting, func(call *queuedCall) bool { return isAnswered[call] })
	}
}

// selectWriterBatch returns calls that one submissionCall can resolve: the repetitions, those with the next sequences
// and those whose deadline has passed. waiting is in the order of the sequences.
func selectWriterBatch(view driver.View, name writerName, waiting []*queuedCall) (batch []*queuedCall) {
	current, now := view.Catalog(), time.Now()
	firstUnused := current.GetNextSequence(name.dataset, name.name)
	next := firstUnused
	for _, call := range waiting {
		if len(batch) == maxBatchRequests || len(batch) > 0 && !call.hasSameOrigin(batch[0].submissionCall) {
			break
		}
		isReady := call.getSequence() < firstUnused
		switch {
		case call.getSequence() != next:
		case next == firstUnused:
			parsed := catalog.ParseChange(call.request)
			_, err := current.ResolveParsedChange(parsed, call.caller.Name, view.State.Number())
			if isReady = !catalog.IsDeferral(err); err == nil {
				next++
			}
		case !call.request.GetWriter().GetReorganize():
			isReady, next = true, next+1
		}
		if call.isLastAttempt = now.After(call.deadline); call.isLastAttempt && !isReady {
			call.checkErr = current.CheckSequenceGap(call.request)
		}
		if isReady || call.isLastAttempt {
			batch = append(batch, call)
		}
	}
	return batch
}

func (c *submissionCall) hasSameOrigin(other *submissionCall) bool {
	return c.caller.Name == other.caller.Name && c.clusterID == other.clusterID && c.hasCallID == other.hasCallID
}

// commitWriterBatch returns the calls that have got their result. That is err for all of them, unless it is nil.
func commitWriterBatch(ctx context.Context, batch []*queuedCall, err error) map[*queuedCall]bool {
	count := len(batch)
	if err == nil {
		submissions := make([]*submission, len(batch))
		for index, call := range batch {
			submissions[index] = call.submission
		}
		if count, _, err = batch[0].processBatch(ctx, submissions); err != nil {
			count = len(batch)
		}
	}
	isAnswered := map[*queuedCall]bool{}
	for _, call := range batch[:count] {
		call.registration = nil
		isStale := catalog.HasErrorCode(call.err, catalog.Stale)
		if isStale && call.isLastAttempt {
			call.change, call.err = nil, driver.ErrContention
		}
		if err != nil || call.isLastAttempt || !isStale && !catalog.IsDeferral(call.err) {
			isAnswered[call] = true
			call.result <- err
		}
	}
	return isAnswered
}
