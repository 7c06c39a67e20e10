package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
)

func TestArchiveAddsAWriteAndAPutToABurstOfCorrections(t *testing.T) {
	spec := buildScenario(t, "correct_chunks, count: 4")
	spec.Corrections.Rate, spec.ArchiveWriteTime, spec.Settings.HeartbeatInterval = 0, 0, time.Second
	undelayed := runScenario(t, spec, Options{Scale: ScaleLarge})
	spec.ArchiveWriteTime = 200 * time.Millisecond
	addedSeconds := runScenario(t, spec, Options{Scale: ScaleLarge}).BurstSeconds.Max - undelayed.BurstSeconds.Max
	assert.InDelta(t, 0.3, addedSeconds, 0.02)
}

func TestArchiveOutageDelaysPublicationsAndNoRepair(t *testing.T) {
	spec := buildScenario(t, "archive_outage, duration: 20s", "crash_workers, count: 1", "correct_chunks, count: 2")
	unmutated, mutated := runMutation(t, spec, Options{Scale: ScaleLarge, NewPlanner: editSteps(func(current *placement.State, step *planner.Step) {
		step.ArchivedSequence = current.Catalog().Sequence()
	})})
	assert.Greater(t, unmutated.BurstSeconds.Max, 20.0)
	assert.Positive(t, unmutated.RepairSeconds.Count)
	assert.Less(t, unmutated.RepairSeconds.Max, 15.0)
	assert.Positive(t, *mutated.Violations["P8"])
}
