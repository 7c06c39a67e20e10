package forecast_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/scheduler/forecast"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// At the fixture's budget of 100 bytes per second, a chunk takes 36 s.
const (
	chunkSize       = 3600
	transferSeconds = 36
)

// buildFleet returns workers that are 75% full, with replicas on random workers of distinct operators.
func buildFleet(t testing.TB, operatorCount, workersPerOperator, chunksPerWorker int) *placementtest.Fixture {
	fixture := placementtest.New(t, nil)
	return fillFleet(t, fixture, operatorCount, workersPerOperator, chunksPerWorker)
}

func fillFleet(t testing.TB, fixture *placementtest.Fixture, operatorCount, workersPerOperator, chunksPerWorker int) *placementtest.Fixture {
	workers := make([]placement.Worker, operatorCount*workersPerOperator)
	for index := range workers {
		workers[index] = fixture.Connect(fixture.Register(fmt.Sprint("w", index), fmt.Sprint("o", index%operatorCount), int64(chunksPerWorker*chunkSize*4/3)))
	}
	chunks := make([]*pb.ChunkSpec, len(workers)*chunksPerWorker/3)
	for index := range chunks {
		chunks[index] = fixture.NewChunk(int64(index), int64(index+1), chunkSize)
		chunks[index].Format = pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	}
	change := fixture.Put(chunks...)
	fixture.Start(change)

	// Each round is a permutation of the workers, so all get the same number of replicas.
	random := rand.New(rand.NewPCG(1, 2))
	var holders []placement.Worker
	for range chunksPerWorker {
		operators, rows := random.Perm(operatorCount), random.Perm(workersPerOperator)
		for len(holders) > 0 && slices.ContainsFunc(holders[len(holders)-2:], func(last placement.Worker) bool {
			return last.Operator() == workers[operators[0]].Operator() || last.Operator() == workers[operators[1]].Operator()
		}) && len(holders)%3 != 0 {
			operators = random.Perm(operatorCount)
		}
		for _, row := range rows {
			for _, operator := range operators {
				holders = append(holders, workers[row*operatorCount+operator])
			}
		}
	}
	for _, kind := range []pb.OperationKind{placement.OpAssign, placement.OpRecordComplete} {
		operations := make([]*pb.Operation, len(holders))
		for index, worker := range holders {
			operations[index] = fixture.NewOperation(kind, change.Adds()[index/3], worker)
		}
		fixture.RunCycle(operations...)
	}
	require.True(t, fixture.TryPublish(change))
	return fixture
}

func runForecast(t *testing.T, fixture *placementtest.Fixture, request forecast.Request) *forecast.Result {
	t.Helper()
	result, err := forecast.Run(t.Context(), fixture.State, request)
	require.NoError(t, err)
	require.NoError(t, fixture.CheckInvariants())
	return result
}

func TestSettledFleetMovesNothing(t *testing.T) {
	result := runForecast(t, buildFleet(t, 6, 2, 30), forecast.Request{})
	assert.Zero(t, result.BytesToMove)
	assert.Zero(t, result.Seconds)
	assert.Nil(t, result.RemovalSeconds)
	assert.InDelta(t, 0.75, result.PeakFill, 1e-9)
	assert.True(t, result.FloorsMet)
}

func TestAddedWorkersFillAtTheirBudget(t *testing.T) {
	t.Run("from the origin", func(t *testing.T) { checkAddedWorkersFill(t, buildFleet(t, 12, 2, 60)) })
	t.Run("with peers", func(t *testing.T) { checkAddedWorkersFill(t, fillFleet(t, placementtest.New(t, nil), 12, 2, 60)) })
}

func checkAddedWorkersFill(t *testing.T, fixture *placementtest.Fixture) {
	result := runForecast(t, fixture, forecast.Request{AddedWorkerCount: 2})
	// Each receives 95% to 100% of the new mean, which is 24/26 of 60 chunks.
	chunksPerJoiner := float64(result.BytesToMove) / chunkSize / 2
	assert.InDelta(t, 54, chunksPerJoiner, 2)
	assert.Equal(t, result.BytesToMove, result.BytesByReason["balance"])
	assert.GreaterOrEqual(t, result.Seconds, chunksPerJoiner*transferSeconds)
	// Only the joiners have an upload limit, and an upload takes their budget too.
	uploadsPerJoiner := float64(result.BytesToMove-result.OriginBytes) / chunkSize / 2
	assert.Less(t, result.Seconds, 1.3*(chunksPerJoiner+uploadsPerJoiner)*transferSeconds)
	assert.InDelta(t, 0.75*24/26, result.FinalMeanFill, 1e-9)
	assert.True(t, result.FloorsMet)
}

