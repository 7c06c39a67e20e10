package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// F2 in parts takes about half an hour of one core at full length (journal/simulator-speed.md). Set the flag
// after a change to parts or retention. Otherwise it runs for shortF2Duration, which exceeds the retention.
var isF2AtFullLength = flag.Bool("full-f2", false, "run f2-laggards in parts at full length")

const shortF2Duration = 45 * time.Minute

// The limits are the targets of docs/performance.md. A scenario with corrections also runs without parts.
func TestNamedFailuresDoNotOccurAtFullSize(t *testing.T) {
	if !testenv.IsEveryTestRequired() {
		t.Skip("it simulates 2,000 workers for over 30 hours; set CHUNKSCHED_REQUIRE_PROGRAMS=1")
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
			t.Logf("corrections: %v; retired_bytes_peak %d; parts: %+v", result.CorrectionSeconds, result.RetiredBytesPeak, result.Parts)
			assertPromisesKept(t, result)
			assert.Zero(t, result.Queries.FailedAvoidable)
			assert.LessOrEqual(t, result.Parts.FreeSpaceSharePeak, 0.25)
			checkReport(t, result)
			return result
		}
		t.Run(name, func(t *testing.T) {
			spec := loadScenario(t, name)
			if name == "f2-laggards" && !*isF2AtFullLength {
				spec.Duration = shortF2Duration
			}
			assert.Equal(t, spec.Corrections.Rate > 0, checkScenario(t, spec).Parts.ChunkCount > 0)
		})
		if name == "f2-laggards" {
			// The shortened run outlasts only a shorter retention several times, so only this one would exceed its limits without deletions.
			t.Run(name+" with a short retention", func(t *testing.T) {
				const divisor = 8
				spec := loadScenario(t, name)
				spec.Duration, spec.Settle = shortF2Duration/2, spec.Settle/divisor
				spec.Settings.GraceWindow /= divisor
				spec.Settings.MaxQueryDuration /= divisor
				spec.Config["grace_window"], spec.Config["max_query_duration"] = spec.Settings.GraceWindow.String(), spec.Settings.MaxQueryDuration.String()
				result := checkScenario(t, spec)
				assert.LessOrEqual(t, result.RetiredBytesPeak, 8*terabyte/divisor)
				assert.Positive(t, result.Parts.BytesPeak)
				assert.LessOrEqual(t, result.Parts.BytesPeak, 8*terabyte/divisor)
			})
		}
		if spec := loadScenario(t, name); spec.Corrections.Rate > 0 {
			spec.Parts = false
			t.Run(name+" without parts", func(t *testing.T) { checkScenario(t, spec) })
		}
	}
}
