package schedulercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// A poll proves nothing for a report that arrived after its start. So that a lease which is about
// to end does not wait for two, another poll overlaps the one in flight. Only its success counts.

// These bound the load on a slow archive.
const overlappingPollsPerHeartbeat, maxOverlappingPolls = 4, 8

type overlappingPolls struct {
	// startTimes has those in flight since the last write.
	startTimes map[*ArchiveRequest]time.Duration
	// lastStartedAt covers every request. awaitedAt is when the last report that needs a proof arrived.
	lastStartedAt, awaitedAt time.Duration
}

func (l *leader) getOverlappingPollDeadline() time.Duration {
	request, polls := l.archive.request, &l.archive.overlapping
	if request == nil || !request.IsPoll || polls.awaitedAt <= polls.lastStartedAt || len(polls.startTimes) >= maxOverlappingPolls {
		return timeline.Never
	}
	return max(polls.awaitedAt, polls.lastStartedAt+l.settings.HeartbeatInterval/overlappingPollsPerHeartbeat)
}

func (l *leader) sendDueOverlappingPoll(now time.Duration) {
	if now < l.getOverlappingPollDeadline() {
		return
	}
	request, polls := new(*l.archive.request), &l.archive.overlapping
	request.IsFirst = false
	polls.startTimes[request], polls.lastStartedAt = now, now
	l.core.output.WriteArchive(request)
}

// finishOverlappingPoll ignores any other request.
func (l *leader) finishOverlappingPoll(request *ArchiveRequest, result ArchiveResult, now time.Duration) {
	startedAt, isInFlight := l.archive.overlapping.startTimes[request]
	delete(l.archive.overlapping.startTimes, request)
	if isInFlight && result.Err == nil && !result.NeedsWrite {
		l.recordHeadRead(startedAt, now)
	}
}
