package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file frees the space that a restore lacks for its floors. It discards the copies of later
// versions, and the surplus copies of restored ones, which gateways read until it ends. So those are
// dropped only after a retention, only for replicas that fit nowhere, and in the order of dropRisk.

// maxLastCopyShare is the share of a worker's capacity that the floors leave at 75% fill.
const maxLastCopyShare = 0.25

// dropRisk ranks a discarded copy by what its deletion costs the gateways.
type dropRisk int

const (
	riskUnlisted dropRisk = iota
	riskTwoListedRemain
	// A copy is unknown if its holder has restarted, or runs an earlier release.
	riskListedAndUnknownRemain
	riskTwoUnknownRemain
	riskOneListedRemains
	riskUnknownRemains
	// The remaining copy would take its holder above maxLastCopyShare.
	riskListedExceedsShare
	riskUnknownExceedsShare
	riskLastCopy
	dropRiskCount
)

type reclaimer struct {
	// plannedAt is the last search, and droppedAt the last one that ordered a deletion.
	plannedAt, droppedAt time.Duration
	isNeeded             bool
}

// plannedDrops is the state of one search that all workers share.
type plannedDrops struct {
	replicas map[replicaKey]bool
	// lastCopyBytes is the size of each worker's copies with riskLastCopy.
	lastCopyBytes map[*placement.Worker]int64
}

// discardedCopies is one worker's part of one search.
type discardedCopies struct {
	node *node
	// versions[nextIndex:] have yet to be tried at the current dropRisk.
	versions  []*placement.Version
	nextIndex int
	// freeBytes counts the search's deletions and requests, and heldBytes the remaining copies.
	freeBytes, heldBytes int64
}

func (p *Planner) reclaimSpace() {
	// The space of the last deletions may suffice.
	isDropping := p.state.Totals().Count[placement.Dropping] > 0 && p.now-p.reclaimer.droppedAt < p.settings.RepairDelay
	if !p.state.HasVersion3() || isDropping || p.now-p.reclaimer.plannedAt < p.settings.SilenceTimeout() {
		return
	}
	p.reclaimer.plannedAt, p.reclaimer.isNeeded = p.now, false
	requests := p.listRequestsWithoutSpace()
	if len(requests) == 0 {
		return
	}
	dropped := &plannedDrops{replicas: map[replicaKey]bool{}, lastCopyBytes: map[*placement.Worker]int64{}}
	holders := p.listDiscardedCopies(dropped)
	requests = slices.DeleteFunc(requests, func(r *request) bool { return !slices.ContainsFunc(holders, r.fitsAfterReclamation) })
	if p.reclaimer.isNeeded = len(requests) > 0; p.step.MassFailure || !p.canMostHoldersDrop(holders) {
		return
	}
	for maxRisk := range dropRiskCount {
		queue := slices.DeleteFunc(slices.Clone(holders), func(holder *discardedCopies) bool {
			holder.nextIndex = 0
			// A last copy stays until its space can be used at once.
			return maxRisk == riskLastCopy && len(holder.node.downloads) > 0
		})
		requests = slices.DeleteFunc(requests, func(r *request) bool { return p.reclaimForRequest(r, &queue, maxRisk, dropped) })
	}
}

// listRequestsWithoutSpace returns the next replica of each restored version that no worker can take.
func (p *Planner) listRequestsWithoutSpace() (requests []*request) {
	for version := range p.state.UnsettledVersions() {
		task := p.tasks[version]
		if task == nil || version.Phase != catalog.Visible || task.retryCount == 0 {
			continue
		}
		c := p.classifyReplicas(task)
		reason := p.getDeficit(task, &c, slices.Concat(c.incoming, c.stragglers))
		if !isEmergency(reason) && reason != repair || version.Object == catalog.ObjectWrong && c.aliveCount == 0 {
			continue
		}
		if r := p.newRequest(task, &c, reason); !p.isFeasible(&r) {
			requests = append(requests, &r)
		}
		if len(requests) == maxReviewsPerStep {
			break
		}
	}
	return requests
}

// listDiscardedCopies omits a worker that has yet to finish its last deletions. It fills dropped.lastCopyBytes.
func (p *Planner) listDiscardedCopies(dropped *plannedDrops) (holders []*discardedCopies) {
	p.fleet.usable.Reverse(func(item indexItem) bool {
		worker, holder := item.node.worker, &discardedCopies{node: item.node, freeBytes: item.node.getFreeBytes()}
		for _, version := range worker.Versions {
			replica := version.FindReplica(worker)
			if !p.state.IsSurplusCopy(version, replica) {
				continue
			}
			holder.versions = append(holder.versions, version)
			holder.heldBytes += version.GetCopySize(replica)
			if risk, _ := p.getDropRisk(version, replica, dropped); risk == riskLastCopy {
				dropped.lastCopyBytes[worker] += version.Size
			}
		}
		if item.node.entry.isDestination && holder.heldBytes > 0 && worker.Usage.Count[placement.Dropping] == 0 {
			holders = append(holders, holder)
		}
		return true
	})
	return holders
}

