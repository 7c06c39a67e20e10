package planner

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// The band, as ratios of a worker's fill to the mean fill.
const (
	// Below underfilledRatio a worker must not stay for long.
	underfilledRatio = 0.9
	// Balance moves fill a worker up to filledRatio.
	filledRatio = 0.95
	// Above shedRatio a worker sheds replicas to idle workers.
	shedRatio = 1.085
	// The band reaches at least minBandChunks from the mean. Otherwise most corrections
	// would cause a move in a fleet with few chunks on each worker.
	minBandChunks = 2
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
	startedAt time.Duration
	// inflowBytes is the exponentially decayed sum, as of inflowAt, of the bytes
	// assigned for reasons other than balance.
	inflowBytes float64
	inflowAt    time.Duration
	// isFilling means that this inflow is too small to fill the underfilled workers.
	isFilling bool
	// idleUntil postpones the next search, longer after one that found no move.
	idleUntil time.Duration
	// largestBlockedSize is the highest among the demands that the current step left waiting.
	largestBlockedSize int64
	// destinationCursor is the index in fleet.available at which moveToFurtherDestinations continues.
	destinationCursor int
}

// canRebalance ignores the pause during a restore, which only relists: its floors need free space on enough operators.
func (p *Planner) canRebalance() bool {
	return (!p.settings.IsRebalancePaused() || p.state.IsRestoring()) && !p.step.MassFailure
}

func (p *Planner) balanceFill() {
	b := &p.balancer
	if p.now-b.inflowAt >= p.settings.SilenceTimeout() {
		p.evaluateInflow()
	}
	if p.now < b.idleUntil {
		return
	}
	// An operator that has a copy of most chunks must not keep the others from their turn.
	var failedOperators []string
	moveCount := 0
	for _, destination := range p.listMoveDestinations() {
		operator := destination.worker.Operator()
		switch {
		case p.step.IsFull() || len(failedOperators) > maxBlockedDemands:
		case !destination.entry.isAvailable || slices.Contains(failedOperators, operator):
		case p.moveTo(destination):
			moveCount++
		default:
			failedOperators = append(failedOperators, operator)
		}
	}
	if len(failedOperators) > 0 {
		moveCount += p.moveToFurtherDestinations(maxMovesPerStep - moveCount)
	}
	b.idleUntil = p.now + p.settings.Cycle/2
	if moveCount == 0 {
		b.idleUntil = p.now + p.settings.HeartbeatInterval
	}
}

// listMoveDestinations returns the emptiest idle workers that checkDestination accepts.
func (p *Planner) listMoveDestinations() (destinations []*node) {
	p.fleet.available.Scan(func(item indexItem) bool {
		isDestination, hasMore := p.checkDestination(item.node)
		if isDestination {
			destinations = append(destinations, item.node)
		}
		return hasMore && len(destinations) < maxMovesPerStep
	})
	return destinations
}

// checkDestination reports whether the worker needs filling or the fullest could shed
// to it, and whether that can hold for a fuller worker.
func (p *Planner) checkDestination(current *node) (isDestination, hasMore bool) {
	meanFill := p.fleet.getMeanFill()
	fullest, _ := p.fleet.members.Max()
	canShed := fullest.key > getSheddingFill(meanFill, current.entry.fill)
	return canShed || p.needsFilling(current), canShed || current.entry.fill < meanFill*filledRatio
}

// moveToFurtherDestinations starts up to maxMoveCount moves from destinationCursor on, and returns their number.
func (p *Planner) moveToFurtherDestinations(maxMoveCount int) (moveCount int) {
	b := &p.balancer
	for failureCount := 0; failureCount < maxFurtherDestinations && moveCount < maxMoveCount && !p.step.IsFull(); {
		item, hasMore := p.fleet.available.GetAt(b.destinationCursor)
		isDestination := false
		if hasMore {
			isDestination, hasMore = p.checkDestination(item.node)
		}
		if !hasMore {
			b.destinationCursor = 0
			break
		}
		if isDestination && p.moveTo(item.node) {
			moveCount++
		} else {
			failureCount++
			b.destinationCursor++
		}
	}
	return moveCount
}

