package planner

import (
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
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
	*planning.Context
	fleet      *fleet.Fleet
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
	deferredRelistings []*fleet.Node
	// destinationCursor is the index in fleet.available at which moveToFurtherDestinations continues.
	destinationCursor int
}

// inflowMeter measures the bytes that are assigned for reasons other than balance.
type inflowMeter struct {
	decayingSum
	startedAt time.Duration
}

// measureRate decays the sum with a time constant of windowSeconds, and returns bytes per second.
func (m *inflowMeter) measureRate(now time.Duration, windowSeconds float64) float64 {
	return m.decayTo(now, windowSeconds) / (windowSeconds * -math.Expm1(-(now-m.startedAt).Seconds()/windowSeconds))
}

// canRebalance ignores the pause during a restore, which only relists: its floors need free space on enough operators.
func (b *balancer) canRebalance() bool {
	return (!b.Settings.IsRebalancePaused() || b.State.IsRestoring()) && !b.Step.MassFailure
}

// needsShedding reports whether a worker is above its capacity. A pause of rebalancing does not stop its moves.
func (b *balancer) needsShedding() bool {
	fullest, found := b.fleet.Members.Max()
	return found && fullest.Node.IsAboveCapacity() && !b.Step.MassFailure
}

// isMoveNeeded reports whether a running balance move of version continues.
func (b *balancer) isMoveNeeded(version placement.Version) bool {
	return !b.Settings.IsRebalancePaused() || slices.ContainsFunc(listHolders(version), func(holder placement.Worker) bool {
		return holder.GetActiveBytes() > holder.Spec().GetCapacity()
	})
}

func (b *balancer) balanceFill() {
	if b.Now-b.evaluatedAt >= b.Settings.SilenceTimeout() {
		b.evaluateInflow()
	}
	if b.Now < b.idleUntil {
		return
	}
	moveCount, failureCount := 0, 0
	for _, destination := range b.listMoveDestinations() {
		switch {
		case b.Step.IsFull() || failureCount > maxBlockedDemands:
		case !destination.Entry.IsAvailable:
		case b.moveTo(destination):
			moveCount++
		default:
			failureCount++
		}
	}
	if failureCount > 0 {
		moveCount += b.moveToFurtherDestinations(maxMovesPerStep - moveCount)
	}
	b.idleUntil = b.Now + b.Settings.Cycle/2
	if moveCount == 0 {
		b.idleUntil = b.Now + b.Settings.HeartbeatInterval
	}
}

// listMoveDestinations returns the emptiest idle workers that checkDestination accepts.
func (b *balancer) listMoveDestinations() (destinations []*fleet.Node) {
	b.fleet.Available.Scan(func(item fleet.IndexItem) bool {
		isDestination, hasMore := b.checkDestination(item.Node)
		if isDestination {
			destinations = append(destinations, item.Node)
		}
		return hasMore && len(destinations) < maxMovesPerStep
	})
	return destinations
}

// checkDestination reports whether the worker needs filling or the fullest could shed
// to it, and whether that can hold for a fuller worker.
func (b *balancer) checkDestination(current *fleet.Node) (isDestination, hasMore bool) {
	meanFill := b.fleet.GetMeanFill()
	fullest, _ := b.fleet.Members.Max()
	canShed := fullest.Key > getSheddingFill(meanFill, current.Entry.Fill)
	return canShed || b.needsFilling(current), canShed || current.Entry.Fill < meanFill*fleet.FilledRatio
}

