package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Shares of the fleet's capacity that changes leave free.
const (
	repairHeadroom = 0.02
	// correctionHeadroom is left by bulk changes as well.
	correctionHeadroom = 0.01
)

func (p *Planner) getHeadroom(isBulk bool) int64 {
	share := repairHeadroom
	if isBulk {
		share += correctionHeadroom
	}
	return int64(share * float64(p.fleet.capacity))
}

// getSpareBytes returns the disk space that is neither used, reserved nor headroom.
func (p *Planner) getSpareBytes(isBulk bool) int64 {
	return p.fleet.freeBytes - p.admission.reservedBytes - p.getHeadroom(isBulk)
}

// getSpaceForChanges returns the space that the change could get if only the listed replicas remained.
func (p *Planner) getSpaceForChanges(change placement.Change) int64 {
	return p.fleet.capacity - p.state.Totals().Charges[placement.Listed] - p.getHeadroom(change.IsBulk())
}

// getSpaceAfterChange grows with the fleet, with each deletion and with a lower floor.
func (p *Planner) getSpaceAfterChange(change placement.Change) int64 {
	return p.getSpaceForChanges(change) - p.getFootprint(change)
}

func findLargestAddition(change placement.Change) placement.Version {
	return slices.MaxFunc(change.Adds(), func(a, b placement.Version) int { return cmp.Compare(a.Size(), b.Size()) })
}

// changeReasons names the queue of demands for each index of admission.waiting.
var changeReasons = [...]pb.Reason{smallChange, largeChange, bulkChange}

// startChanges starts waiting changes, oldest first, as far as their whole footprints fit.
func (p *Planner) startChanges() {
	p.resynchronizeChanges()
	p.retryPostponedChanges()
	for i, reason := range changeReasons {
		p.startWaitingChanges(p.admission.waiting[i], reason)
	}
}

// admissionVisits is the share of a step's visits for the retries, and for each set of waiting changes.
const admissionVisits = maxVisitsPerStep / 8

// retryPostponedChanges takes them in turn. One that is still blocked does not rejoin
// the waiting changes, where it would precede every younger one.
func (p *Planner) retryPostponedChanges() {
	a, minVisitsLeft := &p.admission, p.visitsLeft-admissionVisits
	for current := range a.timers.popDue(p.now) {
		if !current.change.IsPending() || current.isStarted || p.now < current.retryAt {
			continue
		}
		if reason := p.findStartBlocker(current); reason != "" {
			p.postponeChange(current, reason, p.settings.HeartbeatInterval)
		} else {
			a.getWaiting(current).addChange(current)
		}
		if p.visitsLeft <= minVisitsLeft {
			return
		}
	}
}

// startWaitingChanges starts no more of a stream than the fleet can soon download. Each dataset
// has its own limit, because the demands of another may wait for one stalled worker.
func (p *Planner) startWaitingChanges(waiting waitingChanges, defaultReason pb.Reason) {
	minVisitsLeft, startedCounts := p.visitsLeft-admissionVisits, map[changeStream]int{}
	getReason := func(stream changeStream) pb.Reason {
		if defaultReason == smallChange && p.isLarge(float64(p.admission.correctionCounts[stream]), stream.dataset) {
			return largeChange
		}
		return defaultReason
	}
	isQueueFull := func(stream changeStream) bool {
		return startedCounts[stream]+p.queues[getReason(stream)].counts[stream.dataset] >= maxReviewsPerStep/2
	}
	// The queue does not drain while downloads are paused, but adoptions and links must go on.
	isSkipped := func(stream changeStream) bool {
		return isQueueFull(stream) && (!p.settings.PauseDownloads || startedCounts[stream] >= maxReviewsPerStep/2)
	}
	for current := range waiting.popOldest(isSkipped) {
		change, stream := current.change, getChangeStream(current.change)
		if isQueueFull(stream) && len(change.Adds()) > 0 && p.countHeldBytes(change) == 0 && !p.isContentHeld(change.Adds()[0]) {
			p.postponeChange(current, "queued behind changes that wait for downloads", p.settings.SilenceTimeout())
		} else if blocker := p.findStartBlocker(current); blocker != "" {
			p.postponeChange(current, blocker, p.settings.HeartbeatInterval)
		} else {
			p.startChange(current)
			startedCounts[stream]++
			if current.reason == getReason(stream) {
				startedCounts[stream] += len(change.Adds())
			}
		}
		if p.visitsLeft <= minVisitsLeft || p.step.IsFull() {
			return
		}
	}
}