// evaluateInflow compares the recent inflow with what the underfilled workers lack.
func (p *Planner) evaluateInflow() {
	b, f := &p.balancer, &p.fleet
	meanFill := f.getMeanFill()
	horizon := max(fillHorizon*float64(f.activeBytes)/f.getTotalRate(), f.model.slackSeconds)
	memory, observed := horizon/4, (p.now - b.startedAt).Seconds()
	b.inflowBytes *= math.Exp(-(p.now - b.inflowAt).Seconds() / memory)
	inflowRate := b.inflowBytes / (memory * -math.Expm1(-observed/memory))

	var missingBytes float64
	f.members.Scan(func(item indexItem) bool {
		if item.key >= meanFill*filledRatio {
			return false
		}
		p.updateUnderfill(item.node, meanFill)
		missingBytes += (meanFill - item.key) * float64(item.node.entry.capacity)
		return true
	})
	b.inflowAt = p.now
	// A new leader first has to see some departures.
	hasObserved := observed > min(5*p.settings.RepairDelay.Seconds(), horizon/10)
	b.isFilling = hasObserved && missingBytes > inflowRate*horizon
}

// updateUnderfill is called at each evaluation that finds the worker below filledRatio.
func (p *Planner) updateUnderfill(current *node, meanFill float64) {
	if current.underfilledAt != p.balancer.inflowAt {
		current.isBelowBand, current.underfilledSince = false, 0
	}
	current.underfilledAt = p.now
	fill := current.entry.fill
	if fill <= max(meanFill-minBandChunks*current.getShare(int64(p.fleet.model.meanSize)), 0) {
		current.isBelowBand = true
	}
	if fill >= meanFill*underfilledRatio {
		current.underfilledSince = 0
	} else if current.underfilledSince == 0 {
		current.underfilledSince = p.now
	}
}

func (p *Planner) needsFilling(current *node) bool {
	meanFill := p.fleet.getMeanFill()
	fillTime := meanFill * float64(current.entry.capacity) / current.entry.budget
	if current.underfilledAt != p.balancer.inflowAt {
		return false
	}
	isOverdue := current.underfilledSince != 0 && (p.now-current.underfilledSince).Seconds() > fillHorizon*fillTime
	return current.isBelowBand && current.entry.fill < meanFill*filledRatio && (p.balancer.isFilling || isOverdue)
}

// moveTo starts a move, preferably from one of the fullest workers, and reports whether it found one.
func (p *Planner) moveTo(destination *node) bool {
	minSourceFill, needsFilling := p.fleet.getMeanFill(), p.needsFilling(destination)
	if !needsFilling {
		minSourceFill = getSheddingFill(minSourceFill, destination.entry.fill)
	}
	isSource := func(source *node) bool {
		return (needsFilling || p.isAboveBand(source) || source.isAboveCapacity()) && source.worker.IsEligible()
	}
	var sources []*node
	members := p.fleet.members
	members.Reverse(func(item indexItem) bool {
		if item.key > minSourceFill && isSource(item.node) {
			sources = append(sources, item.node)
		}
		return item.key > minSourceFill && len(sources) < maxSourcesTried
	})
	if slices.ContainsFunc(sources, func(source *node) bool { return p.moveReplica(source, destination) }) {
		return true
	}
	for range maxFurtherSources {
		item, exists := members.GetAt(members.Len() - 1 - destination.sourceCursor)
		if !exists || item.key <= minSourceFill {
			destination.sourceCursor = 0
			break
		}
		// After a move the cursor stays, so the next search does not repeat the failures before it.
		if isSource(item.node) && !slices.Contains(sources, item.node) && p.moveReplica(item.node, destination) {
			return true
		}
		destination.sourceCursor++
	}
	return false
}

// moveReplica tries the source's next maxReplicasTried replicas, and reports whether it started a move.
func (p *Planner) moveReplica(source, destination *node) bool {
	for range min(maxReplicasTried, source.worker.VersionCount()) {
		source.moveCursor = (source.moveCursor + 1) % source.worker.VersionCount()
		version := source.worker.VersionAt(source.moveCursor)
		if p.canMove(version, source, destination) && p.startMove(version, source, destination) {
			return true
		}
	}
	return false
}

// getSheddingFill returns the fill above which a worker sheds to a destination.
func getSheddingFill(meanFill, destinationFill float64) float64 {
	return min(max(meanFill, destinationFill)*shedRatio, 1)
}

// isAboveCapacity reports whether the worker has lowered its capacity below its replicas.
func (n *node) isAboveCapacity() bool { return n.entry.activeBytes > n.entry.capacity }