func TestDrainMovesEachReplicaOnceAndWaitsForTheRetention(t *testing.T) {
	fixture := buildFleet(t, 12, 2, 60)
	result := runForecast(t, fixture, forecast.Request{RemovedOperators: []string{"o1"}, Settings: map[string]string{"max_query_duration": "1h"}})
	assert.Equal(t, 2, result.RemovedWorkers)
	assert.EqualValues(t, 2*60*chunkSize, result.BytesByReason["drain"])
	require.NotNil(t, result.RemovalSeconds)
	assert.InEpsilon(t, result.Seconds+70*60, *result.RemovalSeconds, 0.02)
	assert.InDelta(t, 0.75*24/22, result.FinalMeanFill, 1e-9)
	assert.GreaterOrEqual(t, result.PeakFill, result.FinalMaxFill)
	assert.Zero(t, result.UnavailableChunks)
	assert.True(t, result.FloorsMet)
}

func TestFloorsAreUnmetWithoutDiskSpace(t *testing.T) {
	result := runForecast(t, buildFleet(t, 6, 2, 30), forecast.Request{RemovedOperators: []string{"o0", "o1"}})
	assert.False(t, result.FloorsMet)
	assert.Positive(t, result.ChunksBelowFloor)
	assert.Nil(t, result.RemovalSeconds)
	assert.InDelta(t, 1, result.PeakFill, 1e-9)
}

func TestFloorsAreUnmetWithoutEnoughOperators(t *testing.T) {
	request := forecast.Request{RemovedOperators: []string{"o0"}, AddedWorkerCount: 4, Operator: "o1"}
	result := runForecast(t, buildFleet(t, 3, 2, 30), request)
	assert.False(t, result.FloorsMet)
	assert.Zero(t, result.ChunksBelowFloor)
	assert.Equal(t, 60, result.ChunksSharingOperator)

	request.Operator = "new"
	assert.True(t, runForecast(t, buildFleet(t, 3, 2, 30), request).FloorsMet)
}

func TestAbruptLossOfEveryCopyIsRepairedFromTheOrigin(t *testing.T) {
	request := forecast.Request{RemovedOperators: []string{"o0", "o1", "o2"}, IsAbrupt: true, AddedWorkerCount: 3}
	result := runForecast(t, buildFleet(t, 3, 1, 30), request)
	assert.Equal(t, 30, result.UnavailableChunks)
	assert.EqualValues(t, 90*chunkSize, result.BytesByReason["repair"])
	assert.True(t, result.FloorsMet)
}

func TestSilentWorkerIsAssumedLost(t *testing.T) {
	fixture := buildFleet(t, 12, 2, 30)
	fixture.SetLiveness(fixture.WorkerByName("w0"), placement.Suspect)
	result := runForecast(t, fixture, forecast.Request{})
	assert.Equal(t, 1, result.DisconnectedWorkers)
	assert.EqualValues(t, 30*chunkSize, result.BytesByReason["repair"])
}

func TestSettingsLimitTheMoves(t *testing.T) {
	paused := runForecast(t, buildFleet(t, 6, 2, 30), forecast.Request{AddedWorkerCount: 4, Settings: map[string]string{"pause_rebalance": "true"}})
	assert.Zero(t, paused.BytesToMove)
	assert.Equal(t, []string{"rebalance"}, paused.Paused)

	limited := runForecast(t, buildFleet(t, 6, 2, 30), forecast.Request{AddedWorkerCount: 4, Settings: map[string]string{"origin_budget": "100B/s", "prefer_origin": "true"}})
	require.Positive(t, limited.BytesToMove)
	assert.GreaterOrEqual(t, limited.Seconds, float64(limited.BytesToMove)/100)
}

func TestPendingChangesAreIncludedAndExtraReplicasAreKept(t *testing.T) {
	fixture := buildFleet(t, 6, 2, 30)
	hotVersion := fixture.Version(1)
	fixture.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: hotVersion.ID(), Amount: 2})
	fixture.Put(fixture.NewChunk(5, 6, chunkSize))
	fixture.Put(fixture.NewChunk(-2, -1, 1000*chunkSize))
	result := runForecast(t, fixture, forecast.Request{})
	assert.EqualValues(t, 3*chunkSize, result.BytesByReason["change"])
	assert.Equal(t, 1, result.BlockedChanges)
	assert.Equal(t, 5, hotVersion.CountEligible(placement.Listed))
}

func TestChunkThatIsATinyShareOfTheDisksSettles(t *testing.T) {
	fixture := placementtest.New(t, nil)
	fixture.AddVisible(0, 1, 25, fixture.AddWorkers(3, 200e9)...)
	assert.Zero(t, runForecast(t, fixture, forecast.Request{AddedWorkerCount: 2}).BytesToMove)
}