func (p *Planner) postponeChange(current *changeTask, reason string, delay time.Duration) {
	// postponementVisits stands for the work on a change that examines no worker.
	const postponementVisits = 8
	p.visitsLeft -= postponementVisits
	current.waitingReason, current.retryAt = reason, p.now+delay
	p.updateSums(current)
	p.claimExtraSpace(current.change)
	p.claimWorkersForChange(current.change)
	p.admission.timers.push(current.retryAt, current)
}

func (p *Planner) startChange(current *changeTask) {
	p.proposeOnChange(current, placement.OpStartChange, "")
	p.setStarted(current, true)
	current.startedUnderLoad = p.recordCorrectionLoad(current)
	p.grantSpares(current)
	p.admission.clearStarved(current)
	p.inheritExtras(current)
}

// findStartBlocker returns why the change cannot start now, or "".
func (p *Planner) findStartBlocker(current *changeTask) string {
	a, change := &p.admission, current.change
	if len(change.Adds()) == 0 {
		return ""
	}
	if p.state.IsAdoptionOnly(change) {
		// It needs no disk space, so it must not keep others from it.
		a.releaseClaim(current)
		if hasRetiredCopy(change) {
			return ""
		}
		return migrationReason
	}
	if current.hasLostCapacity {
		// Its retired copies must not make it fit: repairs and drains need their space.
		if reason := p.explainNoCapacity(change); reason != "" {
			a.releaseClaim(current)
			return reason
		}
	}
	if p.now < current.restartAt && p.getSpaceAfterChange(change) <= current.spaceAtSuspension && current.waitingReason != "" {
		return current.waitingReason
	}
	if len(change.Adds()) > 1 && !p.canSpreadOverOperators(change, nil) {
		a.releaseClaim(current)
		return cmp.Or(p.explainNoCapacity(change), fmt.Sprintf(noCapacityPrefix+"%d copies of %s do not fit on distinct operators",
			change.Dataset().Replicas(), units.FormatSize(change.AddedBytes())))
	}
	if a.starved != nil && a.starved.outranks(current) && p.areSpaceClaimsActive() {
		return fmt.Sprintf("waiting for disk space, which change %d gets first", a.starved.change.ID())
	}
	largest := findLargestAddition(change)
	hasSpace := func(candidate *node) bool { return candidate.getFreeBytes() >= candidate.worker.GetCharge(largest) }
	// A change whose copies are all held takes none of the headroom.
	if p.fitsInSpace(change, max(p.getSpareBytes(change.IsBulk()), 0)) && p.countOperators(p.fleet.usable, change, hasSpace) >= change.Dataset().Replicas() {
		return ""
	}
	if reason := p.explainNoCapacity(change); reason != "" {
		a.releaseClaim(current)
		return reason
	}
	if count := p.countOperatorsWithCapacity(p.fleet.usable, change); count < change.Dataset().Replicas() {
		// It lacks a worker, which no disk space replaces.
		a.releaseClaim(current)
		return fmt.Sprintf("waiting for connected workers of %d operators with disk space; there are %d", change.Dataset().Replicas(), count) + p.describeUnusableWorkers()
	}
	// Younger changes overtake it for one retention, in which the copies that
	// are now retired are dropped. It gets the space that they free from then on.
	if waited := current.recordNoSpace(p.now); waited > 3*p.state.Retention() {
		a.releaseClaim(current)
	} else if waited > p.state.Retention() {
		p.updateStarved(current)
	}
	return fmt.Sprintf("waiting for %s of disk space on connected workers of %d operators", units.FormatSize(p.getFootprint(change)), change.Dataset().Replicas()) +
		p.describeUnusableWorkers()
}

// areSpaceClaimsActive is false while a pause or a stalled watermark blocks deletions, or
// downloads are paused. A claim would then only delay the changes that fit.
func (p *Planner) areSpaceClaimsActive() bool {
	return !p.settings.PauseDownloads && !p.settings.AreDeletionsPaused() && p.state.Watermark() >= p.step.ExpiredNumber
}

