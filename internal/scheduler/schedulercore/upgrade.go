package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file makes proofs mandatory, once every gateway in contact has upgraded. That
// happens at once if no worker is outdated, as in a new cluster. Otherwise there are two
// stages, and each has a timeout, so that no worker can prevent it or opt out:
//
//  1. Few workers are outdated. At the timeout they are quarantined, and proofs become
//     mandatory once their chunks can be read elsewhere.
//  2. Proofs are mandatory. At the timeout, the roots that are still missing come from the origin.

const (
	proofsFeatureLevel = 1
	// upgradeDelays is the timeout of a stage, in multiples of repair_delay.
	upgradeDelays = 30
	// maxOutdatedShare is the share of the listed bytes that the first stage may copy,
	// besides those of one worker.
	maxOutdatedShare = 0.1
	// maxRootRequests limits the versions that one scan of the catalog queues.
	maxRootRequests = 1024

	outdatedReason = "its release cannot prove reads: upgrade it"
)

type upgradeTimers struct{ stageStartedAt, nextReviewAt time.Duration }

func isOutdated(worker *placement.Worker) bool {
	return worker.Spec.GetFeatureLevel() < proofsFeatureLevel
}

// observeQuarantine follows every change of a worker's status.
func (l *leader) observeQuarantine(worker *placement.Worker) {
	switch {
	case worker.IsQuarantined():
		l.faults.getRecord(worker)
	case worker.Session == 0:
		// The spec is from a backup, and the worker may have been upgraded since.
	case l.state.AreProofsRequired() && isOutdated(worker) && worker.Liveness != placement.Dead:
		l.quarantineWorker(worker, outdatedReason)
	}
}

func (l *leader) advanceUpgrade(step *planner.Step) {
	if step.Now < l.upgrade.nextReviewAt || l.state.IsRestoring() {
		return
	}
	hasTimedOut := step.Now-l.upgrade.stageStartedAt >= upgradeDelays*l.settings.RepairDelay
	if l.state.AreProofsRequired() {
		l.upgrade.nextReviewAt = step.Now + l.settings.RepairDelay
		return
	}
	l.upgrade.nextReviewAt = step.Now + l.settings.HeartbeatInterval
	outdated, areFew := l.listOutdatedWorkers()
	switch {
	case len(outdated) > 0 && !areFew:
		l.upgrade.stageStartedAt = step.Now
	case l.hasOutdatedGateway():
		// The others would list chunk URLs that an outdated gateway does not serve.
	case len(outdated) == 0:
		l.requireProofs(step)
	case !hasTimedOut:
	case slices.ContainsFunc(outdated, isNeededForReads):
		for _, worker := range outdated {
			l.quarantineWorker(worker, outdatedReason)
		}
	default:
		l.requireProofs(step)
	}
}

// hasOutdatedGateway is also true while a gateway in contact has not reported in this term.
func (l *leader) hasOutdatedGateway() bool {
	return slices.ContainsFunc(l.gateways.listProcesses(), func(gateway *gatewayTracker) bool { return gateway.featureLevel < proofsFeatureLevel })
}

// CheckDatasetDeletion refuses it while a gateway would serve a deleted dataset as an empty one.
func (c *Core) CheckDatasetDeletion() error {
	if c.leader == nil {
		return ErrNotLeader
	}
	for _, tracker := range c.leader.gateways.listProcesses() {
		if tracker.hasReported && tracker.featureLevel < proofsFeatureLevel {
			return newOutdatedGatewayError(tracker.name)
		}
	}
	return nil
}

func newOutdatedGatewayError(name string) error {
	return catalog.Errorf(catalog.Conflict, "gateway %q would serve a deleted dataset as an empty one: upgrade it first", name)
}

// closeOutdatedGateway refuses a gateway that would ignore skipped numbers, or that
// CheckDatasetDeletion did not know. It reports whether it closed the stream.
func (c *Core) closeOutdatedGateway(stream *gatewayStream) bool {
	if stream.featureLevel >= proofsFeatureLevel {
		return false
	}
	for dataset := range c.machine.routing.Datasets() {
		if dataset.Deleted {
			c.closeStream(stream.id, newOutdatedGatewayError(stream.name))
			return true
		}
	}
	return false
}

func (l *leader) requireProofs(step *planner.Step) {
	step.Add(&pb.Operation{Kind: placement.OpRequireProofs})
	// The cycle may be rejected.
	l.upgrade.nextReviewAt = step.Now
}

// listOutdatedWorkers ignores a dead one only once it is unlisted, because gateways may still reach it.
func (l *leader) listOutdatedWorkers() (outdated []*placement.Worker, areFew bool) {
	var outdatedBytes, largestBytes, upgradedCount int64
	for worker := range l.state.Workers() {
		listedBytes := worker.Usage.Bytes[placement.Listed]
		switch {
		case worker.Liveness == placement.Dead && (!isOutdated(worker) || worker.Usage.Count[placement.Listed] == 0):
		case isOutdated(worker):
			outdated, outdatedBytes, largestBytes = append(outdated, worker), outdatedBytes+listedBytes, max(largestBytes, listedBytes)
		default:
			upgradedCount++
		}
	}
	return outdated, upgradedCount > 0 && float64(outdatedBytes-largestBytes) <= maxOutdatedShare*float64(l.state.Totals().Bytes[placement.Listed])
}

// isNeededForReads reports whether mandatory proofs could leave one of an outdated worker's chunks unreadable.
func isNeededForReads(worker *placement.Worker) bool {
	return !worker.IsQuarantined() || slices.ContainsFunc(worker.Versions, func(version *placement.Version) bool {
		return version.Phase == catalog.Visible && version.HasRoot() && version.CountEligible(placement.Listed) == 0
	})
}

// observeProofsRequired starts the second stage.
func (l *leader) observeProofsRequired(now time.Duration) {
	l.upgrade.stageStartedAt = now
	for worker := range l.state.Workers() {
		l.observeQuarantine(worker)
	}
}

func countVersionsWithoutRoot(current *placement.State) (count int64) {
	for dataset := range current.Datasets() {
		count += dataset.ChunksWithoutRoot
	}
	return count
}
