// Package generation has the rules that tie snapshot numbers to the archive. It has no I/O or clock.
//
//   - A snapshot number is a generation and a step. Equal generations have equal contents (this file).
//   - A Queue holds the generations that commits have reserved, and says when each may be published and released.
//   - A History identifies the archive's records, and a Position is a point in one. Nodes store and return positions.
//   - History.Resolve is the only rule for lost history, and History.StartLineage the only way to accept a loss.
//
// Package archivemodel executes these rules under faults. journal/generations.md has the reasons.
package generation

import (
	"errors"
	"fmt"
	"time"
)

const (
	// StepBits is the number of low bits of a snapshot number that count the commits within a generation.
	StepBits = 20
	// MaxStep is the last step of a generation.
	MaxStep = 1<<StepBits - 1
	// MaxNumber is the largest integer that every JSON parser reads exactly.
	MaxNumber = 1<<53 - 1
	// MaxGeneration is the generation of MaxNumber.
	MaxGeneration = MaxNumber >> StepBits
	// Interval is the least average time between two generations.
	Interval = 50 * time.Millisecond
	// InitialBurst is how far a new or converted cluster may reserve generations ahead of that average.
	InitialBurst = time.Hour
	// MaxDebt is how far any cluster may do so. A seal starts with that debt.
	MaxDebt = time.Second
	// SealIDGap is what a seal adds to the last version ID and change ID. It exceeds every unarchived backlog.
	SealIDGap = 1 << 32

	// rolloverStep leaves over twelve days of one commit a second, for an outage of the archive.
	rolloverStep = 1 << 12
	// maxClockDifference is that of two wall clocks within the fault model.
	maxClockDifference = 48 * time.Hour
	// minLifetime is what a conversion must leave at one generation in each Interval.
	minLifetime = 10 * 365 * 24 * time.Hour
)

// ErrExhausted means that a number would exceed MaxNumber.
var ErrExhausted = errors.New("the snapshot numbers are exhausted")

// GetGeneration returns the generation of a snapshot number.
func GetGeneration(number uint64) uint64 { return number >> StepBits }

// GetFirstNumber returns the snapshot number that publishes a generation.
func GetFirstNumber(generation uint64) uint64 { return generation << StepBits }

// CountRemainingSteps returns how many commits can follow number without publishing a generation.
func CountRemainingSteps(number uint64) uint64 { return MaxStep - number&MaxStep }

// NeedsRollover reports whether the leader must reserve an empty generation, unless one is already reserved.
func NeedsRollover(number uint64) bool { return number&MaxStep >= rolloverStep }

// ComputeDecisionDelay returns how long a commit must wait before it decides changes. Each reservation adds Interval to
// debt, and monotonic time lowers it, so no wall clock can delay a change or raise the rate. In debt, decisions
// continue at half of the rate, and other reservations stop at MaxDebt, so neither kind starves the other.
func ComputeDecisionDelay(debt, sinceLastDecision time.Duration) time.Duration {
	return max(min(debt, 2*Interval-sinceLastDecision), 0)
}

// Anchor bounds the generations of every history of a cluster by the wall clock. Only ExtendTo changes it:
// histories that start from different backups can avoid each other's numbers only if they share one bound.
type Anchor struct {
	Generation uint64
	Time       time.Time
}

// NewAnchor starts the generations of a cluster whose last number is lastNumber, which is zero for a new
// one. Anchor.Generation is the first, so every earlier number stays below all later ones.
func NewAnchor(lastNumber uint64, now time.Time) (Anchor, error) {
	anchor := Anchor{Generation: GetGeneration(lastNumber) + 1, Time: now}
	if _, err := anchor.PermitBurst().ComputeGenerationAfterLoss(0, now.Add(minLifetime)); err != nil {
		return Anchor{}, fmt.Errorf(
			"snapshot number %d leaves fewer generations than ten years need: %w",
			lastNumber,
			ErrExhausted,
		)
	}
	return anchor, nil
}

// PermitBurst returns the anchor to store, whose bound includes InitialBurst.
func (a Anchor) PermitBurst() Anchor {
	return Anchor{Generation: a.Generation + uint64((InitialBurst+MaxDebt)/Interval), Time: a.Time}
}

// ExtendTo returns the anchor with earlierTime if only that one bounds number, and otherwise a. Seals above such a
// number would not follow the clock until the bound of a had reached it.
func (a Anchor) ExtendTo(earlierTime time.Time, number uint64, now time.Time) Anchor {
	// An accepted loss on the fastest clock is this far ahead of the slowest.
	limit := now.Add(2 * maxClockDifference)
	extended := Anchor{Generation: a.Generation, Time: earlierTime}
	if a.computeBound(limit) < GetGeneration(number) && GetGeneration(number) <= extended.computeBound(limit) {
		return extended
	}
	return a
}

func (a Anchor) computeBound(now time.Time) uint64 {
	return a.Generation + uint64(max(now.Sub(a.Time), 0)/Interval)
}

// ComputeGenerationAfterLoss returns the generation of a seal that may follow an unknown history. It exceeds that of
// highestNumber, which is the highest of the state and of all positions, and every one that was reserved before now.
func (a Anchor) ComputeGenerationAfterLoss(highestNumber uint64, now time.Time) (uint64, error) {
	next := max(a.computeBound(now.Add(maxClockDifference)), GetGeneration(highestNumber)) + 1
	if next > MaxGeneration {
		return 0, fmt.Errorf("generation %d at %s: %w", next, now.UTC().Format(time.RFC3339), ErrExhausted)
	}
	return next, nil
}

// ComputeSealGeneration returns the generation of a seal that accepts no loss. The archive may have been rolled back
// unnoticed, so the seal skips every generation that a history with a correct clock has reserved before now.
// followsLoss means that an earlier seal was at ComputeGenerationAfterLoss, which is ahead of that clock.
// No seal skips beyond half of the generations, so a wrong clock cannot exhaust them.
func (a Anchor) ComputeSealGeneration(highestNumber uint64, followsLoss bool, now time.Time) uint64 {
	if !followsLoss {
		now = now.Add(-maxClockDifference)
	}
	if next, err := a.ComputeGenerationAfterLoss(highestNumber, now); err == nil && next <= MaxGeneration/2 {
		return next
	}
	return GetGeneration(highestNumber) + 1
}
