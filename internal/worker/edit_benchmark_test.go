package worker

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// measureAssignment returns the time from sending the order to receiving the completion.
func (w *testWorker) measureAssignment(version uint64) time.Duration {
	w.setState(version, stateAssigned)
	var record workerRecord
	require.Eventually(w.t, func() bool {
		record = w.scheduler.copyRecord(w.name)
		return slices.Contains(record.report.GetComplete(), version)
	}, 5*time.Minute, time.Millisecond)
	return time.Since(record.assignedAt)
}

// measureReads reads 4 KiB every 5 ms until ctx ends, and returns the latencies.
func (w *testWorker) measureReads(ctx context.Context, request *http.Request, size int) (latencies []time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		offset, startedAt := rand.IntN(size-4096), time.Now()
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+4095))
		if status, _ := sendRequest(w.gateway, request); status != http.StatusPartialContent {
			w.t.Errorf("a read has the status %d", status)
		}
		latencies = append(latencies, time.Since(startedAt))
	}
	return latencies
}

func readAllocatedBytes() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()
}

// addEdit adds 500 MB of JSON Lines as versions 1 and 3, and an edit of 100 rows as version 2.
func (f *fixture) addEdit() (size int) {
	const sampleRowCount, firstKey = 1000, 10_000_000
	rowCount := 500_000_000 * sampleRowCount / len(formattest.BuildRandomRows(firstKey, firstKey+sampleRowCount, 1))
	base := []byte(formattest.BuildRandomRows(firstKey, firstKey+rowCount, 1))
	var edited []byte
	for part := range slices.Chunk(base, len(base)/100+1) {
		edited = append(edited, bytes.Replace(part, []byte("}"), []byte(`,"fixed":true}`), 1)...)
	}
	declareRows := func(chunk *pb.ChunkSpec) { chunk.End, chunk.Format = firstKey+int64(rowCount), format.JSONLines }
	f.addData(1, base, declareRows)
	f.addData(2, edited, declareRows, f.addPatch(base, edited))
	f.addData(3, base, declareRows)
	return len(base)
}

// BenchmarkEdit measures an edit and an undo from the assignment to the report, beside queries.
func BenchmarkEdit(b *testing.B) {
	f := newFixture(b)
	size, w := f.addEdit(), f.createWorker("alpha")
	w.config.Capacity, w.config.DownloadBudget = 10e9, 1e9
	w.startProcess().measureAssignment(1)
	var editTime, undoTime time.Duration
	var latencies []time.Duration
	var allocatedBytes uint64
	for b.Loop() {
		runtime.GC()
		ctx, stopReads := context.WithCancel(b.Context())
		request, measured := w.newRequest(1), make(chan []time.Duration)
		go func() { measured <- w.measureReads(ctx, request, size) }()
		allocatedBefore := readAllocatedBytes()
		editTime += w.measureAssignment(2)
		allocatedBytes = max(allocatedBytes, readAllocatedBytes()-allocatedBefore)
		stopReads()
		latencies = append(latencies, <-measured...)
		undoTime += w.measureAssignment(3)
		for _, version := range []uint64{2, 3} {
			w.setState(version, stateDropping)
			w.waitUntilAbsent(version)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(editTime.Seconds()/float64(b.N), "edit-s")
	b.ReportMetric(undoTime.Seconds()/float64(b.N), "undo-s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "query-p99-ms")
	b.ReportMetric(float64(allocatedBytes)/1e6, "allocated-MB")
}

// BenchmarkLargeEdit changes 30 MB of 500, at a budget of 50 GB/h, so the patch takes about as long as the build.
func BenchmarkLargeEdit(b *testing.B) {
	f := newFixture(b)
	w, base := f.createWorker("alpha"), f.addObject(1, 500_000_000)
	edited := slices.Clone(base)
	for offset := 0; offset < len(edited); offset += 1_000_000 {
		slices.Reverse(edited[offset : offset+60_000])
	}
	f.addData(2, edited, f.addPatch(base, edited))
	w.config.Capacity, w.config.DownloadBudget = 10e9, 1e9
	w.startProcess().placeReplica(1)
	_, err := w.control.SetLimits(b.Context(), LimitChanges{DownloadBudget: new(50e9 / 3600)})
	require.NoError(b, err)
	var editTime time.Duration
	for b.Loop() {
		editTime += w.measureAssignment(2)
		w.setState(2, stateDropping)
		w.waitUntilAbsent(2)
	}
	b.ReportMetric(editTime.Seconds()/float64(b.N), "edit-s")
}
