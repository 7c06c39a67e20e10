package schedulercore

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
)

// This file withholds the first snapshot after a restore until its chunks are placed. The
// workers have dropped those that were corrected after the backup. Each chunk needs its floor,
// unless no space that the planner can reclaim would help, and the operator accepts less.

const (
	// floorDelays is how long the floors may make no progress, in multiples of repair_delay.
	floorDelays = 5
	// idleHeartbeats without any download exceed the planner's longest backoff.
	idleHeartbeats = 10
)

type restoredPlacement struct {
	// unplaced holds the versions that had less than half of their floor, until they have all of it.
	// It is refilled only when empty, so that the fleet's churn cannot prolong the restore.
	unplaced []*placement.Version
	// missingCount is the number of replicas that they lack.
	missingCount int
	// progressAt is when missingCount last fell, and downloadAt when a download was last in progress.
	progressAt, downloadAt time.Duration
	// lacksSpace means that an unplaced version fits on at most half of the workers.
	lacksSpace bool
	// needsDiscardedSpace is that of the last step.
	needsDiscardedSpace bool
	// isLossConfirmed means that an operator has marked the last worker dead.
	isLossConfirmed bool
}

func countListed(version *placement.Version) int { return version.CountEligible(placement.Listed) }

// isUnrecoverable reports whether nothing has the version's bytes.
func isUnrecoverable(version *placement.Version) bool {
	return version.Object == catalog.ObjectWrong && countListed(version) == 0
}

func (l *leader) isLossAccepted(version *placement.Version) bool {
	return l.state.IsRestoreForced() && isUnrecoverable(version)
}

// advancePlacement reports whether the restored snapshot may be published.
func (l *leader) advancePlacement(step *planner.Step) bool {
	p := &l.restore.placement
	if p.isLossConfirmed = p.isLossConfirmed && !l.hasWorkers(); p.isLossConfirmed {
		return true
	}
	if len(p.unplaced) == 0 && p.missingCount > 0 {
		// A new leader inherits only missingCount and progressAt.
		p.unplaced, p.downloadAt = l.listVersionsBelowFloor(), step.Now
		p.missingCount = max(p.missingCount, countMissingReplicas(p.unplaced))
	}
	if slices.ContainsFunc(p.unplaced, func(version *placement.Version) bool { return version.Phase != catalog.Visible }) {
		// The repair of an object has replaced its version.
		p.unplaced, p.progressAt, p.downloadAt = l.listVersionsBelowFloor(), step.Now, step.Now
	}
	p.unplaced = slices.DeleteFunc(p.unplaced, func(version *placement.Version) bool {
		return countListed(version) >= version.Floor() || l.isLossAccepted(version)
	})
	missingCount := countMissingReplicas(p.unplaced)
	if missingCount < p.missingCount {
		p.missingCount, p.progressAt = missingCount, step.Now
	}
	if l.state.Totals().Count[placement.Assigned] > 0 {
		p.downloadAt = step.Now
	}
	if p.needsDiscardedSpace = step.NeedsDiscardedSpace; p.needsDiscardedSpace || l.settings.PauseDownloads {
		p.progressAt, p.downloadAt = step.Now, step.Now
	}
	isStalled := step.Now-p.downloadAt > idleHeartbeats*l.settings.HeartbeatInterval+2*l.settings.Cycle || step.Now-p.progressAt > floorDelays*l.settings.RepairDelay
	if missingCount == 0 {
		// Other versions may have lost their copies meanwhile.
		unplaced := l.listUnplacedVersions()
		*p = restoredPlacement{unplaced: unplaced, missingCount: countMissingReplicas(unplaced), progressAt: step.Now, downloadAt: step.Now}
		return len(unplaced) == 0
	}
	freeBytes := l.computeMedianFreeBytes()
	p.lacksSpace = slices.ContainsFunc(p.unplaced, func(version *placement.Version) bool { return version.Size > freeBytes })
	isForced := l.state.IsRestoreForced()
	if !isStalled || l.settings.PauseDownloads || !isForced && l.settings.PauseDeletions {
		return false
	}
	// Resumed deletions excuse a missing first copy only if the space is the cause.
	return !slices.ContainsFunc(l.listUnplacedVersions(), func(version *placement.Version) bool {
		return countListed(version) == 0 && (step.MassFailure || !l.hasWorkers() || !isForced && (version.Size <= freeBytes || isUnrecoverable(version)))
	})
}

// computeMedianFreeBytes ignores a minority with free space, which may be unable to download.
func (l *leader) computeMedianFreeBytes() int64 {
	var sizes []int64
	for worker := range l.state.Workers() {
		if worker.IsEligible() && !worker.Draining {
			sizes = append(sizes, worker.Spec.GetCapacity()-worker.Usage.UsedBytes)
		}
	}
	if len(sizes) == 0 {
		return -1
	}
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}

func countMissingReplicas(versions []*placement.Version) (count int) {
	for _, version := range versions {
		count += version.Floor() - countListed(version)
	}
	return count
}

// listUnplacedVersions omits a version that has at least half of its floor: its other holders are only absent.
func (l *leader) listUnplacedVersions() []*placement.Version {
	return slices.DeleteFunc(l.listVersionsBelowFloor(), func(version *placement.Version) bool { return 2*countListed(version) >= version.Floor() })
}

func (l *leader) listVersionsBelowFloor() (versions []*placement.Version) {
	for version := range l.state.UnsettledVersions() {
		if version.Phase == catalog.Visible && countListed(version) < version.Floor() && !l.isLossAccepted(version) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (l *leader) hasWorkers() bool {
	return l.workers.byLiveness[placement.Alive].Len()+l.workers.byLiveness[placement.Suspect].Len() > 0
}

// observeMarkDead lets an operator end a restore that has no fleet, such as a test of a backup.
func (l *leader) observeMarkDead() { l.restore.placement.isLossConfirmed = !l.hasWorkers() }

// explainPlacement returns "" unless chunks are unplaced.
func (l *leader) explainPlacement() string {
	p := &l.restore.placement
	reason := "the placement of " + english.Plural(len(p.unplaced), "chunk", "")
	switch {
	case len(p.unplaced) == 0:
		return ""
	case !l.hasWorkers():
		return reason + ", and has no worker; 'node mark-dead --all-suspect' ends it without any"
	case l.settings.PauseDownloads:
		return reason + ", which needs 'resume downloads'"
	case slices.ContainsFunc(p.unplaced, isUnrecoverable):
		return reason + ", and an object is missing or wrong; repair it at the origin or by 'chunk put', restore another backup, or repeat the restore with --force"
	case p.needsDiscardedSpace:
		return reason + ", and the workers are full; add workers, or run 'resume deletions': from one retention after the start of the restore, " +
			"that drops surplus copies and those of the discarded versions, and the last copy of one only if nothing else makes room"
	case p.lacksSpace:
		return reason + ", and the workers are full; add workers, or run 'resume deletions': " +
			"if downloads stall even with the space of the discarded versions, that publishes chunks below their floor, and reads of a chunk without a copy will fail"
	}
	return reason + "; see 'chunk below-floor'. Once downloads stall, 'resume deletions' accepts one copy of each, and 'restore --force' none"
}
