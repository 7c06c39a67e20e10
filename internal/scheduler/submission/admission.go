package submission

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// checkAdmission refuses a call whose last request meets a limit of pending changes. Resolution would
// fail the whole call too, but only after a check of each request, a barrier and a wait for the archive.
// The caller retries, so a stale state does no harm.
func (s *Submitter) checkAdmission(caller pki.Identity, requests []*pb.ChangeRequest) error {
	if len(requests) == 0 {
		return nil
	}
	last := requests[len(requests)-1]
	view := s.driver.Lock()
	limitErr := view.Catalog().CheckPendingLimits(caller.Name, last.GetPriority())
	isCheap := limitErr != nil && estimateWork(view.Catalog(), last) < catalog.MaxBatchWork
	view.Unlock()
	if !isCheap || !caller.CanPublish(last.GetDataset()) {
		return nil
	}
	// The limits do not apply to a repetition, or to a change that supersedes another.
	parsed := catalog.ParseChange(last)
	view = s.driver.Lock()
	defer view.Unlock()
	if _, err := view.Catalog().ResolveParsedChange(parsed, caller.Name, view.State.Number()); catalog.HasErrorCode(err, catalog.Unavailable) {
		return calllimit.NewOverloadError("%v", limitErr)
	}
	return nil
}
