package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// getSpareBytes returns the disk space that is neither used, reserved nor headroom.
func (t *changeTracker) getSpareBytes(isBulk bool) int64 {
	return t.getUnreservedBytes() - t.fleet.GetHeadroom(isBulk)
}

func (t *changeTracker) getUnreservedBytes() int64 { return t.fleet.FreeBytes - t.reservedBytes }

// getSpaceForChanges returns the space that the change could get if only the listed replicas remained.
// Those of lost workers count, because their repairs come first, unless the change may use the reserve.
func (t *changeTracker) getSpaceForChanges(change placement.Change) int64 {
	if t.byChange[change].canUseReserve {
		return t.fleet.Capacity - t.fleet.ListedBytes
	}
	return t.fleet.Capacity - t.State.GetListedBytes() - t.getHeadroom(change)
}

// getSpaceAfterChange grows with the fleet, with each deletion and with a lower floor.
func (t *changeTracker) getSpaceAfterChange(change placement.Change) int64 {
	return t.getSpaceForChanges(change) - t.getFootprint(change)
}

func findLargestAddition(change placement.Change) placement.Version {
	return slices.MaxFunc(change.Adds(), func(a, b placement.Version) int { return cmp.Compare(a.Size(), b.Size()) })
}

// changeReasons names the queue of demands for each index of changeTracker.waiting.
var changeReasons = [...]pb.Reason{priority.SmallChange, priority.Appends, priority.BulkChange}

// startChanges starts waiting changes, oldest first, as far as their whole footprints fit.
func (t *changeTracker) startChanges() {
	t.resynchronizeChanges()
	t.rankAppendBacklogs()
	t.retryPostponedChanges()
	for i, reason := range changeReasons {
		if !t.Step.IsPartial || reason != priority.BulkChange {
			t.startWaitingChanges(t.waiting[i], reason)
		}
	}
}

// startVisits is the share of a step's visits for the retries, and for each set of waiting changes.
const startVisits = maxVisitsPerStep / 8

// retryPostponedChanges takes them in turn. One that is still blocked does not rejoin
// the waiting changes, where it would precede every younger one.
func (t *changeTracker) retryPostponedChanges() {
	minVisitsLeft := t.VisitsLeft - startVisits
	for current := range t.timers.PopDue(t.Now) {
		if !current.change.IsPending() || current.isStarted || t.Now < current.retryAt {
			continue
		}
		if reason := t.findStartBlocker(current); reason != "" {
			t.postponeChange(current, reason, t.Settings.HeartbeatInterval)
		} else {
			t.getWaiting(current).addChange(current)
		}
		if t.VisitsLeft <= minVisitsLeft {
			return
		}
	}
}

// startWaitingChanges starts no more of a stream than the fleet can soon download. Each dataset has its own
// limit, because the demands of another may wait for one stalled worker. So have the appends of each stream.
func (t *changeTracker) startWaitingChanges(waiting waitingChanges, defaultReason pb.Reason) {
	minVisitsLeft, startedCounts := t.VisitsLeft-startVisits, map[changeStream]int{}
	getReason := func(stream changeStream) pb.Reason {
		if defaultReason == priority.SmallChange && t.isLarge(float64(t.correctionCounts[stream]), stream.dataset) {
			return priority.LargeChange
		}
		return defaultReason
	}
	isQueueFull := func(stream changeStream) bool {
		queuedCount := t.queues.byReason[getReason(stream)].counts[stream.dataset]
		if defaultReason == priority.Appends {
			queuedCount = t.appendBacklogs[stream].queuedCount
		}
		return startedCounts[stream]+queuedCount >= maxReviewsPerStep/2
	}
	// The queue does not drain while downloads are paused, but adoptions and links must go on.
	isSkipped := func(stream changeStream) bool {
		return isQueueFull(stream) && (!t.Settings.PauseDownloads || startedCounts[stream] >= maxReviewsPerStep/2)
	}
	for current := range waiting.popOldest(isSkipped) {
		change, stream := current.change, getChangeStream(current.change)
		if isQueueFull(stream) && len(change.Adds()) > 0 && t.countHeldBytes(change) == 0 && !t.fleet.IsContentHeld(change.Adds()[0]) {
			t.postponeChange(current, "queued behind changes that wait for downloads", t.Settings.SilenceTimeout())
		} else if blocker := t.findStartBlocker(current); blocker != "" {
			t.postponeChange(current, blocker, t.Settings.HeartbeatInterval)
		} else {
			t.startChange(current)
			startedCounts[stream]++
			if current.reason == getReason(stream) || current.isAppend() && current.reason != priority.SmallChange {
				startedCounts[stream] += len(change.Adds())
			}
		}
		if t.VisitsLeft <= minVisitsLeft || t.Step.IsFull() {
			return
		}
	}
}

