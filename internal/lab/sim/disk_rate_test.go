package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDiskReadRateAppliesToRevertsAndNotToEdits(t *testing.T) {
	spec := parseThreeSites(t, "{at: 1s, action: correct_chunks, count: 1, atomic: true, changed_fraction: 0.01}, {at: 30s, action: revert_change}")
	spec.Workers[0].DiskReadRate = 10 * spec.Workers[0].DiskRate
	result := runScenario(t, spec, Options{Scale: ScaleLarge})
	assertPromisesKept(t, result)
	assert.Greater(t, result.BurstSeconds.Max, 2.0, "the build takes 2 s")
	assert.Less(t, result.RevertSeconds.Max, 2+publicationSeconds, "reading the retained copy takes 0.2 s")
	assert.Greater(t, slices.Min(result.TimeOverBoundSamples), 1.0)
}
