package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file stops a leader that a recovery may have superseded. It needs a recent read of the
// archive's head, or recent reports of half of the roster. A recovery seals the archive, gets
// more than half of the roster to leave this epoch, and then waits until such evidence has expired.

type fence struct {
	// reportsExpireAt is when each worker's last report ceases to count.
	reportsExpireAt map[string]time.Duration
	// Before reportsCountAt, a report may have waited for the end of a pause of this process.
	reportsCountAt time.Duration
	// hasConflict means that the log lacks commits. It lasts for the term.
	hasConflict      bool
	isRosterProposed bool
}

func (l *leader) getFenceTimeout() time.Duration { return l.settings.SilenceTimeout() }

// ObserveConflict ends the cycles and the renewal of leases, because the log lacks commits or is superseded.
func (c *Core) ObserveConflict() {
	if c.leader != nil {
		c.leader.fence.hasConflict = true
	}
}

// observeWorkerContact relies on the refusal of a Hello with a higher epoch.
func (l *leader) observeWorkerContact(report *pb.WorkerReport, now time.Duration) {
	if report.GetApplied() > l.state.Number() {
		l.witnesses.recordNumber(report.GetName(), report.GetApplied())
	} else if now >= l.fence.reportsCountAt && max(report.GetArchivedSequence(), report.GetStoredArchivedSequence()) <= l.state.Catalog().Sequence() {
		l.fence.reportsExpireAt[report.GetName()] = now + l.getFenceTimeout()
	}
}

// isFenced reports whether the leader must neither run a cycle nor renew a gateway's lease.
func (l *leader) isFenced(now time.Duration) bool {
	if l.fence.hasConflict {
		return true
	}
	if l.archive.isConfirmed && now < l.archive.confirmedAt+l.getFenceTimeout() || l.state.Catalog().ArchiveURL() == "" {
		return false
	}
	hasHalf := func(names []string) bool {
		return len(names) > 0 && 2*countNames(names, func(name string) bool { return now < l.fence.reportsExpireAt[name] }) >= len(names)
	}
	return !hasHalf(l.getRoster()) || !l.isRosterArchived() && !hasHalf(l.state.Catalog().Roster().GetPreviousNames())
}

// explainFence returns "" unless the leader is fenced.
func (l *leader) explainFence(now time.Duration) string {
	switch {
	case l.fence.hasConflict:
		return "the schedulers have lost commits, and must recover from the archive"
	case l.isFenced(now) && now-l.startedAt > l.getFenceTimeout():
		return "most workers are silent too, so repairs have stopped and no lease is renewed"
	}
	return ""
}

func (l *leader) getRoster() []string { return l.state.Catalog().Roster().GetNames() }

func (l *leader) isRosterArchived() bool {
	return l.state.Catalog().Roster().GetSequence() <= l.core.GetArchivedSequence()
}

// updateRoster keeps at most one update unarchived, so that a recovery finds one of the two rosters that isFenced counts.
func (l *leader) updateRoster(now time.Duration) {
	if l.fence.isRosterProposed || !l.isRosterArchived() || l.state.IsRestoring() {
		return
	}
	var added, removed []string
	for worker := range l.state.Workers() {
		if _, isListed := slices.BinarySearch(l.getRoster(), worker.Name()); !isListed && worker.Liveness() != placement.Dead {
			added = append(added, worker.Name())
		}
	}
	awaitsInventories := l.awaitsInventories(now)
	for _, name := range l.getRoster() {
		if worker := l.state.WorkerByName(name); worker.IsZero() && !awaitsInventories || !worker.IsZero() && worker.Liveness() == placement.Dead {
			removed = append(removed, name)
			delete(l.fence.reportsExpireAt, name)
		}
	}
	if l.fence.isRosterProposed = len(added)+len(removed) > 0; l.fence.isRosterProposed {
		l.core.output.Propose(placement.NewEffectCommand(catalog.NewRosterEffect(added, removed)))
	}
}

func (l *leader) observeRosterCommit(commit *Commit) {
	if slices.ContainsFunc(commit.Records, func(record *pb.CatalogRecord) bool { return record.GetEffect().GetUpdateRoster() != nil }) {
		l.fence.isRosterProposed = false
	}
}

func countNames(names []string, isCounted func(name string) bool) (count int) {
	for _, name := range names {
		if isCounted(name) {
			count++
		}
	}
	return count
}
