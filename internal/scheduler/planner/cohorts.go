package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// Workers that join together are often on one network, and as the emptiest they would get
// every replica of each correction. Without site labels, such a cohort counts as one site.

// cohortCommits is the most commits between the registrations of two workers of one cohort.
const cohortCommits = 32

// listJoiners returns the underfilled workers among those of a small change's version.
func (s *selector) listJoiners(r *request, c *replicaSummary) []placement.Worker {
	if r.reason != priority.SmallChange || s.fleet.HasSites() || r.version.IsPart() {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(c.holders, c.incoming), func(worker placement.Worker) bool {
		return !s.fleet.IsUnderfilled(s.fleet.GetNode(worker))
	})
}

// repeatsCohort reports whether the candidate has joined together with one of r.joiners.
func (s *selector) repeatsCohort(r *request, candidate *fleet.Node) bool {
	incarnation := candidate.Worker.Incarnation()
	isNear := func(joiner placement.Worker) bool {
		return max(incarnation, joiner.Incarnation())-min(incarnation, joiner.Incarnation()) <= cohortCommits
	}
	return slices.ContainsFunc(r.joiners, isNear) && s.fleet.IsUnderfilled(candidate)
}
