package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file records when each change ends each of its phases. No rule reads the result.

// maxTimelines is the number of recent changes whose phases a leader keeps.
const maxTimelines = 1 << 16

// phase is named after the event that ends it.
type phase int

const (
	phaseCommitted phase = iota
	phaseAssigned
	phaseDownloaded
	phaseChecked
	phaseDecided
	phaseArchived
	phaseWitnessed
	phasePublished
	phaseReleased
	phaseServed
	phaseCount
)

var phaseNames = [phaseCount]string{
	"committed", "assigned", "downloaded", "checked", "decided",
	"archived", "witnessed", "published", "released", "served",
}

type changeTimeline struct {
	// submittedAt is on the core's clock.
	submittedAt time.Duration
	// endedAt is zero for a phase whose end this leader has not seen.
	endedAt [phaseCount]time.Duration
	// downloadedVersion is the last addition that has got its floor of complete copies.
	downloadedVersion uint64
	decidedSequence   uint64
}

// awaitedPhase ends when a sequence or a snapshot number reaches threshold.
type awaitedPhase struct {
	timeline  *changeTimeline
	threshold uint64
}

type timelineTable struct {
	byChange *simplelru.LRU[uint64, *changeTimeline]
	// awaited is in the order of the thresholds.
	awaited [phaseCount][]awaitedPhase
}

func newTimelineTable() timelineTable {
	byChange, _ := simplelru.NewLRU[uint64, *changeTimeline](maxTimelines, nil) // The size is positive.
	return timelineTable{byChange: byChange}
}

func (t *timelineTable) awaitPhases(timeline *changeTimeline, threshold uint64, phases ...phase) {
	for _, awaited := range phases {
		if len(t.awaited[awaited]) < maxTimelines {
			t.awaited[awaited] = append(t.awaited[awaited], awaitedPhase{timeline, threshold})
		}
	}
}

func (t *timelineTable) endAwaitedPhases(ended phase, reached uint64, now time.Duration) {
	for ; len(t.awaited[ended]) > 0 && t.awaited[ended][0].threshold <= reached; t.awaited[ended] = t.awaited[ended][1:] {
		t.awaited[ended][0].timeline.endedAt[ended] = now
	}
}

// getTimeline adds the timeline if this leader has none for the change.
func (l *leader) getTimeline(change placement.Change, now time.Duration) *changeTimeline {
	timeline, isKnown := l.timelines.byChange.Peek(change.ID())
	if !isKnown {
		timeline = &changeTimeline{submittedAt: now}
		if submittedAt := change.SubmittedAtUnixMilliseconds(); submittedAt != 0 && l.core.config.ReadWallClock != nil {
			timeline.submittedAt -= max(l.core.config.ReadWallClock().Sub(time.UnixMilli(submittedAt)), 0)
		}
		l.timelines.byChange.Add(change.ID(), timeline)
	}
	return timeline
}

// recordCommitPhases keeps the times of the last decision, if an earlier one was withdrawn.
func (l *leader) recordCommitPhases(commit *Commit, now time.Duration) {
	for _, change := range commit.Changes {
		timeline := l.getTimeline(change, now)
		if change.ID() > l.lastSubmittedChange {
			timeline.endedAt[phaseCommitted] = now
		}
		switch {
		case change.State() == pb.ChangeState_CHANGE_STATE_VISIBLE:
			timeline.endedAt[phasePublished] = now
			l.timelines.awaitPhases(timeline, l.state.Number(), phaseReleased, phaseServed)
		case !change.IsPending():
		case change.IsDecided() && change.DecidedSequence() != timeline.decidedSequence:
			timeline.endedAt[phaseDecided], timeline.decidedSequence = now, change.DecidedSequence()
			l.timelines.awaitPhases(timeline, change.DecidedSequence(), phaseArchived, phaseWitnessed)
		case change.IsStarted() && !change.IsDecided():
			timeline.endedAt[phaseAssigned] = cmp.Or(timeline.endedAt[phaseAssigned], now)
		}
	}
	l.lastSubmittedChange = l.state.Catalog().LastChange()
}

// recordDownloadPhases follows the acceptance of a worker's report.
func (l *leader) recordDownloadPhases(report *pb.WorkerReport, now time.Duration) {
	for _, id := range report.GetComplete() {
		if version := l.state.Version(id); l.isAwaitingPublication(version) && !version.Change().IsDecided() {
			if timeline, whole := l.getTimeline(version.Change(), now), version.GetWhole().ID(); timeline.downloadedVersion != whole {
				timeline.endedAt[phaseDownloaded], timeline.downloadedVersion = now, whole
			}
		}
	}
}

// recordCheckPhase follows each result of a check of the version's object.
func (l *leader) recordCheckPhase(version placement.Version, now time.Duration) {
	if change := version.Change(); !change.IsZero() && change.IsPending() && !change.IsDecided() {
		l.getTimeline(change, now).endedAt[phaseChecked] = now
	}
}

// recordAwaitedPhases follows each event that can end one.
func (l *leader) recordAwaitedPhases(now time.Duration) {
	l.timelines.endAwaitedPhases(phaseArchived, l.core.GetArchivedSequence(), now)
	l.timelines.endAwaitedPhases(phaseWitnessed, l.fence.witnessedSequence, now)
	l.timelines.endAwaitedPhases(phaseReleased, l.core.output.releaseTimes.GetNumberAt(now), now)
	if len(l.timelines.awaited[phaseServed]) > len(l.timelines.awaited[phaseReleased]) {
		l.timelines.endAwaitedPhases(phaseServed, min(l.getServedNumber(now), l.core.output.releaseTimes.GetNumberAt(now)), now)
	}
}

// ListChangePhases returns pb.Change.timeline.
func (c *Core) ListChangePhases(id uint64) (phases []*pb.ChangePhase) {
	if c.leader == nil {
		return nil
	}
	timeline, isKnown := c.leader.timelines.byChange.Peek(id)
	if !isKnown {
		return nil
	}
	for index, endedAt := range timeline.endedAt {
		if endedAt != 0 {
			seconds := float64((endedAt - timeline.submittedAt).Milliseconds()) / 1000
			phases = append(phases, &pb.ChangePhase{Name: phaseNames[index], Seconds: seconds})
		}
	}
	slices.SortStableFunc(phases, func(a, b *pb.ChangePhase) int { return cmp.Compare(a.GetSeconds(), b.GetSeconds()) })
	return phases
}
