package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Workers that join together are often on one network, and as the emptiest they would get
// every replica of each correction. Without site labels, such a cohort counts as one site.

// cohortCommits is the most commits between the registrations of two workers of one cohort.
const cohortCommits = 32

// listJoiners returns the underfilled workers among those of a small change's version.
func (p *Planner) listJoiners(r *request, c *replicaSummary) []placement.Worker {
	if r.reason != smallChange || p.fleet.hasSites() || r.version.IsPart() {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(c.holders, c.incoming), func(worker placement.Worker) bool {
		return !p.fleet.isUnderfilled(p.fleet.getNode(worker))
	})
}

func (f *fleet) isUnderfilled(current *node) bool {
	return current.entry.fill < f.getMeanFill()*underfilledRatio
}

// repeatsCohort reports whether the candidate has joined together with one of r.joiners.
func (p *Planner) repeatsCohort(r *request, candidate *node) bool {
	incarnation := candidate.worker.Incarnation()
	isNear := func(joiner placement.Worker) bool {
		return max(incarnation, joiner.Incarnation())-min(incarnation, joiner.Incarnation()) <= cohortCommits
	}
	return slices.ContainsFunc(r.joiners, isNear) && p.fleet.isUnderfilled(candidate)
}