// isAboveBand reports whether the worker sheds replicas.
func (p *Planner) isAboveBand(current *node) bool {
	return current.entry.fill > p.getBandLimit(current)
}

// getBandLimit returns the highest fill that the worker keeps.
func (p *Planner) getBandLimit(current *node) float64 {
	meanFill, chunkShare := p.fleet.getMeanFill(), current.getShare(int64(p.fleet.model.meanSize))
	// The band is not widened so far that no chunk fits above it.
	widenedFill := min(meanFill+minBandChunks*chunkShare, 1-chunkShare)
	return max(meanFill*shedRatio, widenedFill)
}

// startMove reports false if the copy would have to wait for a peer or for
// origin_budget, or would take the space that a waiting demand needs.
func (p *Planner) startMove(version placement.Version, source, destination *node) bool {
	freeBytes, blockedSize := destination.getFreeBytes(), p.balancer.largestBlockedSize
	if freeBytes >= blockedSize && freeBytes-destination.worker.GetCharge(version) < blockedSize {
		return false
	}
	quoted := p.fleet.model.quoteDownload(balance, destination, float64(version.Size()))
	peer, isWorthWaiting := p.selectSource(version, balance, &quoted)
	if isWorthWaiting || !p.canUseSource(&quoted, peer) {
		return false
	}
	task := p.getTask(version)
	task.reviewedIn = p.stepCount
	p.assign(task, balance, &quoted, peer)
	p.setMoveSource(task, source)
	p.fleet.reindex(source)
	return true
}

// keepsSites reports whether the move leaves the version's sites no worse.
func (p *Planner) keepsSites(version placement.Version, source, destination *node) bool {
	if source.entry.site == destination.entry.site {
		return true
	}
	holders := listHolders(version)
	moved := p.getSiteSpread(version, removeWorker(holders, source.worker), []placement.Worker{destination.worker})
	return moved.misplacedCount <= p.getSiteSpread(version, holders).misplacedCount
}

// isBetterPlacement accepts only a move that keeps the version's operators and sites, and
// leaves the destination no fuller than the source, so moves end and never reverse. A source
// above its capacity sheds to any destination with room.
func (p *Planner) isBetterPlacement(version placement.Version, source, destination *node) bool {
	// The tolerance covers rounding. It must be far below the move's own effect on a fill.
	tolerance := 1e-6 * min(source.getCopyShare(version), destination.getCopyShare(version))
	destinationFill, sourceFill := destination.entry.fill+destination.getCopyShare(version), source.entry.fill-source.getCopyShare(version)
	if version.Size() == 0 || destinationFill > sourceFill+tolerance && !source.isAboveCapacity() {
		return false
	}
	otherOperators := listOperators(removeWorker(listHolders(version), source.worker))
	return !slices.Contains(otherOperators, destination.worker.Operator()) && p.keepsSites(version, source, destination) &&
		keepsIndependentPath(version, source, destination)
}

func (p *Planner) canMove(version placement.Version, source, destination *node) bool {
	isMovable := p.tasks[version] == nil && version.Phase() == catalog.Visible && !version.IsPart() && (version.ExtraReplicas() == 0 || source.isAboveCapacity())
	if !isMovable || version.FindReplica(source.worker).State() != placement.Listed || !p.isBetterPlacement(version, source, destination) {
		return false
	}
	// The source keeps its copy for a retention, so a move takes spare capacity.
	return p.canHold(&request{version: version}, destination) && (source.isAboveCapacity() || p.getSpareBytes(true) >= p.getCharge(version))
}

// finishMove stops counting the version as outgoing once its source no longer lists it.
func (p *Planner) finishMove(task *task) {
	if task.moveSource != nil && !slices.Contains(listHolders(task.version), task.moveSource.worker) {
		p.setMoveSource(task, nil)
	}
}

func (p *Planner) setMoveSource(task *task, source *node) {
	if previous := task.moveSource; previous != nil {
		previous.outgoingBytes -= task.moveCharge
		// The balancer runs later in this step, and must not see the chunk subtracted twice.
		p.fleet.reindex(previous)
	}
	if task.moveSource = source; source != nil {
		task.moveCharge = source.worker.GetCharge(task.version)
		source.outgoingBytes += task.moveCharge
	}
}
