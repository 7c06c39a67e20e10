package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestP4AcceptsAnEarlierBaseOnlyBehindCyclesOfTheSameTerm(t *testing.T) {
	newCycleEntry := func(entryTerm, cycleTerm, base uint64, isPipelined bool) *logEntry {
		cycle := &pb.Cycle{Term: cycleTerm, Base: base, IsPipelined: isPipelined}
		return &logEntry{term: entryTerm, command: &pb.Command{Command: &pb.Command_Cycle{Cycle: cycle}}}
	}
	newPipelinedEntry := func(base uint64) *logEntry { return newCycleEntry(1, 1, base, true) }
	// In each case, these entries follow a cycle of term 1 that has taken number 11 on base 10.
	for name, testCase := range map[string]struct {
		entries        []*logEntry
		violationCount int
	}{
		"behind two cycles":        {[]*logEntry{newPipelinedEntry(10), newPipelinedEntry(10)}, 0},
		"on another command":       {[]*logEntry{{term: 1}, newPipelinedEntry(12), newPipelinedEntry(12)}, 0},
		"without is_pipelined":     {[]*logEntry{newCycleEntry(1, 1, 10, false)}, 1},
		"behind another command":   {[]*logEntry{{term: 1}, newPipelinedEntry(11)}, 1},
		"of a deposed leader":      {[]*logEntry{newCycleEntry(2, 1, 11, true)}, 1},
		"behind an earlier term":   {[]*logEntry{newCycleEntry(2, 2, 10, true)}, 1},
		"on a future number":       {[]*logEntry{newPipelinedEntry(12)}, 1},
		"behind a more recent one": {[]*logEntry{newPipelinedEntry(11), newPipelinedEntry(10)}, 1},
	} {
		c := newSimulation(buildScenario(t), Options{Scale: ScaleLarge}).checker
		for index, entry := range slices.Insert(testCase.entries, 0, newCycleEntry(1, 1, 10, false)) {
			c.checkCycleFence(entry, uint64(10+index), uint64(11+index))
		}
		assert.Equal(t, testCase.violationCount, c.violationCount, name)
	}
}

// joinedScenario appends version 41 in parts.
const joinedScenario = `
duration: 2s
settle: 10m
workers: [{count: 60, capacity: 8MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 40, chunk_size: 1MB, replicas: 3}]
events: [{at: 1s, action: append_chunks, count: 1}]
`

// startJoinedCluster returns after the join of version 41. From then on, no operation that matches isOmitted commits.
func startJoinedCluster(t *testing.T, isOmitted func(*pb.Operation) bool) (*testCluster, placement.Version) {
	c := newTestCluster(parseScenario(t, joinedScenario), Options{Scale: ScaleLarge})
	require.NoError(t, c.start())
	joinCount := c.countOperations(placement.OpJoinParts)
	require.NoError(t, c.runUntil(func() bool { return *joinCount > 0 || c.now > time.Minute }))
	require.NotEmpty(t, c.getState().Version(41).ListRetiredParts())
	c.options.InterceptCommand = editCommands(func(command *pb.Command) {
		if cycle := command.GetCycle(); cycle != nil {
			cycle.Operations = slices.DeleteFunc(cycle.Operations, isOmitted)
		}
	}).InterceptCommand
	return c, c.getState().Version(41)
}

// crashWholeHolders returns once the snapshot has no live holder of whole.
func crashWholeHolders(t *testing.T, c *testCluster, whole placement.Version) {
	for _, host := range c.checker.listLiveHolders(c.checker.newest.Version(whole.ID())) {
		host.leave()
	}
	partID := whole.ListRetiredParts()[0].ID()
	require.NoError(t, c.runUntil(func() bool { return c.checker.isPartOfLostChunk(partID) || c.now > time.Minute }))
	require.True(t, c.checker.isPartOfLostChunk(partID))
}

func isPartDeletion(operation *pb.Operation) bool {
	return operation.Kind == placement.OpDrop && operation.Version > 41
}

func isWholeAssignment(operation *pb.Operation) bool {
	return operation.Kind == placement.OpAssign && operation.Version == 41
}

func TestP11ExemptsPartsOnlyWhileTheirChunkHasNoWholeCopy(t *testing.T) {
	t.Parallel()
	const stalledDeletion = `P11: .* deletion of version (4[2-9]|[5-9]\d) `
	for name, testCase := range map[string]struct {
		losesWholeCopies bool
		isOmitted        func(*pb.Operation) bool
		expected         string
	}{
		"no deletion":                 {false, isPartDeletion, stalledDeletion},
		"no deletion after a repair":  {true, isPartDeletion, stalledDeletion},
		"no repair":                   {true, isWholeAssignment, `P11: .* repair of version 41 `},
		"both a repair and deletions": {true, func(*pb.Operation) bool { return false }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c, whole := startJoinedCluster(t, testCase.isOmitted)
			if testCase.losesWholeCopies {
				crashWholeHolders(t, c, whole)
			}
			if err := c.runFor(4 * time.Minute); testCase.expected == "" {
				require.NoError(t, err)
			} else {
				require.Regexp(t, testCase.expected, err)
			}
		})
	}
}

func TestConvergenceExemptsOnlyPartsThatNoWorkerMayDrop(t *testing.T) {
	c, whole := startJoinedCluster(t, isWholeAssignment)
	crashWholeHolders(t, c, whole)
	require.NoError(t, c.runFor(c.settings.RepairDelay+2*c.settings.Retention()))
	part := whole.ListRetiredParts()[0]
	require.ErrorContains(t, c.checkChunk(part, c.measureSpace()), "has space")

	// Each worker lacks one byte for the repair.
	space := c.measureSpace()
	for host := range space {
		space[host] = whole.Size() - 1
	}
	require.ErrorContains(t, c.checkChunk(part, space), "has space", "a holder has to drop its redundant parts")
	for host := range space {
		space[host] = 0
	}
	require.ErrorIs(t, c.checkChunk(part, space), errNoCapacity)
}