// TestRandomFleetsSettle covers mixed sizes, under which a planner could oscillate.
func TestRandomFleetsSettle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fixture := placementtest.New(t, nil)
		var workers []placement.Worker
		for _, capacity := range rapid.SliceOfN(rapid.SampledFrom([]int64{1e6, 3e6, 200e9}), 4, 8).Draw(t, "capacities") {
			workers = append(workers, fixture.AddWorkers(1, capacity)...)
		}
		for index, size := range rapid.SliceOfN(rapid.Int64Range(1, 50_000), 1, 12).Draw(t, "sizes") {
			fixture.AddVisible(int64(index), int64(index+1), size, rapid.Permutation(workers).Draw(t, "holders")[:3]...)
		}
		result, err := forecast.Run(t.Context(), fixture.State, forecast.Request{
			AddedWorkerCount: rapid.IntRange(0, 3).Draw(t, "added"), RemovedOperators: []string{workers[0].Operator()}, IsAbrupt: rapid.Bool().Draw(t, "abrupt"),
		})
		require.NoError(t, err)
		require.True(t, result.FloorsMet)
		require.NoError(t, fixture.CheckInvariants())
	})
}

func TestInvalidRequestsNameTheValue(t *testing.T) {
	for expected, request := range map[string]forecast.Request{
		`operator "nobody"`:        {RemovedOperators: []string{"nobody"}},
		`unknown setting "colour"`: {Settings: map[string]string{"colour": "red"}},
		"cannot add -1 workers":    {AddedWorkerCount: -1},
		"explicit capacity":        {AddedWorkerCount: 1},
		"download budget 0.5":      {AddedWorkerCount: 1, Capacity: 1, DownloadBudget: 0.5},
	} {
		_, err := forecast.Run(t.Context(), placementtest.New(t, nil).State, request)
		assert.ErrorContains(t, err, expected)
	}
}

func TestRunStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := forecast.Run(ctx, placementtest.New(t, nil).State, forecast.Request{})
	assert.ErrorIs(t, err, context.Canceled)
}

// BenchmarkRun uses 2,000 workers of 100 operators, and 200,000 chunks.
func BenchmarkRun(b *testing.B) {
	for name, request := range map[string]forecast.Request{
		"add20":    {AddedWorkerCount: 20},
		"add200":   {AddedWorkerCount: 200},
		"remove20": {RemovedOperators: []string{"o1"}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				fixture := buildFleet(b, 100, 20, 300)
				b.StartTimer()
				result, err := forecast.Run(b.Context(), fixture.State, request)
				require.NoError(b, err)
				b.ReportMetric(float64(result.BytesToMove)/chunkSize, "moves")
				b.ReportMetric(result.Seconds, "virtual-s")
			}
		})
	}
}

func TestNewSiteGetsEveryChunkFromPeers(t *testing.T) {
	fixture := buildFleet(t, 12, 1, 30)
	for index, worker := range slices.Collect(fixture.Workers()) {
		spec := &pb.WorkerSpec{
			Address: "host:1", Capacity: worker.Spec().GetCapacity(), DownloadBudget: 100, UploadLimit: 100, FeatureLevel: 1, Site: []string{"east", "west"}[index%2],
		}
		registration := &pb.Registration{Name: worker.Name(), Operator: worker.Operator(), Session: worker.Session() + 100, Spec: spec}
		fixture.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		fixture.Connect(worker)
	}
	result := runForecast(t, fixture, forecast.Request{AddedWorkerCount: 6, Site: "south"})
	require.Len(t, result.Sites, 3)
	for _, site := range result.Sites {
		assert.Equal(t, forecast.Site{Name: site.Name, Workers: 6, FinalFill: 0.5, ChunkShare: 1}, site)
	}
	assert.Zero(t, result.OriginBytes)
	assert.Less(t, result.BytesToMove, int64(170*chunkSize), "120 copies for the new site, and about 22 for chunks at only one of the others")
}

func TestForecastWithinTheRetentionOfALargeVersion(t *testing.T) {
	const replacedSize, visibleSize = 10 * chunkSize, 100
	for isBeingCopied, expectedBytes := range map[bool]int64{false: 3 * visibleSize, true: 3*visibleSize + replacedSize} {
		fixture := placementtest.New(t, nil)
		workers := fixture.AddWorkers(7, 2*replacedSize)
		replaced := fixture.AddVisible(0, 10, replacedSize, workers[:3]...)
		fixture.AddVisible(0, 10, visibleSize, workers[:3]...)
		if isBeingCopied {
			operation := fixture.NewOperation(placement.OpAssign, replaced, workers[6])
			operation.Reason = pb.Reason_REASON_UNAVAILABLE
			fixture.RunCycle(operation)
		}
		operators := []string{workers[0].Operator(), workers[1].Operator(), workers[2].Operator()}
		result := runForecast(t, fixture, forecast.Request{RemovedOperators: operators, IsAbrupt: true})
		assert.Equal(t, expectedBytes, result.BytesToMove)
	}
}
