package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// startJoinBesideDrainedOperator returns while version 41 is visible in parts.
func startJoinBesideDrainedOperator(t *testing.T) *testCluster {
	c := newTestCluster(parseScenario(t, drainedOperatorScenario), Options{Scale: ScaleLarge})
	require.NoError(t, c.start())
	drainedName := c.workers[len(c.workers)-1].Name
	c.propose(placement.NewEffectCommand(catalog.NewDrainEffect(drainedName, true)))
	require.NoError(t, c.runFor(1600*time.Millisecond))
	version, drained := c.getState().Version(41), c.getState().WorkerByName(drainedName)
	require.True(t, version.HasParts() && version.Phase() == catalog.Visible, "version 41 is not visible in parts")
	require.True(t, drained.IsDraining())
	require.False(t, version.IsJoinAwaiting(drained))
	return c
}

// A draining worker gets no copy, so docs/parts.md lets the join end without its operator.
func TestCheckerAcceptsAJoinWithoutADrainedOperator(t *testing.T) {
	c := startJoinBesideDrainedOperator(t)
	joinCount := c.countOperations(placement.OpJoinParts)
	require.NoError(t, c.runFor(30*time.Second))
	require.Equal(t, 1, *joinCount)
	require.Equal(t, 3, c.getState().Version(41).CountEligible(placement.Listed))
}

func TestCheckerReportsAJoinWithoutARemainingOperator(t *testing.T) {
	c := startJoinBesideDrainedOperator(t)
	// The workers of one remaining operator confirm whole copies that they do not have.
	c.runPeriodically(time.Millisecond, func() {
		running := c.listRunningWorkers()
		for _, host := range running {
			if host.Operator == running[0].Operator && host.disk.files.get(41).state == fileComplete {
				host.disk.files.set(41, file{})
			}
		}
	})
	require.Error(t, c.runFor(30*time.Second))
	require.Regexp(t, `P3: [^P]* version 41 [^P]*(at 1 operators, and its floor is 2|with [12] whole copies, expected 3)`,
		fmt.Sprint(c.recorder.Finish(0, c.now).ViolationExamples))
}

func TestCheckerCountsADrainingWorkerOnlyWhileItHasACopy(t *testing.T) {
	c := startJoinBesideDrainedOperator(t)
	joined := c.checker.newest.Version(41)
	previous := c.checker.newest
	countWorkers := func() int {
		workerCount, _ := c.checker.countRemainingWorkers(previous, joined)
		return workerCount
	}
	require.Equal(t, len(c.workers)-1, countWorkers())
	holderID := previous.Parts(joined)[0].Replicas[0]
	c.propose(placement.NewEffectCommand(catalog.NewDrainEffect(previous.Worker(holderID).Name, true)))
	require.NoError(t, c.runFor(20*time.Millisecond))
	require.True(t, c.getState().Worker(holderID).IsDraining())
	require.Equal(t, len(c.workers)-1, countWorkers())
}