// updateStarved gives the change the first claim to the space that deletions free.
func (p *Planner) updateStarved(current *changeTask) {
	if p.areSpaceClaimsActive() {
		p.admission.setStarved(current)
	} else {
		p.admission.clearStarved(current)
	}
}

// noCapacityPrefix begins the waiting reason of a change that cannot fit in the present fleet.
const noCapacityPrefix = "no capacity: "

func (p *Planner) lacksCapacity(change placement.Change) bool {
	return strings.HasPrefix(p.admission.changes[change].waitingReason, noCapacityPrefix)
}

// countHeldBytes returns the size of the copies that the change can adopt.
func (p *Planner) countHeldBytes(change placement.Change) int64 {
	var size int64
	for _, version := range change.Adds() {
		size += p.getCharge(version) * int64(min(version.CountEligible(placement.Retired), version.Floor()))
	}
	return size
}

// fitsInSpace reports whether spareBytes hold the replicas that the change has to download.
func (p *Planner) fitsInSpace(change placement.Change, spareBytes int64) bool {
	if p.getFootprint(change) <= spareBytes+p.countHeldBytes(change) {
		return true
	}
	if !p.fitsWithoutRetiredCopies(change) {
		return false
	}
	for _, version := range change.Adds() {
		heldCount := version.CountEligible(placement.Retired) + len(listOperators(p.listUsableContentHolders(version)))
		if spareBytes -= p.getCharge(version) * int64(max(version.Floor()-heldCount, 0)); spareBytes < 0 {
			return false
		}
	}
	return true
}

// countOperators counts, up to the change's floor, the operators that have a
// matching worker in the index or a copy of its largest addition.
func (p *Planner) countOperators(index nodeIndex, change placement.Change, matches func(*node) bool) int {
	largest := findLargestAddition(change)
	operators := listOperators(p.listUsableContentHolders(largest))
	addOperator := func(worker placement.Worker) {
		if !slices.Contains(operators, worker.Operator()) {
			operators = append(operators, worker.Operator())
		}
	}
	for replica := range largest.Replicas() {
		if replica.State() == placement.Retired && replica.Worker().IsMember() {
			addOperator(replica.Worker())
		}
	}
	index.Reverse(func(item indexItem) bool {
		p.visitsLeft--
		if matches(item.node) {
			addOperator(item.node.worker)
		}
		return len(operators) < change.Dataset().Replicas()
	})
	return len(operators)
}

// countOperatorsWithCapacity is countOperators as if only the listed replicas remained.
func (p *Planner) countOperatorsWithCapacity(index nodeIndex, change placement.Change) int {
	r := request{version: findLargestAddition(change)}
	return p.countOperators(index, change, r.allowsAfterDrops)
}

// canSpreadOverOperators is false if the change would not fit even if only the listed
// replicas remained, because an operator can take at most one copy of it.
// releasedBytes is deducted from each worker's listed replicas.
func (p *Planner) canSpreadOverOperators(change placement.Change, releasedBytes map[*node]int64) bool {
	missingBytes, takenBytes := p.getFootprint(change), map[string]int64{}
	p.fleet.members.Scan(func(item indexItem) bool {
		worker := item.node.worker
		space := max(getUnlistedSpace(worker)+releasedBytes[item.node], 0)
		taken := min(space, p.getAddedCharge(change)-takenBytes[worker.Operator()])
		takenBytes[worker.Operator()] += taken
		missingBytes -= taken
		p.visitsLeft--
		return missingBytes > 0
	})
	return missingBytes <= 0
}

// explainNoCapacity returns why the change would not fit even if only the listed
// replicas remained, or "". Such a change reserves nothing and blocks nothing.
func (p *Planner) explainNoCapacity(change placement.Change) string {
	if count := p.countOperatorsWithCapacity(p.fleet.members, change); count < change.Dataset().Replicas() {
		return fmt.Sprintf(noCapacityPrefix+"a chunk of %s does not fit on workers of %d distinct operators, only of %d",
			units.FormatSize(findLargestAddition(change).Size()), change.Dataset().Replicas(), count)
	}
	if space := p.getSpaceForChanges(change); p.getFootprint(change) > space {
		return fmt.Sprintf(noCapacityPrefix+"the change needs %s and does not fit in the %s that the fleet has for changes",
			units.FormatSize(p.getFootprint(change)), units.FormatSize(space))
	}
	return ""
}
