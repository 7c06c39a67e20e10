package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// A correction in parts is over a hundred downloads. A scenario with corrections therefore runs
// twice: in full with whole copies, and in parts for splitDuration, which exceeds the retention.
const splitDuration = 45 * time.Minute

// The limits are the targets of docs/performance.md.
func TestNamedFailuresDoNotOccurAtFullSize(t *testing.T) {
	if !testenv.IsEveryTestRequired() {
		t.Skip("it simulates 2,000 workers for 25 hours; set CHUNKSCHED_REQUIRE_PROGRAMS=1")
	}
	t.Parallel()
	const terabyte int64 = 1e12
	for name, checkReport := range map[string]func(*testing.T, *report.Report){
		"f1-join": func(t *testing.T, result *report.Report) {
			assert.EqualValues(t, 20, result.JoinerFillSeconds.Count)
			assert.LessOrEqual(t, result.BytesMoved, 3*terabyte)
			assert.Zero(t, result.BelowFloorChunkSeconds)
		},
		"f2-laggards": func(t *testing.T, result *report.Report) {
			assert.Positive(t, result.CorrectionSeconds.Count)
			assert.LessOrEqual(t, result.CorrectionSeconds.P99, 90.0)
			assert.LessOrEqual(t, result.RetiredBytesPeak, 8*terabyte)
		},
		"f3-stale-gateways": func(t *testing.T, result *report.Report) {
			assert.Positive(t, result.CorrectionSeconds.Count)
		},
	} {
		checkScenario := func(t *testing.T, spec *scenario.Scenario) *report.Report {
			t.Parallel()
			result := runScenario(t, spec, Options{})
			assertPromisesKept(t, result)
			assert.Zero(t, result.Queries.FailedAvoidable)
			assert.LessOrEqual(t, result.Parts.FreeSpaceSharePeak, 0.25)
			checkReport(t, result)
			return result
		}
		spec := loadScenario(t, name)
		if spec.Corrections.Rate > 0 {
			shortened := loadScenario(t, name)
			spec.Parts, shortened.Duration = false, splitDuration
			t.Run(name+" in parts", func(t *testing.T) { assert.Positive(t, checkScenario(t, shortened).Parts.ChunkCount) })
		}
		t.Run(name, func(t *testing.T) { checkScenario(t, spec) })
	}
}
