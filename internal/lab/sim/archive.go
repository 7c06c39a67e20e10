package sim

import (
	"errors"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

const archiveURL = "file:///archive"

var errArchiveUnreachable = errors.New("the archive does not answer")

// WriteArchive models a write as a PUT and a LIST of equal duration, and a poll as the LIST alone.
func (p *schedulerProcess) WriteArchive(request *schedulercore.ArchiveRequest) {
	s := p.s
	delay := s.scenario.ArchiveWriteTime/2 + s.drawRoundTrip(p.site, scenario.OriginSite)
	if len(request.Records) > 0 {
		delay *= 2
	}
	var result schedulercore.ArchiveResult
	switch {
	case s.areSitesPartitioned(p.site, scenario.OriginSite):
		result.Err, delay = errArchiveUnreachable, s.settings.SilenceTimeout()
	case s.isArchiveDown():
		result.Err = errArchiveUnreachable
	default:
		s.archivedSequence = max(s.archivedSequence, request.GetLastSequence())
		if request.URL == "" {
			result.AdoptedURL, result.AdoptedSequence = archiveURL, request.GetLastSequence()
		}
	}
	p.runAfter(delay, func() { p.scheduler.FinishArchiveRequest(request, result, p.readClock()) })
}

func (s *simulation) isArchiveDown() bool { return s.now < max(s.originDownUntil, s.archiveDownUntil) }
