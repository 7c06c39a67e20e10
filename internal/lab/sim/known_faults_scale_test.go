package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The faults of scale. A test runs a tenth of the fleet, and a benchmark runs all of
// it with the same bounds. Both have the default settings.

const (
	maxMessageBytes = 4 << 20
	maxEntryBytes   = 512 << 10
)

// runLargeScenario also checks the size of every log entry and stream message.
func runLargeScenario(tb testing.TB, text string) (*simulation, *report.Report) {
	spec, err := scenario.Parse([]byte("network_latency: 40ms\n" + text))
	require.NoError(tb, err)
	var entryBytes, messageBytes int
	s := newSimulation(spec, Options{
		Scale: ScaleLarge, MaxQueries: 10_000,
		InterceptCommand: func(command *pb.Command) *pb.Command {
			entryBytes = max(entryBytes, proto.Size(command))
			return command
		},
		InterceptMessage: func(_ string, message proto.Message) proto.Message {
			messageBytes = max(messageBytes, proto.Size(message))
			return message
		},
	})
	result, err := s.run(tb.Context())
	require.NoError(tb, err)
	assert.Empty(tb, result.ViolationExamples)
	assert.Zero(tb, result.UnfinishedChanges)
	assert.Zero(tb, result.ChunksBelowFloor)
	assert.Zero(tb, result.Queries.FailedAvoidable)
	assert.Less(tb, entryBytes, maxEntryBytes)
	assert.Less(tb, messageBytes, maxMessageBytes)
	return s, result
}

// runMassRepair adds 20 workers to 2,000 and removes 100, with counts divided by divisor.
func runMassRepair(tb testing.TB, divisor int) *report.Report {
	_, result := runLargeScenario(tb, fmt.Sprintf(`
duration: 20m
settle: 5m
gateways: 3
workers: [{count: %d, capacity: 200GB, download_budget: 50GB/h}]
datasets: [{name: history, chunks: %d, chunk_size: 500MB}]
queries: {rate: 10/s}
corrections: {rate: %d/h}
events:
  - {at: 1m, action: join_workers, count: %d}
  - {at: 1m, action: crash_workers, count: %d}
`, 2000/divisor, 200_000/divisor, 1000/divisor, 20/divisor, 100/divisor))
	// A chunk takes 36 s. After repair_delay, each survivor has 16 chunks to download.
	assert.Less(tb, result.RepairSeconds.Max, 120+1.5*16*36)
	assert.Less(tb, result.CorrectionSeconds.Max, 3*36.0)
	assert.Positive(tb, result.CorrectionSeconds.Count)
	return result
}

// https://github.com/apache/druid/issues/11274
func TestMassRepairDelaysNoCorrection(t *testing.T) {
	t.Parallel()
	runMassRepair(t, 10)
}

func BenchmarkMassRepair(b *testing.B) {
	for b.Loop() {
		result := runMassRepair(b, 1)
		b.ReportMetric(result.CycleSeconds.P99*1000, "cycle-p99-ms")
		b.ReportMetric(result.CycleSeconds.Max*1000, "cycle-max-ms")
		b.ReportMetric(result.RepairSeconds.P99, "repair-p99-s")
		b.ReportMetric(result.CorrectionSeconds.P99, "correction-p99-s")
	}
}

// runColdStart has 400,000 chunks and 300 gateways, with counts divided by divisor. It
// publishes one change of a tenth of the chunks, fails over, and restarts every
// gateway. It returns the pages of the last snapshot, in their wire encoding.
func runColdStart(tb testing.TB, divisor int) (*simulation, [][]byte) {
	s, _ := runLargeScenario(tb, fmt.Sprintf(`
duration: 4m
settle: 30s
gateways: %[1]d
workers: [{count: %[2]d, capacity: 200GB, download_budget: 100MB/s}]
datasets: [{name: history, chunks: %[3]d, chunk_size: 100MB}]
queries: {rate: 10/s}
events:
  - {at: 0s, action: correct_chunks, count: %[4]d, atomic: true}
  - {at: 3m, action: crash_schedulers, target: leader, duration: 20s}
  - {at: 3m, action: crash_gateways, count: %[1]d, duration: 1s}
`, 300/divisor, 2000/divisor, 400_000/divisor, 40_000/divisor))
	for _, gateway := range s.gateways {
		assert.False(tb, gateway.isRestarting)
		assert.Equal(tb, s.checker.newest.Number(), gateway.servedNumber)
	}
	// At this scale the simulator hands a gateway the snapshot itself, not its pages.
	var pages [][]byte
	for page := range s.checker.newest.Pages() {
		encoded, err := proto.Marshal(page)
		require.NoError(tb, err)
		assert.Less(tb, len(encoded), maxMessageBytes)
		pages = append(pages, encoded)
	}
	assert.Greater(tb, len(pages), 1)
	assert.Equal(tb, s.checker.newest.Checksum(), decodePages(tb, pages).Checksum())
	return s, pages
}

func decodePages(tb testing.TB, pages [][]byte) *snapshot.Snapshot {
	decoded := snapshot.Empty()
	for _, encoded := range pages {
		page := &pb.SnapshotDelta{}
		err := proto.Unmarshal(encoded, page)
		require.NoError(tb, err)
		decoded, err = decoded.Apply(page)
		require.NoError(tb, err)
	}
	return decoded
}

// https://github.com/apache/pinot/issues/6266
func TestLargeCatalogStaysWithinMessageLimits(t *testing.T) {
	t.Parallel()
	runColdStart(t, 10)
}

// BenchmarkColdStart bounds a gateway's peak memory by all that its start allocates.
func BenchmarkColdStart(b *testing.B) {
	for b.Loop() {
		s, pages := runColdStart(b, 1)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		startedAt := time.Now()
		decodePages(b, pages)
		b.ReportMetric(time.Since(startedAt).Seconds(), "gateway-start-s")
		runtime.ReadMemStats(&after)
		assert.Less(b, after.TotalAlloc-before.TotalAlloc, uint64(1<<30))
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1e6, "gateway-allocated-MB")
		b.ReportMetric(float64(before.HeapAlloc)/1e6, "cluster-heap-MB")
		runtime.KeepAlive(s)
	}
}