func (t *changeTracker) postponeChange(current *changeTask, reason string, delay time.Duration) {
	// postponementVisits stands for the work on a change that examines no worker.
	const postponementVisits = 8
	t.VisitsLeft -= postponementVisits
	current.waitingReason, current.retryAt = reason, t.Now+delay
	t.updateSums(current)
	t.extras.claimExtraSpace(current.change)
	t.extras.claimWorkersForChange(current.change)
	t.timers.Push(current.retryAt, current)
	t.suspendSuccessors(current.change)
}

func (t *changeTracker) startChange(current *changeTask) {
	t.proposeOnChange(current, placement.OpStartChange, "")
	t.setStarted(current, true)
	current.startedUnderLoad = t.recordCorrectionLoad(current)
	if current.canUseReserve {
		t.addCorrectedBytes(current.footprint)
	}
	t.grantSpares(current)
	t.clearStarved(current)
	t.extras.inheritExtras(current)
	t.wakeSuccessor(current.change)
}

// findStartBlocker returns why the change cannot start now, or "".
func (t *changeTracker) findStartBlocker(current *changeTask) string {
	change := current.change
	if t.hasPostponedPredecessor(change) {
		t.releaseClaim(current)
		return describeWaitForPredecessor(change)
	}
	if len(change.Adds()) == 0 {
		return ""
	}
	if t.State.IsAdoptionOnly(change) {
		// It needs no disk space, so it must not keep others from it.
		t.releaseClaim(current)
		if hasRetiredCopy(change) {
			return ""
		}
		return migrationReason
	}
	if current.hasLostCapacity {
		// Its retired copies must not make it fit: repairs and drains need their space.
		if reason := t.explainNoCapacity(change); reason != "" {
			t.releaseClaim(current)
			return reason
		}
	}
	if t.isInBackoff(current) && current.waitingReason != "" {
		return current.waitingReason
	}
	if len(change.Adds()) > 1 && !t.canSpreadOverOperators(change, nil) {
		t.releaseClaim(current)
		return cmp.Or(t.explainNoCapacity(change), fmt.Sprintf(noCapacityPrefix+"%d copies of %s do not fit on distinct operators",
			change.Dataset().Replicas(), units.FormatSize(change.AddedBytes())))
	}
	if t.starved != nil && t.starved.outranks(current) && t.areSpaceClaimsActive() {
		return fmt.Sprintf("waiting for disk space, which change %d gets first", t.starved.change.ID())
	}
	if t.wouldDepleteReserve(change) {
		t.releaseClaim(current)
		return noCapacityPrefix + "it replaces a chunk below its floor, and the free space is reserved for other corrections"
	}
	largest, collectsSpace := findLargestAddition(change), current.canUseReserve && t.areSpaceClaimsActive()
	hasSpace := func(candidate *fleet.Node) bool {
		if collectsSpace {
			// On a nearly full fleet, its disks seldom have the space at one time. It takes each as deletions free it.
			return getUnlistedSpace(candidate.Worker) >= candidate.Worker.GetCharge(largest)
		}
		return candidate.GetFreeBytes() >= candidate.Worker.GetCharge(largest)
	}
	// A change whose copies are all held takes none of the headroom.
	if t.fitsInSpace(change, max(t.getUnreservedBytes()-t.getHeadroom(change), 0)) &&
		t.countOperators(t.fleet.Usable, change, hasSpace) >= change.Dataset().Replicas() {
		return ""
	}
	if reason := t.explainNoCapacity(change); reason != "" {
		t.releaseClaim(current)
		return reason
	}
	if count := t.countOperatorsWithCapacity(t.fleet.Usable, change); count < change.Dataset().Replicas() {
		// It lacks a worker, which no disk space replaces.
		t.releaseClaim(current)
		return fmt.Sprintf("waiting for connected workers of %d operators with disk space; there are %d", change.Dataset().Replicas(), count) + t.fleet.DescribeUnusableWorkers()
	}
	// Younger changes overtake it for one retention, in which the copies that
	// are now retired are dropped. It gets the space that they free from then on.
	if waited := current.recordNoSpace(t.Now); waited > 3*t.State.Retention() {
		t.releaseClaim(current)
	} else if waited > t.State.Retention() {
		t.updateStarved(current)
	}
	return fmt.Sprintf("waiting for %s of disk space on connected workers of %d operators", units.FormatSize(t.getFootprint(change)), change.Dataset().Replicas()) +
		t.fleet.DescribeUnusableWorkers()
}

