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

// workerObservations has the workers whose reports contradict their committed status. Their copies do not count as available.
type workerObservations map[placement.Worker]workerObservation

type workerObservation int

const (
	// observedSilent means that a worker is committed as alive, and has exceeded the silence timeout.
	observedSilent workerObservation = iota + 1
	// observedUnregistered means that only a new session reports. It sends no inventory before a cycle has registered it.
	observedUnregistered
)

// observedAvailability caches one pass over all versions.
type observedAvailability struct {
	observed                          workerObservations
	number, sequence                  uint64
	belowFloorCount, unavailableCount int64
	// isIncomplete means that the counts would be higher if the unregistered workers had lost their copies.
	isIncomplete bool
}

func (t *workerTracker) recordUnregisteredReport(report *pb.WorkerReport, now time.Duration) {
	if t.unregisteredReportAt = now; report.GetDiskError() != "" {
		t.unregisteredReportAt = 0
	}
}

// areCyclesStopped excludes the short fence at the start of each term.
func (l *leader) areCyclesStopped(now time.Duration) bool {
	return now-l.startedAt > l.getFenceTimeout() && l.isFenced(now)
}

// observeWorkers returns nil while cycles run.
func (l *leader) observeWorkers(now time.Duration) workerObservations {
	if !l.areCyclesStopped(now) {
		return nil
	}
	observed, limit := workerObservations{}, l.liveness.GetSilenceLimit(l.settings.SilenceTimeout(), now)
	for worker := range l.state.Workers() {
		tracker := l.workers.byName[worker.Name()]
		hasNewSession := tracker.unregisteredReportAt > max(limit, tracker.HeardAt(), 0)
		switch {
		case worker.Liveness() == placement.Dead || worker.Liveness() == placement.Alive && tracker.HeardAt() > limit:
		case hasNewSession && worker.ProbeError() == "":
			observed[worker] = observedUnregistered
		case worker.Liveness() == placement.Alive:
			observed[worker] = observedSilent
		}
	}
	return observed
}

func getObservedLiveness(worker placement.Worker, observed workerObservations) pb.Liveness {
	switch observed[worker] {
	case observedSilent:
		return placement.Suspect
	case observedUnregistered:
		return placement.Alive
	}
	return worker.Liveness()
}

// countAvailableReplicas counts the listed replicas of version on eligible workers that are not in observed.
func countAvailableReplicas(version placement.Version, observed workerObservations) (count int) {
	for replica := range version.Replicas() {
		if replica.State() == placement.Listed && replica.Worker().IsEligible() && observed[replica.Worker()] == 0 {
			count++
		}
	}
	return count
}

// countPossibleReplicas also counts the listed replicas that unregistered workers may have kept.
func countPossibleReplicas(version placement.Version, observed workerObservations) int {
	count := countAvailableReplicas(version, observed)
	for replica := range version.Replicas() {
		if worker := replica.Worker(); replica.State() == placement.Listed && observed[worker] == observedUnregistered && !worker.IsQuarantined() {
			count++
		}
	}
	return count
}

// findObservedBelowFloor maps each visible chunk that is certainly below its floor to its highest possible
// replica count. isIncomplete means that unregistered workers decide whether a chunk is below its floor or unavailable.
func (l *leader) findObservedBelowFloor(observed workerObservations) (counts map[placement.Version]int, isIncomplete bool) {
	counts = map[placement.Version]int{}
	countAvailable := func(version placement.Version) int { return countAvailableReplicas(version, observed) }
	countPossible := func(version placement.Version) int { return countPossibleReplicas(version, observed) }
	for version := range l.state.Versions() {
		if version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		availableCount := planner.CountServingReplicasFunc(version, countAvailable)
		if availableCount >= version.Floor() {
			continue
		}
		possibleCount := planner.CountServingReplicasFunc(version, countPossible)
		if possibleCount < version.Floor() {
			counts[version] = possibleCount
		}
		isIncomplete = isIncomplete || possibleCount >= version.Floor() || availableCount == 0 && possibleCount > 0
	}
	return counts, isIncomplete
}

// countEndangered takes the result of observeWorkers as observed.
func (l *leader) countEndangered(status *pb.GetStatusResponse, observed workerObservations, now time.Duration) {
	if observed == nil {
		status.ChunksBelowFloor, status.UnavailableChunks = l.planner.CountEndangered()
		status.CountingChunks = l.planner.IsCounting() || l.isFenced(now)
		return
	}
	cached, number, sequence := &l.availability, l.state.Number(), l.state.Catalog().Sequence()
	if cached.observed == nil || cached.number != number || cached.sequence != sequence || !maps.Equal(cached.observed, observed) {
		*cached = observedAvailability{observed: observed, number: number, sequence: sequence}
		var counts map[placement.Version]int
		counts, cached.isIncomplete = l.findObservedBelowFloor(observed)
		for _, count := range counts {
			if cached.belowFloorCount++; count == 0 {
				cached.unavailableCount++
			}
		}
	}
	status.ChunksBelowFloor, status.UnavailableChunks, status.CountingChunks = cached.belowFloorCount, cached.unavailableCount, cached.isIncomplete
}

// listEndangered returns the chunks that countEndangered counts, those with the fewest replicas first.
func (l *leader) listEndangered(observed workerObservations) []placement.Version {
	if observed == nil {
		return l.planner.ListEndangered(math.MaxInt)
	}
	counts, _ := l.findObservedBelowFloor(observed)
	return slices.SortedFunc(maps.Keys(counts), func(a, b placement.Version) int {
		return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a.ID(), b.ID()))
	})
}
