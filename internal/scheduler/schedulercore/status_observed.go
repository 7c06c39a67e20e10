package schedulercore

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file answers queries while the leader is fenced. No cycle then commits a worker's silence
// or updates the planner's counts, so both follow from the reports. No decision uses them.

// observedAvailability caches one pass over all versions.
type observedAvailability struct {
	// isSilent has the workers that are committed as alive, and have exceeded the silence timeout.
	isSilent                          map[placement.Worker]bool
	number, sequence                  uint64
	belowFloorCount, unavailableCount int64
}

// areCyclesStopped excludes the short fence at the start of each term.
func (l *leader) areCyclesStopped(now time.Duration) bool {
	return now-l.startedAt > l.getFenceTimeout() && l.isFenced(now)
}

// findUncommittedSuspects returns nil while cycles run.
func (l *leader) findUncommittedSuspects(now time.Duration) map[placement.Worker]bool {
	if !l.areCyclesStopped(now) {
		return nil
	}
	isSilent, limit := map[placement.Worker]bool{}, l.getSilenceLimit(l.settings.SilenceTimeout(), now)
	for worker := range l.state.Workers() {
		if worker.Liveness() == placement.Alive && l.workers.byName[worker.Name()].heardAt <= limit {
			isSilent[worker] = true
		}
	}
	return isSilent
}

func getObservedLiveness(worker placement.Worker, isSilent map[placement.Worker]bool) pb.Liveness {
	if isSilent[worker] {
		return placement.Suspect
	}
	return worker.Liveness()
}

// countAvailableReplicas counts the listed replicas of version on eligible workers that are not in isSilent.
func countAvailableReplicas(version placement.Version, isSilent map[placement.Worker]bool) (count int) {
	for replica := range version.Replicas() {
		if replica.State() == placement.Listed && replica.Worker().IsEligible() && !isSilent[replica.Worker()] {
			count++
		}
	}
	return count
}

// findObservedBelowFloor maps each visible chunk that is below its floor without the workers of isSilent to its replica count.
func (l *leader) findObservedBelowFloor(isSilent map[placement.Worker]bool) map[placement.Version]int {
	counts := map[placement.Version]int{}
	countReplicas := func(version placement.Version) int { return countAvailableReplicas(version, isSilent) }
	for version := range l.state.Versions() {
		if version.Phase() == catalog.Visible && !version.IsPart() {
			if count := planner.CountServingReplicasFunc(version, countReplicas); count < version.Floor() {
				counts[version] = count
			}
		}
	}
	return counts
}

// countEndangered takes the result of findUncommittedSuspects as isSilent.
func (l *leader) countEndangered(status *pb.GetStatusResponse, isSilent map[placement.Worker]bool, now time.Duration) {
	if isSilent == nil {
		status.ChunksBelowFloor, status.UnavailableChunks = l.planner.CountEndangered()
		status.CountingChunks = !l.hasReviewedAllChunks && now-l.startedAt < l.settings.RepairDelay && (!l.planner.IsIdle() || l.isFenced(now))
		return
	}
	cached, number, sequence := &l.availability, l.state.Number(), l.state.Catalog().Sequence()
	if cached.isSilent == nil || cached.number != number || cached.sequence != sequence || !maps.Equal(cached.isSilent, isSilent) {
		*cached = observedAvailability{isSilent: isSilent, number: number, sequence: sequence}
		for _, count := range l.findObservedBelowFloor(isSilent) {
			if cached.belowFloorCount++; count == 0 {
				cached.unavailableCount++
			}
		}
	}
	status.ChunksBelowFloor, status.UnavailableChunks = cached.belowFloorCount, cached.unavailableCount
}

// listEndangered returns the chunks that countEndangered counts, those with the fewest replicas first.
func (l *leader) listEndangered(isSilent map[placement.Worker]bool) []placement.Version {
	if isSilent == nil {
		return l.planner.ListEndangered(math.MaxInt)
	}
	counts := l.findObservedBelowFloor(isSilent)
	return slices.SortedFunc(maps.Keys(counts), func(a, b placement.Version) int {
		return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a.ID(), b.ID()))
	})
}
