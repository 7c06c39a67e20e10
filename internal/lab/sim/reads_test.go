package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// saturatedScenario gives three workers a fortieth of the capacity that their reads need.
const saturatedScenario = `
duration: 3m
settle: 5s
workers:
  - {name: strong, count: 9, capacity: 100MB, download_budget: 20MB/s, query_capacity: 1000/s}
  - {name: weak, count: 3, capacity: 100MB, download_budget: 20MB/s, query_capacity: 5/s}
datasets: [{name: tiles, chunks: 1000, chunk_size: 100kB}]
queries: {rate: 2400/s}
`

// listQuarantines runs saturatedScenario with few sampled queries, and returns the operation of each quarantine.
func listQuarantines(t *testing.T, injectFault func(*simulation)) (quarantines []*pb.Operation) {
	t.Parallel()
	s := newSimulation(parseScenario(t, saturatedScenario), Options{MaxQueries: 3000, InterceptCommand: func(command *pb.Command) *pb.Command {
		for _, operation := range command.GetCycle().GetOperations() {
			if operation.Kind == placement.OpSetQuarantine && operation.Message != "" {
				quarantines = append(quarantines, operation)
			}
		}
		return command
	}})
	s.runAfter(time.Minute, func() { injectFault(s) })
	result, err := s.run(t.Context())
	require.NoError(t, err)
	assertPromisesKept(t, result)
	return quarantines
}

func TestSaturatedWorkersAreNotQuarantined(t *testing.T) {
	assert.Empty(t, listQuarantines(t, func(*simulation) {}))
}

func TestWorkerThatOnlyClaimsOverloadIsQuarantined(t *testing.T) {
	quarantines := listQuarantines(t, func(s *simulation) { s.workers[0].refusesGateways = true })
	require.NotEmpty(t, quarantines)
	// Once its copies are replaced, no test can fail. Its quarantines then last 0.75, 3, 12, 48 and 192 s.
	assert.LessOrEqual(t, len(quarantines), 5)
	for _, quarantine := range quarantines {
		assert.Equal(t, quarantines[0].Worker, quarantine.Worker)
		assert.Contains(t, quarantine.Message, "test reads")
	}
}

func TestLeaseThatIsRenewedWithoutNewSnapshotsViolatesP13(t *testing.T) {
	// After frozenCommitCount commits, gateways get no delta, and heartbeats call their snapshot the newest.
	const frozenCommitCount = 100
	var frozenNumber uint64
	commitCount := 0
	_, mutated := runMutation(t, buildScenario(t), Options{InterceptMessage: editMessages(func(_ string, update *pb.GatewayUpdate) {
		if number := update.GetDelta().GetNumber(); number > frozenNumber && commitCount < frozenCommitCount {
			frozenNumber, commitCount = number, commitCount+1
		} else if number > frozenNumber {
			update.Update = nil
		} else if heartbeat := update.GetHeartbeat(); heartbeat != nil && commitCount == frozenCommitCount {
			heartbeat.Number = min(heartbeat.Number, frozenNumber)
		}
	})})
	assert.Positive(t, *mutated.Violations["P13"])
}

func TestGatewayThatLagsBeyondTheGraceWindowLosesItsLease(t *testing.T) {
	for name, scale := range scalesByName {
		s, staleCounts := newSimulation(buildScenario(t, "lag_gateways, count: 1, delay: 8s, duration: 25s"), Options{Scale: scale, MaxQueries: 3000}), map[string]int{}
		s.observeQuery = func(q *query) {
			if q.isStale {
				staleCounts[q.gateway.host.name]++
			}
		}
		result, err := s.run(t.Context())
		require.NoError(t, err)
		assertPromisesKept(t, result)
		assert.Len(t, staleCounts, 1, name)
	}
}