// moveToFurtherDestinations starts up to maxMoveCount moves from destinationCursor on, and returns their number.
func (b *balancer) moveToFurtherDestinations(maxMoveCount int) (moveCount int) {
	for failureCount := 0; failureCount < maxFurtherDestinations && moveCount < maxMoveCount && !b.Step.IsFull(); {
		item, hasMore := b.fleet.Available.GetAt(b.destinationCursor)
		isDestination := false
		if hasMore {
			isDestination, hasMore = b.checkDestination(item.Node)
		}
		if !hasMore {
			b.destinationCursor = 0
			break
		}
		if isDestination && b.moveTo(item.Node) {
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
	meanFill := f.GetMeanFill()
	horizon := max(fillHorizon*float64(f.ActiveBytes)/f.GetTotalRate(), f.Model.SlackSeconds)
	inflowRate := b.inflow.measureRate(b.Now, horizon/4)

	var missingBytes float64
	f.Members.Scan(func(item fleet.IndexItem) bool {
		if item.Key >= meanFill*fleet.FilledRatio {
			return false
		}
		b.updateUnderfill(item.Node, meanFill)
		missingBytes += (meanFill - item.Key) * float64(item.Node.Entry.Capacity)
		return true
	})
	b.evaluatedAt = b.Now
	b.isFilling = missingBytes > inflowRate*horizon
}

// updateUnderfill is called at each evaluation that finds the worker below FilledRatio.
func (b *balancer) updateUnderfill(current *fleet.Node, meanFill float64) {
	if current.UnderfilledAt != b.evaluatedAt {
		current.IsBelowBand, current.UnderfilledSince = false, 0
	}
	current.UnderfilledAt = b.Now
	fill := current.Entry.Fill
	if fill <= max(meanFill-fleet.MinBandChunks*current.GetShare(int64(b.fleet.Model.MeanSize)), 0) {
		current.IsBelowBand = true
	}
	if fill >= meanFill*fleet.UnderfilledRatio {
		current.UnderfilledSince = 0
	} else if current.UnderfilledSince == 0 {
		current.UnderfilledSince = b.Now
	}
}

func (b *balancer) needsFilling(current *fleet.Node) bool {
	meanFill := b.fleet.GetMeanFill()
	fillTime := meanFill * float64(current.Entry.Capacity) / current.Entry.Budget
	if current.UnderfilledAt != b.evaluatedAt {
		return false
	}
	isOverdue := current.UnderfilledSince != 0 && (b.Now-current.UnderfilledSince).Seconds() > fillHorizon*fillTime
	return current.IsBelowBand && current.Entry.Fill < meanFill*fleet.FilledRatio && (b.isFilling || isOverdue)
}

// moveTo starts a move, preferably from one of the fullest workers, and reports whether it found one.
func (b *balancer) moveTo(destination *fleet.Node) bool {
	minSourceFill, needsFilling := b.fleet.GetMeanFill(), b.needsFilling(destination)
	if !needsFilling {
		minSourceFill = getSheddingFill(minSourceFill, destination.Entry.Fill)
	}
	isSource := func(source *fleet.Node) bool {
		return (b.canRebalance() && (needsFilling || b.fleet.IsAboveBand(source)) || source.IsAboveCapacity()) && source.Worker.IsEligible()
	}
	var sources []*fleet.Node
	members := b.fleet.Members
	members.Reverse(func(item fleet.IndexItem) bool {
		if item.Key > minSourceFill && isSource(item.Node) {
			sources = append(sources, item.Node)
		}
		return item.Key > minSourceFill && len(sources) < maxSourcesTried
	})
	if slices.ContainsFunc(sources, func(source *fleet.Node) bool { return b.moveReplica(source, destination) }) {
		return true
	}
	for range maxFurtherSources {
		item, exists := members.GetAt(members.Len() - 1 - destination.SourceCursor)
		if !exists || item.Key <= minSourceFill {
			destination.SourceCursor = 0
			break
		}
		// After a move the cursor stays, so the next search does not repeat the failures before it.
		if isSource(item.Node) && !slices.Contains(sources, item.Node) && b.moveReplica(item.Node, destination) {
			return true
		}
		destination.SourceCursor++
	}
	return false
}

// moveReplica tries the source's next maxReplicasTried replicas, and reports whether it started a move.
func (b *balancer) moveReplica(source, destination *fleet.Node) bool {
	for range min(maxReplicasTried, source.Worker.VersionCount()) {
		source.MoveCursor = (source.MoveCursor + 1) % source.Worker.VersionCount()
		version := source.Worker.VersionAt(source.MoveCursor)
		if b.canMove(version, source, destination) && b.startMove(version, source, destination) {
			return true
		}
	}
	return false
}

// getSheddingFill returns the fill above which a worker sheds to a destination.
func getSheddingFill(meanFill, destinationFill float64) float64 {
	return min(max(meanFill, destinationFill)*fleet.ShedRatio, 1)
}

// startMove reports false if the copy would have to wait for a peer or for
// origin_budget, or would take the space that a waiting demand needs.
func (b *balancer) startMove(version placement.Version, source, destination *fleet.Node) bool {
	freeBytes, blockedSize := destination.GetFreeBytes(), b.dispatcher.largestBlockedSize
	if freeBytes >= blockedSize && freeBytes-destination.Worker.GetCharge(version) < blockedSize {
		return false
	}
	quoted := b.fleet.Model.QuoteDownload(priority.Balance, destination, float64(version.Size()))
	peer, isWorthWaiting := b.selector.selectSource(version, priority.Balance, &quoted)
	if isWorthWaiting || !b.fleet.CanUseSource(&quoted, peer) {
		return false
	}
	task := b.tasks.getTask(version)
	task.reviewedIn = b.StepCount
	b.dispatcher.assign(task, priority.Balance, &quoted, peer)
	b.tasks.setMoveSource(task, source)
	return true
}

// keepsSites reports whether the move leaves the version's sites no worse.
func (b *balancer) keepsSites(version placement.Version, source, destination *fleet.Node) bool {
	if source.Entry.Site == destination.Entry.Site {
		return true
	}
	holders := listHolders(version)
	moved := b.fleet.GetSiteSpread(version, removeWorker(holders, source.Worker), []placement.Worker{destination.Worker})
	return moved.MisplacedCount <= b.fleet.GetSiteSpread(version, holders).MisplacedCount
}

// isBetterPlacement accepts only a move that keeps the version's failure domains, and
// leaves the destination no fuller than the source, so moves end and never reverse. A source
// above its capacity sheds to any destination with room.
func (b *balancer) isBetterPlacement(version placement.Version, source, destination *fleet.Node) bool {
	// The tolerance covers rounding. It must be far below the move's own effect on a fill.
	tolerance := 1e-6 * min(source.GetCopyShare(version), destination.GetCopyShare(version))
	destinationFill, sourceFill := destination.Entry.Fill+destination.GetCopyShare(version), source.Entry.Fill-source.GetCopyShare(version)
	if version.Size() == 0 || destinationFill > sourceFill+tolerance && !source.IsAboveCapacity() {
		return false
	}
	otherOperators := listOperators(removeWorker(listHolders(version), source.Worker))
	return !slices.Contains(otherOperators, destination.Worker.Operator()) && b.keepsSites(version, source, destination) &&
		keepsIndependentPath(version, source, destination) &&
		(source.IsAboveCapacity() || b.keepsProviders(version, source, destination))
}

func (b *balancer) canMove(version placement.Version, source, destination *fleet.Node) bool {
	isMovable := b.tasks.byVersion[version] == nil && version.Phase() == catalog.Visible && !version.IsPart() && (version.ExtraReplicas() == 0 || source.IsAboveCapacity())
	if !isMovable || version.FindReplica(source.Worker).State() != placement.Listed || !b.isBetterPlacement(version, source, destination) {
		return false
	}
	// The source keeps its copy for a retention, so a move takes spare capacity.
	return b.selector.canHold(&request{version: version}, destination) && (source.IsAboveCapacity() || b.changes.getSpareBytes(true) >= b.fleet.GetCharge(version))
}