// areSpaceClaimsActive is false while a pause or a stalled watermark blocks deletions, or
// downloads are paused. A claim would then only delay the changes that fit.
func (t *changeTracker) areSpaceClaimsActive() bool {
	return !t.Settings.PauseDownloads && !t.Settings.AreDeletionsPaused() && t.State.Watermark() >= t.Step.ExpiredNumber
}

// updateStarved gives the change the first claim to the space that deletions free.
func (t *changeTracker) updateStarved(current *changeTask) {
	if t.areSpaceClaimsActive() {
		t.setStarved(current)
	} else {
		t.clearStarved(current)
	}
}

// noCapacityPrefix begins the waiting reason of a change that cannot fit in the present fleet.
const noCapacityPrefix = "no capacity: "

func (t *changeTracker) lacksCapacity(change placement.Change) bool {
	return strings.HasPrefix(t.byChange[change].waitingReason, noCapacityPrefix)
}

// countHeldBytes returns the size of the copies that the change can adopt.
func (t *changeTracker) countHeldBytes(change placement.Change) int64 {
	var size int64
	for _, version := range change.Adds() {
		size += t.fleet.GetCharge(version) * int64(min(version.CountEligible(placement.Retired), version.Floor()))
	}
	return size
}

// fitsInSpace reports whether spareBytes hold the replicas that the change has to download.
func (t *changeTracker) fitsInSpace(change placement.Change, spareBytes int64) bool {
	if t.getFootprint(change) <= spareBytes+t.countHeldBytes(change) {
		return true
	}
	if !t.fitsWithoutRetiredCopies(change) {
		return false
	}
	for _, version := range change.Adds() {
		heldCount := version.CountEligible(placement.Retired) + len(listOperators(t.fleet.ListUsableContentHolders(version)))
		if spareBytes -= t.fleet.GetCharge(version) * int64(max(version.Floor()-heldCount, 0)); spareBytes < 0 {
			return false
		}
	}
	return true
}

// countOperators counts, up to the change's floor, the operators that have a
// matching worker in the index or a copy of its largest addition.
func (t *changeTracker) countOperators(index fleet.NodeIndex, change placement.Change, matches func(*fleet.Node) bool) int {
	largest := findLargestAddition(change)
	operators := listOperators(t.fleet.ListUsableContentHolders(largest))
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
	index.Reverse(func(item fleet.IndexItem) bool {
		t.VisitsLeft--
		if matches(item.Node) {
			addOperator(item.Node.Worker)
		}
		return len(operators) < change.Dataset().Replicas()
	})
	return len(operators)
}

// countOperatorsWithCapacity is countOperators as if only the listed replicas remained.
func (t *changeTracker) countOperatorsWithCapacity(index fleet.NodeIndex, change placement.Change) int {
	r := request{version: findLargestAddition(change)}
	return t.countOperators(index, change, r.allowsAfterDrops)
}

// canSpreadOverOperators is false if the change would not fit even if only the listed
// replicas remained, because an operator can take at most one copy of it.
// releasedBytes is deducted from each worker's listed replicas.
func (t *changeTracker) canSpreadOverOperators(change placement.Change, releasedBytes map[*fleet.Node]int64) bool {
	missingBytes, takenBytes := t.getFootprint(change), map[string]int64{}
	t.fleet.Members.Scan(func(item fleet.IndexItem) bool {
		worker := item.Node.Worker
		space := max(getUnlistedSpace(worker)+releasedBytes[item.Node], 0)
		taken := min(space, t.getAddedCharge(change)-takenBytes[worker.Operator()])
		takenBytes[worker.Operator()] += taken
		missingBytes -= taken
		t.VisitsLeft--
		return missingBytes > 0
	})
	return missingBytes <= 0
}

// explainNoCapacity returns why the change would not fit even if only the listed
// replicas remained, or "". Such a change reserves nothing and blocks nothing.
func (t *changeTracker) explainNoCapacity(change placement.Change) string {
	if count := t.countOperatorsWithCapacity(t.fleet.Members, change); count < change.Dataset().Replicas() {
		return fmt.Sprintf(noCapacityPrefix+"a chunk of %s does not fit on workers of %d distinct operators, only of %d",
			units.FormatSize(findLargestAddition(change).Size()), change.Dataset().Replicas(), count)
	}
	if space := t.getSpaceForChanges(change); t.getFootprint(change) > space {
		return fmt.Sprintf(noCapacityPrefix+"the change needs %s and does not fit in the %s that the fleet has for changes",
			units.FormatSize(t.getFootprint(change)), units.FormatSize(space))
	}
	return ""
}
