package archiver

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// archiveCall executes one request of the core, and its extensions. Under a steady load it does not end.
type archiveCall struct {
	*archiveSession
	// requests are unfinished, the oldest first.
	requests []*schedulercore.ArchiveRequest
}

func (s *archiveCall) buildState(request *schedulercore.ArchiveRequest) archive.State {
	return archive.State{
		ClusterID: request.ClusterID, Epoch: request.Epoch, History: s.process.Node.GetSealedHistoryID(),
		Schedulers:       s.process.GetSchedulerAddresses(),
		ArchivedSequence: request.ArchivedSequence, Records: Records(request.Records),
	}
}

func (s *archiveCall) buildExtensibleState(request *schedulercore.ArchiveRequest) archive.State {
	state := s.buildState(request)
	state.OnStored = func(sequence uint64) {
		s.driver.RunEvent(func(view driver.View) {
			view.Core.ObserveStoredSegment(sequence, view.Now)
			view.NotifyProgress()
		})
	}
	state.OnConfirmed = func(sequence uint64) {
		s.observeResult(request, schedulercore.ArchiveResult{})
		s.finishRequests(schedulercore.ArchiveResult{}, sequence)
	}
	state.Extend = func() (archive.State, bool) {
		var extension *schedulercore.ArchiveRequest
		s.driver.RunEvent(func(view driver.View) { extension = view.Core.ExtendArchiveRequest(request, view.Now) })
		if extension == nil {
			return archive.State{}, false
		}
		s.requests = append(s.requests, extension)
		return s.buildExtensibleState(extension), true
	}
	return state
}

// finishRequests passes result to the core for each request that ends at or below lastSequence.
func (s *archiveCall) finishRequests(result schedulercore.ArchiveResult, lastSequence uint64) {
	s.driver.RunEvent(func(view driver.View) {
		for ; len(s.requests) > 0 && s.requests[0].GetLastSequence() <= lastSequence; s.requests = s.requests[1:] {
			view.Core.FinishArchiveRequest(s.requests[0], result, view.Now)
		}
		view.NotifyProgress()
	})
}
