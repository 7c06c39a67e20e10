package planner

import (
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// The band, as ratios of a worker's fill to the mean fill.
const (
	// Below underfilledRatio a worker is preferred for downloads.
	underfilledRatio = 0.9
	// Balance moves fill a worker up to filledRatio.
	filledRatio = 0.95
	// Up to placementRatio a worker takes downloads. Above shedRatio it sheds replicas
	// to idle workers, which keeps space between the two for the next burst of repairs.
	placementRatio = 1.09
	shedRatio      = 1.075
)

const (
	// fillHorizon is the time within which repairs and changes must be expected to
	// fill the underfilled workers, and maxUnderfilledTime the time after which one
	// is filled regardless. Both are multiples of the time to fill an empty worker.
	fillHorizon        = 1.5
	maxUnderfilledTime = 1.75

	maxMovesPerStep  = 256
	maxSourcesTried  = 4
	maxReplicasTried = 16
)

// balancer decides whether balance moves are worth their bytes. Under churn,
// repairs fill the joiners at no extra cost, and a move would pay twice.
type balancer struct {
	startedAt time.Duration
	// inflowBytes is the exponentially decayed sum, as of inflowAt, of the bytes
	// assigned for reasons other than balance.
	inflowBytes float64
	inflowAt    time.Duration
	// isFilling means that this inflow is too small to fill the underfilled workers.
	isFilling bool
	// idleUntil postpones the next search after one that found no move.
	idleUntil time.Duration
}

func (p *Planner) balanceFill() {
	b, f := &p.balancer, &p.fleet
	if p.now-b.inflowAt >= p.settings.SilenceTimeout() {
		p.evaluateInflow()
	}
	isRepairing := len(p.queues[unavailable].demands)+len(p.queues[lastCopy].demands)+len(p.queues[repair].demands) > 0
	if p.settings.IsRebalancePaused() || p.step.MassFailure || isRepairing || p.now < b.idleUntil {
		return
	}
	meanFill := f.getMeanFill()
	fullest, _ := f.members.Max()
	isShedding := fullest.key > meanFill*shedRatio
	var destinations []*node
	f.available.Scan(func(item indexItem) bool {
		if item.key >= meanFill || (!isShedding && item.key >= meanFill*filledRatio) {
			return false
		}
		if (isShedding || p.needsFilling(item.node)) && f.isAboutToIdle(item.node.getBacklog(balance)) {
			destinations = append(destinations, item.node)
		}
		return len(destinations) < maxMovesPerStep
	})
	moveCount, failureCount := 0, 0
	for _, destination := range destinations {
		if p.step.IsFull() || failureCount > maxBlockedDemands {
			break
		}
		if p.isWithinOriginBudget(destination) && p.moveTo(destination) {
			moveCount++
		} else {
			failureCount++
		}
	}
	if moveCount == 0 {
		b.idleUntil = p.now + p.settings.HeartbeatInterval
	}
}

// evaluateInflow compares the recent inflow with what the underfilled workers lack.
func (p *Planner) evaluateInflow() {
	b, f := &p.balancer, &p.fleet
	meanFill := f.getMeanFill()
	horizon := max(fillHorizon*f.getTransferTime(f.activeBytes/int64(max(f.members.Len(), 1))), f.slackSeconds)
	memory, observed := horizon/4, (p.now - b.startedAt).Seconds()
	b.inflowBytes *= math.Exp(-(p.now - b.inflowAt).Seconds() / memory)
	inflowRate := b.inflowBytes / (memory * -math.Expm1(-observed/memory))

	var missingBytes float64
	f.members.Scan(func(item indexItem) bool {
		if item.key >= meanFill*filledRatio {
			return false
		}
		missingBytes += (meanFill - item.key) * float64(item.node.entry.capacity)
		if current := item.node; item.key < meanFill*underfilledRatio {
			if current.underfilledAt != b.inflowAt || current.underfilledSince == 0 {
				current.underfilledSince = p.now
			}
			current.underfilledAt = p.now
		}
		return true
	})
	b.inflowAt = p.now
	// A new leader first has to see some departures.
	hasObserved := observed > min(5*p.settings.RepairDelay.Seconds(), horizon/10)
	b.isFilling = hasObserved && missingBytes > inflowRate*horizon
}

func (p *Planner) needsFilling(current *node) bool {
	meanFill := p.fleet.getMeanFill()
	fillTime := meanFill * float64(current.entry.capacity) / current.entry.budget
	isOverdue := current.underfilledAt == p.balancer.inflowAt && current.underfilledSince != 0 &&
		(p.now-current.underfilledSince).Seconds() > maxUnderfilledTime*fillTime
	return current.entry.fill < meanFill*filledRatio && (p.balancer.isFilling || isOverdue)
}

// moveTo starts a move from one of the fullest workers, and reports whether it found one.
func (p *Planner) moveTo(destination *node) bool {
	minSourceFill := p.fleet.getMeanFill()
	if !p.needsFilling(destination) {
		minSourceFill *= shedRatio
	}
	var sources []*node
	p.fleet.members.Reverse(func(item indexItem) bool {
		if item.key > minSourceFill && item.node.worker.IsEligible() {
			sources = append(sources, item.node)
		}
		return item.key > minSourceFill && len(sources) < maxSourcesTried
	})
	for _, source := range sources {
		for range min(maxReplicasTried, len(source.worker.Versions)) {
			source.moveCursor = (source.moveCursor + 1) % len(source.worker.Versions)
			if version := source.worker.Versions[source.moveCursor]; p.canMove(version, source, destination) {
				task := p.getTask(version)
				task.reviewedIn = p.stepCount
				p.assign(task, destination, balance)
				p.setMoveSource(task, source)
				p.fleet.reindex(source)
				return true
			}
		}
	}
	return false
}

// canMove accepts only a move that leaves the destination no fuller than the
// source, so moves end and never reverse.
func (p *Planner) canMove(version *state.Version, source, destination *node) bool {
	// The tolerance covers rounding. It must be far below the move's own effect on a fill.
	tolerance := 1e-6 * min(source.getShare(version.Size), destination.getShare(version.Size))
	if version.Size == 0 || p.tasks[version] != nil || version.Phase != state.Visible || version.ExtraReplicas > 0 ||
		destination.entry.fill+destination.getShare(version.Size) > source.entry.fill-source.getShare(version.Size)+tolerance {
		return false
	}
	r := request{version: version}
	for _, replica := range version.Replicas {
		if isListed := replica.State == state.Listed; replica.Worker == source.worker && !isListed {
			return false
		} else if isListed && replica.Worker != source.worker {
			r.excludedOperators = append(r.excludedOperators, replica.Worker.Operator)
		}
	}
	// The source keeps its copy for a retention, so a move takes spare capacity.
	return p.canHold(&r, destination) && p.getSpareBytes(true) >= version.Size
}

func (p *Planner) setMoveSource(task *task, source *node) {
	if previous := task.moveSource; previous != nil {
		previous.outgoingBytes -= task.version.Size
		// The balancer runs later in this step, and must not see the chunk subtracted twice.
		p.fleet.reindex(previous)
	}
	if task.moveSource = source; source != nil {
		source.outgoingBytes += task.version.Size
	}
}
