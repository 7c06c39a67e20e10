package planner

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

const (
	// fillHorizon is the time within which repairs and changes must be expected to fill
	// the underfilled workers, and after which one is filled regardless. It is a multiple
	// of the time to fill an empty worker.
	fillHorizon = 2

	maxMovesPerStep  = 256
	maxSourcesTried  = 4
	maxReplicasTried = 16

	// The placement rules can forbid every move from the fullest workers, or to the emptiest.
	// So a failed search also tries this many of the others, round robin.
	maxFurtherSources      = 32
	maxFurtherDestinations = 16
)

// balancer decides whether balance moves are worth their bytes. Under churn,
// repairs fill the joiners at no extra cost, and a move would pay twice.
type balancer struct {
	*cycleContext
	fleet      *fleet
	tasks      *taskTable
	changes    *changeTracker
	selector   *selector
	dispatcher *dispatcher

	inflow *inflowMeter
	// evaluatedAt is the time of the last evaluateInflow.
	evaluatedAt time.Duration
	// isFilling means that the inflow is too small to fill the underfilled workers.
	isFilling bool
	// idleUntil postpones the next search, longer after one that found no move.
	idleUntil time.Duration
	// deferredRelistings holds the nodes whose retired copies a review could not yet list again.
	deferredRelistings []*node
	// destinationCursor is the index in fleet.available at which moveToFurtherDestinations continues.
	destinationCursor int
}

// inflowMeter measures the bytes that are assigned for reasons other than balance.
type inflowMeter struct {
	// byteCount is their exponentially decayed sum as of updatedAt.
	byteCount            float64
	startedAt, updatedAt time.Duration
}

// measureRate decays the sum with a time constant of windowSeconds, and returns bytes per second.
func (m *inflowMeter) measureRate(now time.Duration, windowSeconds float64) float64 {
	m.byteCount, m.updatedAt = m.byteCount*math.Exp(-(now-m.updatedAt).Seconds()/windowSeconds), now
	return m.byteCount / (windowSeconds * -math.Expm1(-(now-m.startedAt).Seconds()/windowSeconds))
}

// canRebalance ignores the pause during a restore, which only relists: its floors need free space on enough operators.
func (b *balancer) canRebalance() bool {
	return (!b.settings.IsRebalancePaused() || b.state.IsRestoring()) && !b.step.MassFailure
}

func (b *balancer) balanceFill() {
	if b.now-b.evaluatedAt >= b.settings.SilenceTimeout() {
		b.evaluateInflow()
	}
	if b.now < b.idleUntil {
		return
	}
	// An operator that has a copy of most chunks must not keep the others from their turn.
	var failedOperators []string
	moveCount := 0
	for _, destination := range b.listMoveDestinations() {
		operator := destination.worker.Operator()
		switch {
		case b.step.IsFull() || len(failedOperators) > maxBlockedDemands:
		case !destination.entry.isAvailable || slices.Contains(failedOperators, operator):
		case b.moveTo(destination):
			moveCount++
		default:
			failedOperators = append(failedOperators, operator)
		}
	}
	if len(failedOperators) > 0 {
		moveCount += b.moveToFurtherDestinations(maxMovesPerStep - moveCount)
	}
	b.idleUntil = b.now + b.settings.Cycle/2
	if moveCount == 0 {
		b.idleUntil = b.now + b.settings.HeartbeatInterval
	}
}

// listMoveDestinations returns the emptiest idle workers that checkDestination accepts.
func (b *balancer) listMoveDestinations() (destinations []*node) {
	b.fleet.available.Scan(func(item indexItem) bool {
		isDestination, hasMore := b.checkDestination(item.node)
		if isDestination {
			destinations = append(destinations, item.node)
		}
		return hasMore && len(destinations) < maxMovesPerStep
	})
	return destinations
}

// checkDestination reports whether the worker needs filling or the fullest could shed
// to it, and whether that can hold for a fuller worker.
func (b *balancer) checkDestination(current *node) (isDestination, hasMore bool) {
	meanFill := b.fleet.getMeanFill()
	fullest, _ := b.fleet.members.Max()
	canShed := fullest.key > getSheddingFill(meanFill, current.entry.fill)
	return canShed || b.needsFilling(current), canShed || current.entry.fill < meanFill*filledRatio
}

