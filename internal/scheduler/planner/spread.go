package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// Workers that become idle together, or that started together, tend to share a
// machine or a site whatever their operators. This file keeps them from getting all
// replicas of one chunk (journal/planner.md).

const (
	// maxInterleavingWindow bounds the cost of moving a task within its queue.
	maxInterleavingWindow = 2048
	// Workers that registered within cohortCommits commits of each other form a
	// cohort. A search ends after maxCohortSkips of its members, since a whole fleet can be one.
	cohortCommits  = 32
	maxCohortSkips = 64
)

// interleaveDemand moves demands[0], which has just got a replica and needs more, to a
// pseudorandom index. The window is half the number of parallel downloads, which
// spreads its next replica over about one transfer time of the fleet's assignments.
// The queue stays ordered, because no pending version has reads.
func (p *Planner) interleaveDemand(demands []demand) {
	parallelCount := float64(p.fleet.usable.Len())
	if budget := p.settings.OriginBudget; budget > 0 {
		parallelCount = min(parallelCount, budget/p.fleet.referenceRate)
	}
	moved, current := demands[0], demands[0].task
	window := min(int(parallelCount/2)+1, len(demands), maxInterleavingWindow)
	seed := getRank(uint32(current.version.ID)) + current.planned[len(current.planned)-1].ID
	index := getRank(seed) % uint32(window)
	copy(demands, demands[1:index+1])
	demands[index] = moved
}

// isInCohort reports whether worker registered at about the same time as one of others.
func isInCohort(worker *state.Worker, others []*state.Worker) bool {
	return slices.ContainsFunc(others, func(other *state.Worker) bool {
		return max(worker.Incarnation, other.Incarnation)-min(worker.Incarnation, other.Incarnation) <= cohortCommits
	})
}

// avoidCohort returns destination, unless it is a joiner in the cohort of another of the
// version's workers. It then prefers a worker of the same tier that is not shedding.
func (p *Planner) avoidCohort(r *request, current tier, destination *node) *node {
	meanFill := p.fleet.getMeanFill()
	if destination.entry.fill >= meanFill*underfilledRatio || !isInCohort(destination.worker, r.peers) {
		return destination
	}
	alternative := p.searchTier(r, current, r.peers)
	if alternative == nil || alternative.entry.fill > meanFill*shedRatio {
		return destination
	}
	return alternative
}
