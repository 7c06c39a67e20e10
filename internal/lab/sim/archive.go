package sim

import (
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const archiveURL = "file:///archive"

var errArchiveUnreachable = errors.New("the archive does not answer")

// WriteArchive models a write as a PUT and a LIST of equal duration, and a poll as the LIST alone.
func (p *schedulerProcess) WriteArchive(request *schedulercore.ArchiveRequest) {
	p.executeArchiveRequest(request, nil, 0)
}

// executeArchiveRequest stores the records of an extension at once, and confirms them only after its predecessor, which
// ends after predecessorDelay. predecessor is nil for any other request.
func (p *schedulerProcess) executeArchiveRequest(
	request, predecessor *schedulercore.ArchiveRequest, predecessorDelay time.Duration,
) {
	s, records := p.s, request.Records
	if predecessor != nil {
		records = records[predecessor.GetLastSequence()-request.ArchivedSequence:]
	}
	delay := s.scenario.ArchiveWriteTime/2 + s.drawRoundTrip(p.site, scenario.OriginSite)
	if len(request.Records) > 0 {
		delay *= 2
	}
	var sendTime time.Duration
	for _, record := range records {
		sendTime = max(sendTime, p.uplink.reserveMessage(record, 1, s.now))
	}
	storedAfter := max(delay/2+sendTime, predecessorDelay+1)
	delay = storedAfter + delay/2
	var result schedulercore.ArchiveResult
	switch {
	case s.areSitesPartitioned(p.site, scenario.OriginSite):
		result.Err, delay = errArchiveUnreachable, predecessorDelay+s.settings.SilenceTimeout()
	case s.isArchiveDown():
		result.Err = errArchiveUnreachable
	case s.log.branch != nil:
		result.Err = s.log.branch.accessArchive(p, request)
	default:
		s.log.storeRequest(p.state, request)
		if request.URL == "" {
			result.AdoptedURL, result.AdoptedSequence = archiveURL, request.GetLastSequence()
		} else if len(request.Records) > 0 {
			p.runAfter(storedAfter, func() {
				p.scheduler.ObserveStoredSegment(request.GetLastSequence(), p.readClock())
				if extension := p.scheduler.ExtendArchiveRequest(request, p.readClock()); extension != nil {
					p.executeArchiveRequest(extension, request, delay-storedAfter)
				}
			})
		}
	}
	p.runAfter(delay, func() {
		p.scheduler.FinishArchiveRequest(request, result, p.readClock())
		p.answerArchivedCalls()
	})
}

func (p *schedulerProcess) SendStoredSequence(stored *pb.StoredSequence) {
	log := p.s.log
	for _, host := range log.hosts {
		peer := host.process
		if peer == nil || peer == p || log.isPartitioned(p.host) || log.isPartitioned(host) || p.s.areSitesPartitioned(p.site, host.site) {
			continue
		}
		if log.shared != nil {
			// Such a follower delays its messages instead.
			peer.runAfter(0, func() { peer.scheduler.ReceiveStoredSequence(stored, peer.readClock()) })
		} else {
			peer.runAfter(p.s.getLatency(p.site, host.site), func() { peer.scheduler.ReceiveStoredSequence(stored, peer.readClock()) })
		}
	}
}

// archiveWaiter is an API call whose answer depends on the records up to sequence.
type archiveWaiter struct {
	sequence uint64
	answer   func()
}

// answerOnceArchived calls answer when the archive has every record that the process has applied.
func (p *schedulerProcess) answerOnceArchived(answer func()) {
	sequence := p.state.Catalog().Sequence()
	p.archiveWaiters = append(p.archiveWaiters, archiveWaiter{sequence, answer})
	p.scheduler.RequestArchiveWrite(sequence, p.readClock())
	p.armTimer()
	p.answerArchivedCalls()
}

func (p *schedulerProcess) answerArchivedCalls() {
	for ; len(p.archiveWaiters) > 0 && p.archiveWaiters[0].sequence <= p.scheduler.GetArchivedSequence(); p.archiveWaiters = p.archiveWaiters[1:] {
		p.archiveWaiters[0].answer()
	}
}

// checkDecisionsAreArchived checks that a recovery from the archive alone would undo no publication.
func (c *checker) checkDecisionsAreArchived(records []*pb.CatalogRecord) {
	for _, record := range records {
		if id := record.GetEffect().GetDecideChange(); id != 0 {
			c.decisionSequences[id] = record.GetSequence()
		}
		id := record.GetEffect().GetPublishChange()
		if sequence := c.decisionSequences[id]; sequence > c.s.archivedSequence {
			c.addViolation("P8", "change %d is visible, but its decision has sequence %d, and the archive ends at %d", id, sequence, c.s.archivedSequence)
		}
		delete(c.decisionSequences, id)
	}
}

func (s *simulation) isArchiveDown() bool { return s.now < max(s.originDownUntil, s.archiveDownUntil) }
