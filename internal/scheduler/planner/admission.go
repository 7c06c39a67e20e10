package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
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
func (p *Planner) getSpaceForChanges(change *state.Change) int64 {
	return p.fleet.capacity - p.state.Totals().Bytes[state.Listed] - p.getHeadroom(change.IsBulk())
}

func getFootprint(change *state.Change) int64 {
	return change.AddedBytes * int64(change.Dataset.Replicas)
}

func getLargestSize(change *state.Change) int64 {
	var size int64
	for _, version := range change.Adds {
		size = max(size, version.Size)
	}
	return size
}

// startChanges starts waiting changes, oldest first, as far as their whole
// footprints fit. It starts no more than the fleet can soon download.
func (p *Planner) startChanges() {
	a := &p.admission
	p.resynchronizeChanges()
	for current := range a.timers.popDue(p.now) {
		if current.change.IsPending() && !current.isStarted {
			a.getWaiting(current).Set(current.change.ID, current)
		}
	}
	for i, reason := range []pb.Reason{smallChange, largeChange, bulkChange} {
		versionsLeft := maxReviewsPerStep/2 - len(p.queues[reason].demands)
		// The queue does not drain while downloads are paused, but adoption must go on.
		adoptsOnly := versionsLeft <= 0 && p.settings.PauseDownloads
		if p.settings.PauseDownloads {
			versionsLeft = maxReviewsPerStep / 2
		}
		for a.waiting[i].Len() > 0 && versionsLeft > 0 && p.visitsLeft > maxVisitsPerStep/2 && !p.step.IsFull() {
			_, current, _ := a.waiting[i].PopMin()
			versionsLeft--
			if adoptsOnly && len(current.change.Adds) > 0 && countHeldBytes(current.change) == 0 {
				p.postponeChange(current, "queued behind changes that wait for downloads", p.settings.SilenceTimeout())
				continue
			}
			if reason := p.findStartBlocker(current); reason != "" {
				p.postponeChange(current, reason, p.settings.HeartbeatInterval)
				continue
			}
			p.startChange(current)
			if current.reason == reason {
				versionsLeft -= len(current.change.Adds)
			}
		}
	}
}

func (p *Planner) postponeChange(current *changeTask, reason string, delay time.Duration) {
	current.waitingReason = reason
	p.updateSums(current)
	p.admission.timers.push(p.now+delay, current)
}

func (p *Planner) startChange(current *changeTask) {
	p.proposeOnChange(current, state.OpStartChange, "")
	p.setStarted(current, true)
	p.grantSpares(current)
	p.admission.clearStarved(current)
	for _, change := range current.change.Dependents {
		if dependent := p.admission.changes[change]; dependent != nil && !dependent.isStarted {
			p.admission.getWaiting(dependent).Set(change.ID, dependent)
		}
	}
	// A correction to a hot chunk places its extra replicas along with its floor.
	current.inheritedExtras = nil
	for _, removed := range current.change.Removes {
		if removed.ExtraReplicas == 0 {
			continue
		}
		successors := state.FindOverlapping(current.change.Adds, removed.Start, removed.End)
		for _, added := range successors {
			if current.inheritedExtras == nil {
				current.inheritedExtras = map[*state.Version]int{}
			}
			current.inheritedExtras[added] += (int(removed.ExtraReplicas) + len(successors) - 1) / len(successors)
			p.step.Add(&pb.Operation{Kind: state.OpSetExtraReplicas, Version: added.ID, Amount: int64(current.inheritedExtras[added])})
		}
	}
}

// findStartBlocker returns why the change cannot start now, or "".
func (p *Planner) findStartBlocker(current *changeTask) string {
	a, change := &p.admission, current.change
	if p.hasBlockedDependency(change) && !p.state.CanSupersede(change, p.lacksCapacity) {
		// It cannot use disk space now, so it must not keep others from it.
		current.noSpaceSince = 0
		a.clearStarved(current)
		return fmt.Sprintf("waiting for change %d, which overlaps it", change.FindPendingDependency().ID)
	}
	if len(change.Adds) == 0 {
		return ""
	}
	if p.state.IsAdoptionOnly(change) {
		// It needs no disk space, so it must not keep others from it.
		current.noSpaceSince = 0
		a.clearStarved(current)
		if hasRetiredCopy(change) {
			return ""
		}
		return migrationReason
	}
	if p.now < current.restartAt && p.getSpaceForChanges(change) <= current.spaceAtSuspension && current.waitingReason != "" {
		return current.waitingReason
	}
	if len(change.Adds) > 1 && !p.canSpreadOverOperators(change) {
		current.noSpaceSince = 0
		a.clearStarved(current)
		return cmp.Or(p.explainNoCapacity(change), fmt.Sprintf(noCapacityPrefix+"%d copies of %s do not fit on distinct operators",
			change.Dataset.Replicas, units.FormatSize(change.AddedBytes)))
	}
	if a.starved != nil && a.starved.outranks(current) {
		return fmt.Sprintf("waiting for disk space, which change %d gets first", a.starved.change.ID)
	}
	largestSize := getLargestSize(change)
	hasSpace := func(candidate *node) bool { return candidate.getFreeBytes() >= largestSize }
	// A change whose copies are all held takes none of the headroom.
	if getFootprint(change) <= max(p.getSpareBytes(change.IsBulk()), 0)+countHeldBytes(change) && p.countOperators(p.fleet.usable, change, hasSpace) >= change.Dataset.Replicas {
		return ""
	}
	if reason := p.explainNoCapacity(change); reason != "" {
		current.noSpaceSince = 0
		a.clearStarved(current)
		return reason
	}
	// Younger changes overtake it for one retention, in which the copies that
	// are now retired are dropped. It gets the space that they free from then on.
	if waited := current.recordNoSpace(p.now); waited > 3*p.state.Retention() {
		current.noSpaceSince = 0
		a.clearStarved(current)
	} else if waited > p.state.Retention() {
		a.setStarved(current)
	}
	return fmt.Sprintf("waiting for %s of disk space on connected workers of %d operators", units.FormatSize(getFootprint(change)), change.Dataset.Replicas) +
		p.describeUnusableWorkers()
}

