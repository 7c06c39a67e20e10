package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file limits the average rate of generations, so that a seal can pass those of a lost history by the clock.

// getReservationDebt also counts the time that no barrier has committed yet.
func (l *leader) getReservationDebt(now time.Duration) time.Duration {
	return l.state.Catalog().GetReservationDebt(l.proposedElapsed + now - l.intervalStartedAt)
}

func (l *leader) getDecisionDelay(now time.Duration) time.Duration {
	return generation.ComputeDecisionDelay(l.getReservationDebt(now), now-l.decidedAt)
}

// observeDecisions takes a planned step, and requests another for the decisions that it has withheld.
func (l *leader) observeDecisions(step *planner.Step) {
	isDecision := func(operation *pb.Operation) bool { return operation.GetKind() == placement.OpDecideChange }
	if step.HasWithheldDecisions {
		l.requestCycle(step.Now + l.getDecisionDelay(step.Now))
	} else if slices.ContainsFunc(step.Operations, isDecision) {
		l.decidedAt = step.Now
	}
}

// CheckGenerationRate returns a transient error for a command of the API that may reserve a generation above the rate.
func (c *Core) CheckGenerationRate(command *pb.Command, now time.Duration) error {
	if l := c.leader; l == nil || l.getReservationDebt(now) <= generation.MaxDebt ||
		!slices.ContainsFunc(command.GetEffects().GetEffects(), catalog.MayReserveGeneration) {
		return nil
	}
	return catalog.Errorf(catalog.Unavailable,
		"cancellations, new datasets and requests that change nothing have exceeded %d commits a second",
		time.Second/generation.Interval)
}