// moveToFurtherDestinations starts up to maxMoveCount moves from destinationCursor on, and returns their number.
func (b *balancer) moveToFurtherDestinations(maxMoveCount int) (moveCount int) {
	for failureCount := 0; failureCount < maxFurtherDestinations && moveCount < maxMoveCount && !b.step.IsFull(); {
		item, hasMore := b.fleet.available.GetAt(b.destinationCursor)
		isDestination := false
		if hasMore {
			isDestination, hasMore = b.checkDestination(item.node)
		}
		if !hasMore {
			b.destinationCursor = 0
			break
		}
		if isDestination && b.moveTo(item.node) {
			moveCount++
		} else {
			failureCount++
			b.destinationCursor++
		}
	}
	return moveCount
}

// evaluateInflow compares the recent inflow with what the underfilled workers lack.
func (b *balancer) evaluateInflow() {
	f := b.fleet
	meanFill := f.getMeanFill()
	horizon := max(fillHorizon*float64(f.activeBytes)/f.getTotalRate(), f.model.slackSeconds)
	inflowRate, observed := b.inflow.measureRate(b.now, horizon/4), (b.now - b.inflow.startedAt).Seconds()

	var missingBytes float64
	f.members.Scan(func(item indexItem) bool {
		if item.key >= meanFill*filledRatio {
			return false
		}
		b.updateUnderfill(item.node, meanFill)
		missingBytes += (meanFill - item.key) * float64(item.node.entry.capacity)
		return true
	})
	b.evaluatedAt = b.now
	// A new leader first has to see some departures.
	hasObserved := observed > min(5*b.settings.RepairDelay.Seconds(), horizon/10)
	b.isFilling = hasObserved && missingBytes > inflowRate*horizon
}

// updateUnderfill is called at each evaluation that finds the worker below filledRatio.
func (b *balancer) updateUnderfill(current *node, meanFill float64) {
	if current.underfilledAt != b.evaluatedAt {
		current.isBelowBand, current.underfilledSince = false, 0
	}
	current.underfilledAt = b.now
	fill := current.entry.fill
	if fill <= max(meanFill-minBandChunks*current.getShare(int64(b.fleet.model.meanSize)), 0) {
		current.isBelowBand = true
	}
	if fill >= meanFill*underfilledRatio {
		current.underfilledSince = 0
	} else if current.underfilledSince == 0 {
		current.underfilledSince = b.now
	}
}

func (b *balancer) needsFilling(current *node) bool {
	meanFill := b.fleet.getMeanFill()
	fillTime := meanFill * float64(current.entry.capacity) / current.entry.budget
	if current.underfilledAt != b.evaluatedAt {
		return false
	}
	isOverdue := current.underfilledSince != 0 && (b.now-current.underfilledSince).Seconds() > fillHorizon*fillTime
	return current.isBelowBand && current.entry.fill < meanFill*filledRatio && (b.isFilling || isOverdue)
}

// moveTo starts a move, preferably from one of the fullest workers, and reports whether it found one.
func (b *balancer) moveTo(destination *node) bool {
	minSourceFill, needsFilling := b.fleet.getMeanFill(), b.needsFilling(destination)
	if !needsFilling {
		minSourceFill = getSheddingFill(minSourceFill, destination.entry.fill)
	}
	isSource := func(source *node) bool {
		return (needsFilling || b.fleet.isAboveBand(source) || source.isAboveCapacity()) && source.worker.IsEligible()
	}
	var sources []*node
	members := b.fleet.members
	members.Reverse(func(item indexItem) bool {
		if item.key > minSourceFill && isSource(item.node) {
			sources = append(sources, item.node)
		}
		return item.key > minSourceFill && len(sources) < maxSourcesTried
	})
	if slices.ContainsFunc(sources, func(source *node) bool { return b.moveReplica(source, destination) }) {
		return true
	}
	for range maxFurtherSources {
		item, exists := members.GetAt(members.Len() - 1 - destination.sourceCursor)
		if !exists || item.key <= minSourceFill {
			destination.sourceCursor = 0
			break
		}
		// After a move the cursor stays, so the next search does not repeat the failures before it.
		if isSource(item.node) && !slices.Contains(sources, item.node) && b.moveReplica(item.node, destination) {
			return true
		}
		destination.sourceCursor++
	}
	return false
}

