// Package planning holds the input and the output of one cycle, which the planner's components share.
package planning

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Context is the input of the current step, which all components share.
type Context struct {
	State    *placement.State
	Settings settings.Settings
	Now      time.Duration
	Step     *Step
	// StepCount numbers the steps.
	StepCount uint64
	// VisitsLeft counts down the workers that the current step may still examine.
	VisitsLeft int
	// PublishedSplits holds the versions in parts that the current step publishes, and whose joins it also assigns.
	PublishedSplits []placement.Version
}

// IsBuiltFromParts reports whether a whole copy that the current step assigns is a join.
func (c *Context) IsBuiltFromParts(version placement.Version) bool {
	return version.HasParts() && (version.Phase() != catalog.Pending || slices.Contains(c.PublishedSplits, version))
}

// IsUnapplied reports whether the state does not yet show the step with stepNumber, which is true of the current one.
func (c *Context) IsUnapplied(stepNumber uint64) bool {
	return c.Step != nil && stepNumber >= cmp.Or(c.Step.FirstUnapplied, c.StepCount)
}

// CanContinue reports whether the step is within its limits on work.
func (c *Context) CanContinue() bool { return c.VisitsLeft > 0 && !c.Step.IsFull() }

// ExplainMissingValidation calls that of the last step.
func (c *Context) ExplainMissingValidation(version placement.Version) string {
	if c.Step == nil || c.Step.ExplainMissingValidation == nil {
		return ""
	}
	return c.Step.ExplainMissingValidation(version)
}

// SelectUnapplied returns the entries of stepNumbers whose step is unapplied. A map never shrinks, so it copies.
func SelectUnapplied[K comparable](c *Context, stepNumbers map[K]uint64) map[K]uint64 {
	selected := map[K]uint64{}
	for key, stepNumber := range stepNumbers {
		if c.IsUnapplied(stepNumber) {
			selected[key] = stepNumber
		}
	}
	return selected
}
