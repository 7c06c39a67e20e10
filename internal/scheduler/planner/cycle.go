package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// canContinue reports whether the step is within its limits on work.
func (c *cycleContext) canContinue() bool { return c.visitsLeft > 0 && !c.step.IsFull() }

// cycleContext is the input of the current step, which all components share.
type cycleContext struct {
	state    *placement.State
	settings settings.Settings
	now      time.Duration
	step     *Step
	// stepCount numbers the steps.
	stepCount uint64
	// visitsLeft counts down the workers that the current step may still examine.
	visitsLeft int
}
