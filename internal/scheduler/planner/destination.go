package planner

import (
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// fillClass restricts a search to workers that are empty enough.
type fillClass int

const (
	// underfilled workers are far below the mean, as joiners are. Bytes sent
	// there would have to move there anyway.
	underfilled fillClass = iota
	// inBand workers can take the chunk without having to shed one later.
	inBand
	anyFill
)

// tier is one attempt to find a destination. A search takes the emptiest worker
// of the first tier that has any; for an emergency, the one that finishes soonest.
type tier struct {
	fill fillClass
	// deadline limits the expected finish time, in multiples of the chunk's
	// transfer time on a typical worker.
	deadline float64
	// isIdle accepts no backlog at all, not even the end of a download.
	isIdle bool
	// preempts lets the download overtake the worker's repairs.
	preempts bool
	// afterWait skips the tier until the demand has waited for emptier workers.
	afterWait bool
}

// unlimited as a deadline accepts a worker of any speed, if it is about to idle.
var unlimited = math.Inf(1)

// emergencyTiers start with idle workers, because the download preempts even a
// correction that is about to finish.
var emergencyTiers = []tier{
	{fill: anyFill, deadline: 1, isIdle: true},
	{fill: anyFill, deadline: 1}, {fill: anyFill, deadline: 1, preempts: true}, {fill: anyFill, deadline: 2, preempts: true},
	{fill: anyFill, deadline: unlimited, preempts: true},
}

// tiersByReason trades finish time against bytes moved for each reason. The tiers of
// a repair adapt the queue limit to demand: queues on underfilled workers
// grow only once the workers in the band are busy or full.
var tiersByReason = [...][]tier{
	unavailable: emergencyTiers,
	lastCopy:    emergencyTiers,
	smallChange: {
		{fill: anyFill, deadline: 1, isIdle: true},
		{fill: anyFill, deadline: 1.05}, {fill: anyFill, deadline: 1.05, preempts: true}, {fill: anyFill, deadline: 2, preempts: true},
		{fill: anyFill, deadline: 4, preempts: true}, {fill: anyFill, deadline: unlimited, preempts: true},
	},
	repair: {
		{fill: underfilled, deadline: 2}, {fill: inBand, deadline: 1}, {fill: inBand, deadline: 2},
		{fill: underfilled, deadline: 3}, {fill: underfilled, deadline: 6},
		{fill: anyFill, deadline: 2}, {fill: anyFill, deadline: unlimited},
	},
	hot:         {{fill: anyFill, deadline: 1.05}, {fill: anyFill, deadline: 2}, {fill: anyFill, deadline: unlimited}},
	drain:       {{fill: underfilled, deadline: unlimited}, {fill: inBand, deadline: unlimited, afterWait: true}, {fill: anyFill, deadline: unlimited, afterWait: true}},
	largeChange: {{fill: inBand, deadline: 4}, {fill: anyFill, deadline: unlimited, afterWait: true}},
	bulkChange:  {{fill: inBand, deadline: unlimited}, {fill: anyFill, deadline: unlimited, afterWait: true}},
	balance:     {{fill: inBand, deadline: unlimited}, {fill: anyFill, deadline: unlimited, afterWait: true}},
}

const (
	// maxDrainWait and maxQueueStall are the waits of afterWait, and maxRepairWait is
	// the age at which a repair is no longer preempted; all in transfer times.
	maxDrainWait  = 10
	maxQueueStall = 1
	maxRepairWait = 3
	// emergencyCandidateCount is the number of workers whose finish times an emergency compares.
	emergencyCandidateCount = 16
)

// request describes one replica to place.
type request struct {
	version           *state.Version
	reason            pb.Reason
	excludedWorkers   []*state.Worker
	excludedOperators []string
	// failedOn is excluded too, while there is an alternative.
	failedOn []*state.Worker
	// isExtra means that the floor is met without this replica.
	isExtra bool
	// isHot avoids workers that already serve hot chunks, while there is an alternative.
	isHot bool
	// isReplacement means that a slow or racing download is under way.
	isReplacement bool
	hasWaited     bool
	// peers have the other replicas of a small change's version.
	peers []*state.Worker
}

func (p *Planner) newRequest(task *task, c *replicaSummary, reason pb.Reason) request {
	version := task.version
	r := request{version: version, reason: reason, excludedWorkers: task.planned, failedOn: task.failedOn, isHot: p.isHot(task)}
	r.isReplacement = c.hasSlowDownload || len(c.racing) > 0
	if operators := listOperators(c.holders, c.incoming); len(operators) < version.Floor() || isEmergency(reason) {
		r.excludedOperators = operators
	} else {
		r.isExtra = true
	}
	if reason == smallChange {
		r.peers = slices.Concat(c.holders, c.incoming)
	}
	transferTime := p.fleet.getTransferTime(version.Size) + p.fleet.slackSeconds
	if reason == drain {
		r.hasWaited = (p.now-task.queuedAt).Seconds() > maxDrainWait*transferTime || !p.fleet.hasUnderfilledDestination()
	} else {
		r.hasWaited = (p.now - p.queues[reason].servedAt).Seconds() > maxQueueStall*transferTime
	}
	return r
}

// canHold checks the constraints that waiting for a download slot does not lift.
func (p *Planner) canHold(r *request, candidate *node) bool {
	worker := candidate.worker
	p.visitsLeft--
	return candidate.getFreeBytes() >= r.version.Size &&
		!slices.Contains(r.excludedOperators, worker.Operator) &&
		r.version.FindReplica(worker) == nil &&
		!slices.Contains(r.excludedWorkers, worker) && !slices.Contains(r.failedOn, worker) &&
		(!r.isHot || p.hasQueryHeadroom(candidate))
}

// relaxUntilFeasible drops preferences until some usable worker, busy or not, can
// hold the replica, and reports whether one can.
func (p *Planner) relaxUntilFeasible(r *request) bool {
	if r.isExtra && r.reason == hot && p.getSpareBytes(false) < r.version.Size {
		return false
	}
	for {
		isFeasible := false
		p.fleet.usable.Reverse(func(item indexItem) bool {
			isFeasible = p.canHold(r, item.node)
			return !isFeasible && item.key >= float64(r.version.Size)
		})
		switch {
		case isFeasible:
			return true
		case r.isHot:
			r.isHot = false
		case len(r.failedOn) > 0:
			r.failedOn = nil
		case len(r.excludedOperators) > 0 && (isEmergency(r.reason) || r.reason == repair || r.reason == drain):
			r.excludedOperators = nil
		default:
			return false
		}
	}
}

// selectDestination returns nil if every suitable worker is busy.
func (p *Planner) selectDestination(r *request) *node {
	for _, current := range tiersByReason[r.reason] {
		if current.afterWait && !r.hasWaited {
			continue
		}
		if destination := p.searchTier(r, current, nil); destination != nil {
			return p.avoidCohort(r, current, destination)
		}
	}
	return nil
}

// searchTier returns the tier's best worker outside the cohorts of avoidedPeers, or nil.
func (p *Planner) searchTier(r *request, current tier, avoidedPeers []*state.Worker) *node {
	f := &p.fleet
	deadline := unlimited
	if current.deadline != unlimited {
		deadline = current.deadline*f.getTransferTime(r.version.Size) + f.slackSeconds
	}
	indexes := f.byBacklog[:]
	switch {
	case nodeprotocol.Precedes(repair, r.reason) && r.reason != hot:
		indexes = []nodeIndex{f.available}
	case current.isIdle:
		indexes = indexes[:1]
	case current.preempts:
	case current.deadline == unlimited:
		indexes = indexes[:2]
	default:
		// A faster worker could have a longer backlog, but this bound keeps the search short.
		maxBacklog := deadline - f.getTransferTime(r.version.Size)
		indexes = indexes[:int(min(maxBacklog/f.levelSeconds+2, backlogLevels))]
	}

	meanFill := f.getMeanFill()
	fillLimit := [...]float64{underfilled: meanFill * underfilledRatio, inBand: meanFill * placementRatio, anyFill: unlimited}[current.fill]
	var best *node
	skipCount, candidateCount, comparesFinishTimes := 0, 0, isEmergency(r.reason) && !current.isIdle
	for _, index := range indexes {
		index.Scan(func(item indexItem) bool {
			if item.key > fillLimit || candidateCount == emergencyCandidateCount || (!comparesFinishTimes && best != nil && item.key >= best.entry.fill) {
				return false
			}
			if isInCohort(item.node.worker, avoidedPeers) {
				skipCount++
				return skipCount < maxCohortSkips
			}
			// A worker at or below the mean is in the band even if one chunk is a large part of its disk.
			leavesBand := current.fill == inBand && item.key > meanFill && item.key+item.node.getShare(r.version.Size) > fillLimit
			if !p.canHold(r, item.node) || leavesBand || !p.canStart(r, current, item.node, deadline) {
				return true
			}
			if best == nil || !comparesFinishTimes || r.getFinishTime(item.node, item.node.getBacklog(r.reason)) < r.getFinishTime(best, best.getBacklog(r.reason)) {
				best = item.node
			}
			candidateCount++
			return comparesFinishTimes
		})
	}
	return best
}

// canStart checks the worker's queue, its speed and the origin budget.
func (p *Planner) canStart(r *request, current tier, candidate *node, deadline float64) bool {
	f := &p.fleet
	if r.isReplacement && candidate.throughput.isSlow || !p.isWithinOriginBudget(candidate) {
		return false
	}
	waitsFor := r.reason
	if !current.preempts && nodeprotocol.Precedes(waitsFor, repair) {
		waitsFor = repair
	}
	backlog := candidate.getBacklog(waitsFor)
	// One change at a time leaves space for a repair behind it.
	if (deadline == unlimited || r.reason == smallChange) && !f.isAboutToIdle(backlog) {
		return false
	}
	if current.preempts && r.reason == smallChange && p.hasOverdueRepair(candidate) {
		return false
	}
	return r.getFinishTime(candidate, max(backlog, candidate.delay.Seconds())) <= deadline
}

// getFinishTime returns the seconds until the candidate has the version, if it starts after waitSeconds.
func (r *request) getFinishTime(candidate *node, waitSeconds float64) float64 {
	return waitSeconds + float64(r.version.Size)/candidate.getRate()
}

func (p *Planner) hasOverdueRepair(candidate *node) bool {
	return slices.ContainsFunc(candidate.downloads, func(entry download) bool {
		return entry.reason == repair && (p.now-entry.assignedAt).Seconds() > maxRepairWait*(p.fleet.getTransferTime(entry.version.Size)+p.fleet.slackSeconds)
	})
}

// isWithinOriginBudget charges each downloading worker its whole budget. One
// worker may always download, so that a low setting cannot stop the fleet.
func (p *Planner) isWithinOriginBudget(candidate *node) bool {
	inUse := float64(p.fleet.downloadingBudget)
	return p.settings.OriginBudget == 0 || candidate.entry.isDownloading || inUse == 0 || inUse+candidate.entry.budget <= p.settings.OriginBudget
}
