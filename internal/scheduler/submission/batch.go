package submission

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file bounds the time for which change requests hold the driver's mutex. Their size does
// not, because a range of a few bytes can cover a whole dataset.

// maxBatchRequests is the number of requests that are resolved under one hold of the driver's mutex.
const maxBatchRequests = 1024

// authorLocks holds a *semaphore.Weighted for each name that has submitted an expensive batch.
type authorLocks struct{ byAuthor sync.Map }

func (l *authorLocks) lockAuthor(ctx context.Context, author string) (unlock func(), err error) {
	entry, _ := l.byAuthor.LoadOrStore(author, semaphore.NewWeighted(1))
	lock := entry.(*semaphore.Weighted)
	return func() { lock.Release(1) }, lock.Acquire(ctx, 1)
}

// beginBatch returns the first submissions, up to the one that reaches catalog.MaxBatchWork. An author
// has one such expensive batch at a time, so that its concurrent calls cannot fill the
// log's queue. endBatch must follow unless there is an error.
func (s *Submitter) beginBatch(ctx context.Context, author string, submissions []*submission) (batch []*submission, endBatch func(), err error) {
	count, work := 0, 0
	view := s.driver.Lock()
	for ; count < len(submissions) && work < catalog.MaxBatchWork; count++ {
		work += estimateWork(view.Catalog(), submissions[count].request)
	}
	view.Unlock()
	if work < catalog.MaxBatchWork {
		return submissions[:count], func() {}, ctx.Err()
	}
	endBatch, err = s.authorLocks.lockAuthor(ctx, author)
	return submissions[:count], endBatch, err
}

// estimateWork counts the ranges and chunks that resolving request visits, up to about catalog.MaxBatchWork.
func estimateWork(current *catalog.Catalog, request *pb.ChangeRequest) int {
	dataset := current.Dataset(request.GetDataset())
	if dataset.IsZero() {
		return 0
	}
	if request.GetRevertChange() != 0 || request.GetSupersede() != 0 {
		// The other change can have any size.
		return catalog.MaxBatchWork
	}
	work := len(request.GetAdd()) + len(request.GetReplace()) + len(request.GetExpectedVersions()) + len(request.GetAfterChanges())
	countRange := func(start, end int64) {
		if start >= end || work >= catalog.MaxBatchWork {
			return
		}
		work += dataset.CountStamps(start, end, catalog.MaxBatchWork-work)
	}
	for _, keys := range request.GetReplace() {
		countRange(keys.GetStart(), keys.GetEnd())
	}
	for _, chunk := range request.GetAdd() {
		countRange(chunk.GetStart(), chunk.GetEnd())
	}
	return work
}
