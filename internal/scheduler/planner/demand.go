package planner

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The rest of a queue is left for the next step once this many demands have found
// every suitable worker busy, or have examined this many workers in vain.
const (
	maxBlockedDemands = 8
	maxBlockedVisits  = 1000
)

// servingOrder is the order in which the queues get the free download slots.
var servingOrder = []pb.Reason{unavailable, lastCopy, smallChange, repair, largeChange, drain, hot, bulkChange, balance}

// demandQueue holds the versions that wait for a destination: the most read
// first, because the most queries depend on them, and then the oldest.
type demandQueue struct {
	demands []demand
	// servedAt is when a demand last got a destination, or the queue was last empty.
	servedAt time.Duration
}

// demand is obsolete unless its task's queuedAs names its queue.
type demand struct {
	task *task
	// readRate is the version's reported reads per second when it was queued.
	readRate float64
}

// insert appends in most cases, because gateways report only their most read versions.
func (q *demandQueue) insert(added demand) {
	index := sort.Search(len(q.demands), func(i int) bool { return q.demands[i].readRate < added.readRate })
	q.demands = slices.Insert(q.demands, index, added)
}

func (p *Planner) enqueue(task *task, reason pb.Reason) {
	if task.queuedAs == reason {
		return
	}
	task.queuedAs = noReason
	if p.now >= task.retryAt {
		task.queuedAs, task.queuedAt = reason, p.now
		p.queues[reason].insert(demand{task, p.hotspots.rates[task.version.ID]})
	}
}

func (p *Planner) serveDemands() {
	for _, reason := range servingOrder {
		isDeferred := p.step.MassFailure && (reason == repair || reason == drain || reason == hot || reason == balance)
		if !isDeferred && (reason != balance || !p.settings.IsRebalancePaused()) {
			p.serveQueue(reason)
		}
	}
}

func (p *Planner) serveQueue(reason pb.Reason) {
	queue := &p.queues[reason]
	var blocked []demand
	index, blockedVisits := 0, 0
	for index < len(queue.demands) && len(blocked) < maxBlockedDemands && blockedVisits < maxBlockedVisits && p.visitsLeft > 0 && !p.step.IsFull() {
		task := queue.demands[index].task
		if task.queuedAs == reason {
			switch visitsBefore := p.visitsLeft; p.serveDemand(task, reason) {
			case demandEnded:
				task.queuedAs = noReason
			case demandBlocked:
				blocked, blockedVisits = append(blocked, queue.demands[index]), blockedVisits+visitsBefore-p.visitsLeft
			case demandContinues:
				p.interleaveDemand(queue.demands[index:])
				continue
			}
		}
		index++
	}
	if len(blocked) == 0 {
		queue.servedAt = p.now
	}
	index -= len(blocked)
	copy(queue.demands[index:], blocked)
	clear(queue.demands[:index])
	queue.demands = queue.demands[index:]
}

// demandOutcome says whether a task stays in its queue, and why.
type demandOutcome int

const (
	demandEnded demandOutcome = iota
	// demandBlocked means that the suitable workers are busy.
	demandBlocked
	// demandContinues means that it got one replica, and needs more.
	demandContinues
)

// serveDemand assigns the missing replicas, or the next one of a large or bulk change.
func (p *Planner) serveDemand(task *task, reason pb.Reason) demandOutcome {
	version := task.version
	if task.reviewedIn != p.stepCount {
		if task.isDirty {
			// Its review is overdue, and may find that it needs nothing.
			return demandBlocked
		}
		task.reviewedIn, task.planned = p.stepCount, nil
	}
	if version.Phase != state.Visible && (task.change == nil || !task.change.isStarted || p.isAdoptionOnly(task)) {
		return demandEnded
	}
	c := p.classifyReplicas(task)
	for hasAssigned := false; ; hasAssigned = true {
		if current := p.getDeficit(task, &c, c.incoming); current != reason {
			p.markDirty(task)
			return demandEnded
		}
		if hasAssigned && (reason == largeChange || reason == bulkChange) {
			return demandContinues
		}
		request := p.newRequest(task, &c, reason)
		if !p.relaxUntilFeasible(&request) {
			p.handleNoSpace(task, &request)
			return demandEnded
		}
		destination := p.selectDestination(&request)
		if destination == nil {
			task.waitingReason = p.describeBusyWorkers(&request)
			return demandBlocked
		}
		p.assign(task, destination, reason)
		p.queues[reason].servedAt = p.now
		c.incoming = append(c.incoming, destination.worker)
	}
}

func (p *Planner) assign(task *task, destination *node, reason pb.Reason) {
	version := task.version
	p.emit(task, state.OpAssign, destination.worker, reason)
	task.planned, task.waitingReason, task.retryCount = append(task.planned, destination.worker), "", 0
	destination.setDownload(version, reason, p.now)
	destination.plannedBytes, destination.hasProposals = destination.plannedBytes+version.Size, true
	if p.isHot(task) {
		destination.hotLoad += p.getReplicaLoad()
	}
	p.fleet.reindex(destination)
	p.fleet.markStale(destination)
	if reason != balance {
		p.balancer.inflowBytes += float64(version.Size)
	}
	if task.change != nil {
		p.admission.setReservation(task, max(task.reservedBytes-version.Size, 0))
		task.change.noSpaceSince = 0
		p.admission.clearStarved(task.change)
	}
}

func (p *Planner) handleNoSpace(task *task, request *request) {
	reason := fmt.Sprintf("no connected worker without a copy has %s free", units.FormatSize(task.version.Size))
	if len(request.excludedOperators) > 0 {
		reason += fmt.Sprintf(", outside the operators %v", slices.Sorted(slices.Values(request.excludedOperators)))
	}
	p.backOff(task, reason+p.describeUnusableWorkers())
	// A slow download that no worker can replace still has its space, and may finish.
	if task.change != nil && !request.isExtra && !request.isReplacement {
		p.resolveStarvation(task.change)
	}
}

func (p *Planner) describeBusyWorkers(r *request) string {
	reason := "waiting for download budget: the suitable workers are busy"
	if tiers := tiersByReason[r.reason]; tiers[len(tiers)-1].afterWait && !r.hasWaited {
		reason = "waiting for download budget on the emptier workers; to keep the disks balanced, fuller ones are used only if that wait lasts"
	}
	if p.settings.OriginBudget > 0 {
		return reason + "; or origin_budget is in use"
	}
	return reason
}
