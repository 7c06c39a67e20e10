package baseline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/sim/baseline"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const chunkCount, chunkSize = 10_000, 100

// newCatalog returns a state with chunkCount live versions, whose floor is 3.
func newCatalog(t *testing.T) (*placementtest.Fixture, []placement.Version) {
	fixture := placementtest.New(t, nil)
	var chunks []*pb.ChunkSpec
	for index := range int64(chunkCount) {
		chunks = append(chunks, fixture.NewChunk(index, index+1, chunkSize))
	}
	return fixture, fixture.Put(chunks...).Adds()
}

// buildMembers returns members of 20 operators, with the capacities in rotation.
func buildMembers(count int, capacities ...int64) []baseline.Member {
	members := make([]baseline.Member, count)
	for index := range members {
		members[index] = baseline.Member{Name: fmt.Sprint("worker-", index), Operator: fmt.Sprint("operator-", index%20), Capacity: capacities[index%len(capacities)]}
	}
	return members
}

func computeIdeal(fixture *placementtest.Fixture, loadFactor float64, members []baseline.Member) *baseline.Ideal {
	return baseline.Config{LoadFactor: loadFactor}.NewPlanner(fixture.State, 0).(*baseline.Planner).ComputeIdeal(members)
}

func TestIdealIsBoundedWeightedAndOnDistinctOperators(t *testing.T) {
	fixture, versions := newCatalog(t)
	members := buildMembers(100, 20_000, 80_000)
	const meanFill = 0.6
	ideal := computeIdeal(fixture, 1.1, members)
	loads := make([]float64, len(members))
	for _, version := range versions {
		operators := map[string]bool{}
		for _, index := range ideal.FindHolders(version) {
			operators[members[index].Operator] = true
			loads[index] += chunkSize
		}
		require.Len(t, operators, 3)
	}
	var smallBytes float64
	for index, member := range members {
		assert.LessOrEqual(t, loads[index], 1.1*meanFill*float64(member.Capacity)+chunkSize, member.Name)
		if member.Capacity == 20_000 {
			smallBytes += loads[index]
		}
	}
	assert.InEpsilon(t, meanFill, smallBytes/(50*20_000), 0.05)
}

func TestJoinMovesAboutTheFairShare(t *testing.T) {
	fixture, versions := newCatalog(t)
	members := buildMembers(105, 40_000)
	before, after := computeIdeal(fixture, 1.1, members[:100]), computeIdeal(fixture, 1.1, members)
	moveCount := 0
	for _, version := range versions {
		for _, index := range after.FindHolders(version) {
			if !slices.Contains(before.FindHolders(version), index) {
				moveCount++
			}
		}
	}
	assert.InEpsilon(t, 3*chunkCount*5/105, moveCount, 0.15)
}

func TestCorrectionKeepsTheIdeal(t *testing.T) {
	fixture, versions := newCatalog(t)
	change := versions[0].Change()
	fixture.Start(change)
	workers := fixture.AddWorkers(3, chunkCount*chunkSize)
	for _, kind := range []pb.OperationKind{placement.OpAssign, placement.OpRecordComplete} {
		var operations []*pb.Operation
		for _, version := range versions {
			for _, worker := range workers {
				operations = append(operations, fixture.NewOperation(kind, version, worker))
			}
		}
		fixture.RunCycle(operations...)
	}
	require.True(t, fixture.TryPublish(change))
	members := buildMembers(100, 40_000)
	before := computeIdeal(fixture, 1, members)
	correction := fixture.Put(fixture.NewChunk(7, 8, chunkSize)).Adds()[0]
	after := computeIdeal(fixture, 1, members)
	assert.Equal(t, before.FindHolders(versions[7]), after.FindHolders(correction))
	for _, version := range versions {
		require.Equal(t, before.FindHolders(version), after.FindHolders(version))
	}
}

func TestIdealIsShortOfTheFloorWithTooFewOperators(t *testing.T) {
	fixture := placementtest.New(t, nil)
	version := fixture.Put(fixture.NewChunk(0, 1, chunkSize)).Adds()[0]
	for memberCount := range 3 {
		assert.Len(t, computeIdeal(fixture, 1.1, buildMembers(memberCount, 1000)).FindHolders(version), memberCount)
	}
}
