package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// drainedOperatorScenario appends version 41, and crashes one of three operators during its join. The worker
// of class drained is a fourth operator, which keeps running for the retention of its other chunks.
const drainedOperatorScenario = `
duration: 2s
settle: 60s
workers:
  - {name: active, count: 60, capacity: 8MB, download_budget: 1MB/s, operators: 3}
  - {name: drained, count: 1, capacity: 8MB, download_budget: 1MB/s}
datasets: [{name: history, chunks: 40, chunk_size: 1MB, replicas: 3}]
events:
  - {at: 1s, action: append_chunks, count: 1}
  - {at: 1600ms, action: crash_workers, class: active, operators: 1}
`

// A draining worker gets no copy, so docs/parts.md lets the join end without its operator. The
// checker's countRemainingWorkers still counts that operator, and reports P3 for a correct join.
func TestCheckerAcceptsAJoinWithoutADrainedOperator(t *testing.T) {
	testenv.ExpectFailure(t, `P3: .* version 41 became visible in snapshot \d+ with complete copies at 2 operators`)
	c := newTestCluster(parseScenario(t, drainedOperatorScenario), Options{Scale: ScaleLarge})
	require.NoError(t, c.start())
	drainedName := c.workers[len(c.workers)-1].Name
	c.propose(placement.NewEffectCommand(catalog.NewDrainEffect(drainedName, true)))
	joinCount := c.countOperations(placement.OpJoinParts)
	require.NoError(t, c.runFor(1600*time.Millisecond))
	version, drained := c.getState().Version(41), c.getState().WorkerByName(drainedName)
	require.True(t, version.HasParts() && version.Phase() == catalog.Visible, "version 41 is not visible in parts")
	require.True(t, drained.IsDraining())
	require.False(t, version.IsJoinAwaiting(drained))

	require.NoError(t, c.runFor(30*time.Second))
	require.Equal(t, 1, *joinCount)
	require.Equal(t, 3, c.getState().Version(41).CountEligible(placement.Listed))
}
