package bench_test

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// chaosCoreCount is the number of idle cores that the query rate of chaos.yaml needs.
const chaosCoreCount = 8

func TestChaosScenarioKeepsEveryPromise(t *testing.T) {
	if os.Getenv("CHUNKSCHED_CHAOS") != "1" {
		t.Skip("it needs the machine to itself for four minutes: set CHUNKSCHED_CHAOS=1")
	}
	if coreCount := runtime.GOMAXPROCS(0); coreCount < chaosCoreCount {
		testenv.SkipUnlessRequired(t, "it needs %d cores, and this machine has %d", chaosCoreCount, coreCount)
	}
	s, err := scenario.Load("../../../scenarios/chaos.yaml")
	require.NoError(t, err)
	options := newOptions(t)
	options.SharesMachine = false
	result, err := bench.Run(t.Context(), s, options)
	require.NoError(t, err)
	figures := result.Report
	require.NoError(t, figures.WriteText(t.Output()))

	assert.NoError(t, result.CheckFlawless())
	for _, promise := range checker.Promises {
		if promise != "P10" { // The scenario has no forging worker.
			assert.NotNil(t, figures.Violations[promise], "%s was not checked", promise)
		}
	}
	assert.Greater(t, float64(figures.Queries.Total), 0.9*s.Queries.Rate*(s.Duration+s.Settle).Seconds())
}