// moveReplica tries the source's next maxReplicasTried replicas, and reports whether it started a move.
func (b *balancer) moveReplica(source, destination *node) bool {
	for range min(maxReplicasTried, source.worker.VersionCount()) {
		source.moveCursor = (source.moveCursor + 1) % source.worker.VersionCount()
		version := source.worker.VersionAt(source.moveCursor)
		if b.canMove(version, source, destination) && b.startMove(version, source, destination) {
			return true
		}
	}
	return false
}

// getSheddingFill returns the fill above which a worker sheds to a destination.
func getSheddingFill(meanFill, destinationFill float64) float64 {
	return min(max(meanFill, destinationFill)*shedRatio, 1)
}

// startMove reports false if the copy would have to wait for a peer or for
// origin_budget, or would take the space that a waiting demand needs.
func (b *balancer) startMove(version placement.Version, source, destination *node) bool {
	freeBytes, blockedSize := destination.getFreeBytes(), b.dispatcher.largestBlockedSize
	if freeBytes >= blockedSize && freeBytes-destination.worker.GetCharge(version) < blockedSize {
		return false
	}
	quoted := b.fleet.model.quoteDownload(balance, destination, float64(version.Size()))
	peer, isWorthWaiting := b.selector.selectSource(version, balance, &quoted)
	if isWorthWaiting || !b.fleet.canUseSource(&quoted, peer) {
		return false
	}
	task := b.tasks.getTask(version)
	task.reviewedIn = b.stepCount
	b.dispatcher.assign(task, balance, &quoted, peer)
	b.tasks.setMoveSource(task, source)
	b.fleet.reindex(source)
	return true
}

// keepsSites reports whether the move leaves the version's sites no worse.
func (b *balancer) keepsSites(version placement.Version, source, destination *node) bool {
	if source.entry.site == destination.entry.site {
		return true
	}
	holders := listHolders(version)
	moved := b.fleet.getSiteSpread(version, removeWorker(holders, source.worker), []placement.Worker{destination.worker})
	return moved.misplacedCount <= b.fleet.getSiteSpread(version, holders).misplacedCount
}

// isBetterPlacement accepts only a move that keeps the version's operators and sites, and
// leaves the destination no fuller than the source, so moves end and never reverse. A source
// above its capacity sheds to any destination with room.
func (b *balancer) isBetterPlacement(version placement.Version, source, destination *node) bool {
	// The tolerance covers rounding. It must be far below the move's own effect on a fill.
	tolerance := 1e-6 * min(source.getCopyShare(version), destination.getCopyShare(version))
	destinationFill, sourceFill := destination.entry.fill+destination.getCopyShare(version), source.entry.fill-source.getCopyShare(version)
	if version.Size() == 0 || destinationFill > sourceFill+tolerance && !source.isAboveCapacity() {
		return false
	}
	otherOperators := listOperators(removeWorker(listHolders(version), source.worker))
	return !slices.Contains(otherOperators, destination.worker.Operator()) && b.keepsSites(version, source, destination) &&
		keepsIndependentPath(version, source, destination)
}

func (b *balancer) canMove(version placement.Version, source, destination *node) bool {
	isMovable := b.tasks.byVersion[version] == nil && version.Phase() == catalog.Visible && !version.IsPart() && (version.ExtraReplicas() == 0 || source.isAboveCapacity())
	if !isMovable || version.FindReplica(source.worker).State() != placement.Listed || !b.isBetterPlacement(version, source, destination) {
		return false
	}
	// The source keeps its copy for a retention, so a move takes spare capacity.
	return b.selector.canHold(&request{version: version}, destination) && (source.isAboveCapacity() || b.changes.getSpareBytes(true) >= b.fleet.getCharge(version))
}
