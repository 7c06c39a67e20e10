package scheduler

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// authorLocks holds a *semaphore.Weighted for each name that has submitted an expensive batch.
type authorLocks struct{ byAuthor sync.Map }

func (l *authorLocks) lockAuthor(ctx context.Context, author string) (unlock func(), err error) {
	entry, _ := l.byAuthor.LoadOrStore(author, semaphore.NewWeighted(1))
	lock := entry.(*semaphore.Weighted)
	return func() { lock.Release(1) }, lock.Acquire(ctx, 1)
}

// beginBatch returns how many of the first requests form the next log entry, or the next step of a dry
// run. An author has one expensive batch at a time, so that its concurrent calls cannot fill the
// log's queue. endBatch must follow unless there is an error.
func (s *server) beginBatch(ctx context.Context, submit *pb.SubmitChanges) (count int, endBatch func(), err error) {
	s.mutex.Lock()
	count, isExpensive := s.machine.State().MeasureBatch(submit.GetRequests())
	s.mutex.Unlock()
	if !isExpensive && submit.GetStagingId() == 0 {
		return count, func() {}, ctx.Err()
	}
	endBatch, err = s.authorLocks.lockAuthor(ctx, submit.GetAuthor())
	return count, endBatch, err
}
