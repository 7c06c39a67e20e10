package schedulercore

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
)

// This file makes the first snapshot of a recovery wait for the floors of the chunks that it may show for the first time.

type recoveryDownloads struct {
	isStarted, isWaived bool
	// hasServingGateway means that a gateway has reported a snapshot in this term.
	hasServingGateway bool
	startedAt         time.Duration
	// versions lack their floor. unplanned holds those that the planner has not been given.
	versions, unplanned []placement.Version
	// remainingBytes is their sum at the last step. It last fell at progressAt.
	remainingBytes int64
	progressAt     time.Duration
	// assignedAt is the last time at which one of versions had a download.
	assignedAt time.Duration
}

func (d *recoveryDownloads) takeUnplanned() (versions []placement.Version) {
	versions, d.unplanned = d.unplanned, nil
	return versions
}

func isAssignedReplica(replica placement.Replica) bool { return replica.State() == placement.Assigned }

func isRoutedReplica(replica placement.Replica) bool { return replica.State() == placement.Listed }

// listUnplacedVersions omits what gateways have shown up to the recovery, because waiting would not make that readable any sooner.
func (l *leader) listUnplacedVersions() (versions []placement.Version) {
	current := l.state.Catalog()
	for version := range l.state.UnsettledVersions() {
		whole := version.GetWhole()
		if version.Phase() != catalog.Visible || version.HasParts() || hasRoutedFloor(version) ||
			version.IsPart() && whole.CountOperators(isReadableReplica) >= min(minJoinOperators, whole.Floor()) {
			continue
		}
		// Only this wait assigns downloads during a recovery, so those are an earlier leader's.
		if whole.VisibleFrom() >= current.EpochStart() || version.HasReplica(isAssignedReplica) ||
			current.IsRecoveringFromLoss() && !version.HasReplica(isReadableReplica) {
			versions = append(versions, version)
		}
	}
	return versions
}

func hasRoutedFloor(version placement.Version) bool {
	return version.CountOperators(isRoutedReplica) >= version.Floor()
}

// mustPreserveLeases reports whether the waits for holders and floors, in which no lease is renewed, share one quarter of grace_window.
// After an accepted loss there may be no gateway that serves.
func (l *leader) mustPreserveLeases() bool {
	return !l.state.Catalog().IsRecoveringFromLoss() || l.recovery.downloads.hasServingGateway
}

// getDownloadTimeout applies after an accepted loss.
func (l *leader) getDownloadTimeout() time.Duration {
	return max(l.settings.GraceWindow/4, l.settings.WitnessLease())
}

// findAwaitedDownloads follows the last inventory. It returns what the first snapshot waits for, or "".
func (l *leader) findAwaitedDownloads(step *planner.Step) string {
	d, now := &l.recovery.downloads, step.Now
	if !d.isStarted {
		d.isStarted, d.versions, d.startedAt, d.progressAt, d.assignedAt = true, l.listUnplacedVersions(), now, now, now
		d.unplanned = slices.Clone(d.versions)
	}
	deadline := l.recovery.majorityAt + l.settings.GraceWindow/4
	if !l.mustPreserveLeases() {
		deadline = d.startedAt + l.getDownloadTimeout()
	}
	d.versions = slices.DeleteFunc(d.versions, func(version placement.Version) bool {
		return version.Phase() != catalog.Visible || version.GetWhole().Object() == catalog.ObjectWrong && !version.HasReplica(isReadableReplica) ||
			hasRoutedFloor(version) || now >= deadline && version.HasReplica(isRoutedReplica)
	})
	var remainingBytes int64
	for _, version := range d.versions {
		if remainingBytes += l.planner.GetRemainingBytes(version); version.HasReplica(isAssignedReplica) {
			d.assignedAt = now
		}
	}
	if remainingBytes < d.remainingBytes {
		d.progressAt = now
	}
	d.remainingBytes = remainingBytes
	if l.state.Catalog().IsRecoveringFromLoss() {
		// Only chunks without a copy remain after the first deadline. canRenewFormerLease covers this wait.
		deadline = d.progressAt + l.getDownloadTimeout()
	}
	// Space becomes free only a retention after the first snapshot, so a download that no worker can take is not awaited.
	if d.isWaived || now >= min(deadline, d.assignedAt+l.settings.SilenceTimeout()+2*l.settings.Cycle) {
		d.versions = nil
	}
	if len(d.versions) == 0 {
		return ""
	}
	return "the download of " + english.Plural(len(d.versions), "chunk", "") + "; to publish the others at once, run 'chunksched recover'"
}