// canMostHoldersDrop keeps the workers whose retention ends first from giving up last copies,
// while the others still have surplus ones. It does not wait for the last tenth.
func (p *Planner) canMostHoldersDrop(holders []*discardedCopies) bool {
	waitingCount := 0
	for _, holder := range holders {
		canDrop := func(version *placement.Version) bool {
			return p.state.CanDrop(version, version.FindReplica(holder.node.worker), p.step.ExpiredNumber)
		}
		if !slices.ContainsFunc(holder.versions, canDrop) {
			waitingCount++
		}
	}
	return waitingCount <= len(holders)/10
}

func (r *request) fitsAfterReclamation(holder *discardedCopies) bool {
	return holder.freeBytes+holder.heldBytes >= r.version.Size && r.allowsWorker(holder.node)
}

// reclaimForRequest frees the space of r on one worker of queue, which take turns, and reports
// whether it could. A worker leaves the queue once it has no further copy up to maxRisk.
func (p *Planner) reclaimForRequest(r *request, queue *[]*discardedCopies, maxRisk dropRisk, dropped *plannedDrops) bool {
	for !p.step.IsFull() {
		index := slices.IndexFunc(*queue, r.fitsAfterReclamation)
		if index < 0 {
			break
		}
		holder := (*queue)[index]
		*queue = slices.Delete(*queue, index, index+1)
		for ; holder.freeBytes < r.version.Size && holder.nextIndex < len(holder.versions) && !p.step.IsFull(); holder.nextIndex++ {
			p.dropDiscardedCopy(holder, holder.versions[holder.nextIndex], maxRisk, dropped)
		}
		if holder.freeBytes >= r.version.Size {
			holder.freeBytes -= r.version.Size
			*queue = append(*queue, holder)
			return true
		}
	}
	return false
}

func (p *Planner) dropDiscardedCopy(holder *discardedCopies, version *placement.Version, maxRisk dropRisk, dropped *plannedDrops) {
	worker := holder.node.worker
	key, replica := replicaKey{version.ID, worker.ID}, version.FindReplica(worker)
	if !p.state.CanDrop(version, replica, p.step.ExpiredNumber) || dropped.replicas[key] {
		return
	}
	risk, lastHolder := p.getDropRisk(version, replica, dropped)
	if risk > maxRisk {
		return
	}
	p.step.Add(&pb.Operation{Kind: placement.OpDrop, Version: version.ID, Worker: worker.ID, Incarnation: worker.Incarnation})
	dropped.replicas[key], p.reclaimer.droppedAt = true, p.now
	if lastHolder != nil {
		dropped.lastCopyBytes[lastHolder] += version.Size
	}
	holder.freeBytes += version.GetCopySize(replica)
	holder.heldBytes -= version.GetCopySize(replica)
}

// getDropRisk also returns the worker that would hold the last copy, if that is a retired one.
func (p *Planner) getDropRisk(version *placement.Version, replica *placement.Replica, dropped *plannedDrops) (risk dropRisk, lastHolder *placement.Worker) {
	listedCount, unknownCount := 0, 0
	for _, other := range version.Replicas {
		worker := other.Worker
		isComplete := other.State == placement.Retired || other.State == placement.Confirmed || other.State == placement.Listed
		if worker == replica.Worker || !isComplete || other.FormerState == placement.Retired || dropped.replicas[replicaKey{version.ID, worker.ID}] ||
			!worker.IsEligible() || !p.fleet.isReporting(worker) {
			continue
		}
		if other.FormerState == placement.Listed {
			listedCount++
		} else {
			unknownCount++
		}
		if other.State == placement.Retired {
			lastHolder = worker
		}
	}
	exceedsShare := lastHolder != nil && p.fleet.getNode(lastHolder).getShare(dropped.lastCopyBytes[lastHolder]+version.Size) > maxLastCopyShare
	switch {
	case replica.FormerState == placement.Retired:
		return riskUnlisted, nil
	case listedCount > 1:
		return riskTwoListedRemain, nil
	case listedCount == 1 && unknownCount > 0:
		return riskListedAndUnknownRemain, nil
	case unknownCount > 1:
		return riskTwoUnknownRemain, nil
	case listedCount == 1 && exceedsShare:
		return riskListedExceedsShare, lastHolder
	case listedCount == 1:
		return riskOneListedRemains, lastHolder
	case exceedsShare:
		return riskUnknownExceedsShare, lastHolder
	case unknownCount == 1:
		return riskUnknownRemains, lastHolder
	}
	return riskLastCopy, nil
}
