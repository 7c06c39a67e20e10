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
	// firstCopyBytes and maxFirstCopyBytes are those of planner.Step, as of the last findAwaitedDownloads.
	firstCopyBytes, maxFirstCopyBytes int64
}

func (d *recoveryDownloads) prepareStep(step *planner.Step) {
	step.UnplacedVersions, d.unplanned = d.unplanned, nil
	step.FirstCopyBytes, step.MaxFirstCopyBytes = d.firstCopyBytes, d.maxFirstCopyBytes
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
		if whole.VisibleFrom() >= current.FirstSealedNumber() || version.HasReplica(isAssignedReplica) ||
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

func getFreeBytes(worker placement.Worker) int64 {
	return worker.Spec().GetCapacity() - worker.GetOccupiedBytes()
}

// findEmptiestWorker returns the member with the most free bytes, connected or not. It is zero if there is none.
func (l *leader) findEmptiestWorker() (emptiest placement.Worker) {
	for worker := range l.state.Workers() {
		if worker.IsMember() && (emptiest.IsZero() || getFreeBytes(worker) > getFreeBytes(emptiest)) {
			emptiest = worker
		}
	}
	return emptiest
}

// findAwaitedDownloads follows the last inventory. It returns what the first snapshot waits for, or "".
func (l *leader) findAwaitedDownloads(step *planner.Step) string {
	d := &l.recovery.downloads
	if !d.isStarted {
		d.isStarted, d.versions, d.startedAt = true, l.listUnplacedVersions(), step.Now
		d.unplanned = slices.Clone(d.versions)
	}
	deadline := l.recovery.majorityAt + l.settings.GraceWindow/4
	if !l.mustPreserveLeases() {
		deadline = d.startedAt + max(l.settings.GraceWindow/4, l.settings.WitnessLease())
	}
	// After an accepted loss, the wait for a first copy has no deadline, although the gateways' leases can end meanwhile.
	// It would not end on full disks, which free space only a retention after the first snapshot.
	emptiest := l.findEmptiestWorker()
	awaitsFirstCopy := func(version placement.Version) bool {
		canFit := emptiest.IsZero() || getFreeBytes(emptiest) >= emptiest.GetCharge(version) || version.HasReplica(isAssignedReplica)
		return l.state.Catalog().IsRecoveringFromLoss() && !version.HasReplica(isRoutedReplica) && canFit
	}
	d.versions = slices.DeleteFunc(d.versions, func(version placement.Version) bool {
		return version.Phase() != catalog.Visible || version.GetWhole().Object() == catalog.ObjectWrong && !version.HasReplica(isReadableReplica) ||
			hasRoutedFloor(version) || step.Now >= deadline && !awaitsFirstCopy(version)
	})
	// An administrator who continues without any worker has waived the downloads too.
	if d.isWaived || l.recovery.isWaived && len(l.workers.byName) == 0 {
		d.versions = nil
	}
	d.firstCopyBytes, d.maxFirstCopyBytes = 0, 0
	for _, version := range d.versions {
		if !emptiest.IsZero() && awaitsFirstCopy(version) && !version.HasReplica(isAssignedReplica) {
			charge := emptiest.GetCharge(version)
			d.firstCopyBytes, d.maxFirstCopyBytes = d.firstCopyBytes+charge, max(d.maxFirstCopyBytes, charge)
		}
	}
	if len(d.versions) == 0 {
		return ""
	}
	return "the download of " + english.Plural(len(d.versions), "chunk", "") +
		", which needs running workers, the origin, and no pause of downloads; to publish at once, although reads of a chunk without a copy then fail, run 'chunksched recover'"
}