// hasBlockedDependency reports whether a dependency is unstarted, lacks disk space, or
// has a lower priority, so that the change would take the space that it waits for.
func (p *Planner) hasBlockedDependency(change *state.Change) bool {
	return change.HasPendingDependency(func(other *state.Change) bool {
		dependency := p.admission.changes[other]
		return !dependency.isStarted || dependency.noSpaceSince != 0 || (other.IsBulk() && !change.IsBulk())
	})
}

// noCapacityPrefix begins the waiting reason of a change that cannot fit in the present fleet.
const noCapacityPrefix = "no capacity: "

func (p *Planner) lacksCapacity(change *state.Change) bool {
	return strings.HasPrefix(p.admission.changes[change].waitingReason, noCapacityPrefix)
}

// isNextInOrder reports whether no dependency keeps a ready change from its publication.
func (p *Planner) isNextInOrder(change *state.Change) bool {
	isUnstarted := func(other *state.Change) bool { return !p.admission.changes[other].isStarted }
	return change.FindPendingDependency() == nil || p.state.CanSupersede(change, isUnstarted)
}

// countHeldBytes returns the size of the copies that the change can adopt.
func countHeldBytes(change *state.Change) int64 {
	var size int64
	for _, version := range change.Adds {
		size += version.Size * int64(min(version.CountEligible(state.Retired), version.Floor()))
	}
	return size
}

// countOperators counts, up to the change's floor, the operators that have a
// matching worker in the index or a copy of its first addition.
func (p *Planner) countOperators(index nodeIndex, change *state.Change, matches func(*node) bool) int {
	var operators []string
	addOperator := func(worker *state.Worker) {
		if !slices.Contains(operators, worker.Operator) {
			operators = append(operators, worker.Operator)
		}
	}
	for _, replica := range change.Adds[0].Replicas {
		if replica.State == state.Retired && replica.Worker.IsMember() {
			addOperator(replica.Worker)
		}
	}
	index.Reverse(func(item indexItem) bool {
		p.visitsLeft--
		if matches(item.node) {
			addOperator(item.node.worker)
		}
		return len(operators) < change.Dataset.Replicas
	})
	return len(operators)
}

// canSpreadOverOperators is false if the change would not fit even if only the listed
// replicas remained, because an operator can take at most one copy of it.
func (p *Planner) canSpreadOverOperators(change *state.Change) bool {
	missingBytes, takenBytes := getFootprint(change), map[string]int64{}
	p.fleet.members.Scan(func(item indexItem) bool {
		worker := item.node.worker
		space := max(worker.Spec.GetCapacity()-worker.Usage.Bytes[state.Listed], 0)
		taken := min(space, change.AddedBytes-takenBytes[worker.Operator])
		takenBytes[worker.Operator] += taken
		missingBytes -= taken
		p.visitsLeft--
		return missingBytes > 0
	})
	return missingBytes <= 0
}

// explainNoCapacity returns why the change would not fit even if only the listed
// replicas remained, or "". Such a change reserves nothing and blocks nothing.
func (p *Planner) explainNoCapacity(change *state.Change) string {
	largestSize := getLargestSize(change)
	hasSpace := func(candidate *node) bool {
		return candidate.worker.Spec.GetCapacity()-candidate.worker.Usage.Bytes[state.Listed] >= largestSize
	}
	if count := p.countOperators(p.fleet.members, change, hasSpace); count < change.Dataset.Replicas {
		return fmt.Sprintf(noCapacityPrefix+"a chunk of %s does not fit on workers of %d distinct operators, only of %d",
			units.FormatSize(largestSize), change.Dataset.Replicas, count)
	}
	if space := p.getSpaceForChanges(change); getFootprint(change) > space {
		return fmt.Sprintf(noCapacityPrefix+"the change needs %s and does not fit in the %s that the fleet has for changes",
			units.FormatSize(getFootprint(change)), units.FormatSize(space))
	}
	return ""
}
