package core

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file withholds the first snapshot after a restore until its chunks are placed. The
// workers have dropped those that were corrected after the backup. Each chunk needs a
// copy, unless its object is lost too, and gets its floor if the fleet can provide it.

const (
	// floorDelays is how long the floors may make no progress, in multiples of repair_delay.
	floorDelays = 5
	// idleHeartbeats without any download exceed the planner's longest backoff.
	idleHeartbeats = 10
)

type restoredPlacement struct {
	// unplaced holds the versions that had less than half of their floor, until they have all of it.
	// It is refilled only when empty, so that the fleet's churn cannot prolong the restore.
	unplaced []*state.Version
	// missingCount is the number of replicas that they lack.
	missingCount int
	// progressAt is when missingCount last fell, and downloadAt when a download was last in progress.
	progressAt, downloadAt time.Duration
	// lacksSpace means that the first copy of a chunk fits on no worker.
	lacksSpace bool
	// isReclaiming lasts from a drop until each chunk has a copy or a download.
	isReclaiming bool
	// isLossConfirmed means that an operator has marked the last worker dead.
	isLossConfirmed bool
}

func countListed(version *state.Version) int { return version.CountEligible(state.Listed) }

// isUnrecoverable reports whether nothing has the version's bytes, so that its reads have to fail.
func isUnrecoverable(version *state.Version) bool {
	return version.Object == state.ObjectWrong && countListed(version) == 0
}

// advancePlacement reports whether the restored snapshot may be published.
func (l *leader) advancePlacement(step *planner.Step) bool {
	p := &l.restore.placement
	if p.isLossConfirmed = p.isLossConfirmed && !l.hasWorkers(); p.isLossConfirmed {
		return true
	}
	p.unplaced = slices.DeleteFunc(p.unplaced, func(version *state.Version) bool {
		return countListed(version) >= version.Floor() || isUnrecoverable(version)
	})
	missingCount := countMissingReplicas(p.unplaced)
	if missingCount < p.missingCount {
		p.missingCount, p.progressAt = missingCount, step.Now
	}
	if l.state.Totals().Count[state.Assigned] > 0 {
		p.downloadAt = step.Now
	}
	isStalled := step.Now-p.downloadAt > idleHeartbeats*l.settings.HeartbeatInterval+2*l.settings.Cycle || step.Now-p.progressAt > floorDelays*l.settings.RepairDelay
	isUnavailable := func(version *state.Version) bool { return countListed(version) == 0 }
	if p.lacksSpace = false; slices.ContainsFunc(p.unplaced, isUnavailable) {
		// If the fleet cannot hold both catalogs, only the end of the restore frees more space.
		isExhausted := l.reclaimSpace(step)
		return isExhausted && isStalled && !step.MassFailure
	}
	if missingCount > 0 && !isStalled {
		return false
	}
	// Other versions may have lost their copies meanwhile.
	unplaced := l.listUnplacedVersions()
	if len(unplaced) == 0 || missingCount > 0 && !slices.ContainsFunc(unplaced, isUnavailable) {
		return true
	}
	*p = restoredPlacement{unplaced: unplaced, missingCount: countMissingReplicas(unplaced), progressAt: step.Now, downloadAt: step.Now}
	return false
}

func countMissingReplicas(versions []*state.Version) (count int) {
	for _, version := range versions {
		count += version.Floor() - countListed(version)
	}
	return count
}

// listUnplacedVersions omits a version that has at least half of its floor: its other holders are only absent.
func (l *leader) listUnplacedVersions() (versions []*state.Version) {
	for version := range l.state.UnsettledVersions() {
		if version.Phase == state.Visible && 2*countListed(version) < version.Floor() && !isUnrecoverable(version) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (l *leader) hasWorkers() bool {
	return l.workers.byLiveness[state.Alive].Len()+l.workers.byLiveness[state.Suspect].Len() > 0
}

// observeMarkDead lets an operator end a restore that has no fleet, such as a test of a backup.
func (l *leader) observeMarkDead() { l.restore.placement.isLossConfirmed = !l.hasWorkers() }

// reclaimSpace drops surplus copies of discarded versions if the first copy of a chunk fits
// on no worker. It takes them from the versions that have the most. isExhausted means that
// the operator has resumed deletions, and that none is left.
func (l *leader) reclaimSpace(step *planner.Step) (isExhausted bool) {
	p := &l.restore.placement
	var maxFreeBytes, neededBytes int64
	hasWorker, isWaiting := false, false
	for worker := range l.state.Workers() {
		hasWorker = hasWorker || worker.IsEligible()
		if worker.IsEligible() && !worker.Draining {
			maxFreeBytes = max(maxFreeBytes, worker.Spec.GetCapacity()-worker.Usage.UsedBytes+worker.Usage.Bytes[state.Dropping])
		}
	}
	for _, version := range p.unplaced {
		if countListed(version)+version.CountEligible(state.Assigned)+version.CountEligible(state.Confirmed)+version.CountEligible(state.Retired) > 0 {
			continue
		}
		if isWaiting = true; version.Size > maxFreeBytes {
			neededBytes += version.Size
		}
	}
	p.lacksSpace, p.isReclaiming = hasWorker && neededBytes > 0, p.isReclaiming && isWaiting
	if !p.lacksSpace || l.settings.AreDeletionsPaused() {
		return false
	}
	discarded := slices.DeleteFunc(slices.Collect(l.state.UnsettledVersions()), func(version *state.Version) bool { return version.Dataset != nil })
	maxCopyCount := 0
	for _, version := range discarded {
		maxCopyCount = max(maxCopyCount, version.CountEligible(state.Retired))
	}
	for _, version := range discarded {
		index := slices.IndexFunc(version.Replicas, func(replica state.Replica) bool { return l.state.CanDropDuringRestore(version, &replica) })
		if index >= 0 && version.CountEligible(state.Retired) == maxCopyCount && neededBytes > 0 && !step.IsFull() {
			worker := version.Replicas[index].Worker
			step.Add(&pb.Operation{Kind: state.OpDrop, Version: version.ID, Worker: worker.ID, Incarnation: worker.Incarnation})
			neededBytes, p.isReclaiming, p.downloadAt, p.progressAt = neededBytes-version.GetCopySize(&version.Replicas[index]), true, step.Now, step.Now
		}
	}
	return maxCopyCount <= 1
}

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
	case p.lacksSpace:
		return reason + ", and the workers are full; add workers, or run 'resume deletions': it drops surplus copies of the discarded versions, " +
			"and then publishes, so reads of a chunk that still does not fit will fail"
	}
	return reason + "; see 'chunk below-floor'"
}
