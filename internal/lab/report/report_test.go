package report

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const second = time.Second

func newChunk(version uint64, start int64, workerIDs ...uint32) *pb.RoutingChunk {
	return &pb.RoutingChunk{Version: version, Dataset: "history", Start: start, End: start + 1, Size: 100, Replicas: workerIDs}
}

func newDelta(chunks ...*pb.RoutingChunk) *pb.SnapshotDelta { return &pb.SnapshotDelta{Chunks: chunks} }

// newTestRecorder has four workers, whose IDs are their indexes plus one, and two
// chunks with a floor of two: version 1 on IDs 1 and 2, version 2 on IDs 1 and 3.
func newTestRecorder(t *testing.T) (*Recorder, *scenario.Fleet) {
	s, err := scenario.Parse([]byte(`
name: <script>
duration: 1h
workers: [{count: 4, capacity: 1kB, download_budget: 1kB/s}]
datasets: [{name: history, chunks: 2, chunk_size: 100B, replicas: 2}]`))
	require.NoError(t, err)
	recorder, fleet := NewRecorder(s, []string{"P1"}), s.NewFleet()
	initial := newDelta(newChunk(1, 0, 1, 2), newChunk(2, 1, 1, 3))
	for _, worker := range fleet.Workers {
		recorder.AddWorker(worker, 0)
		initial.Workers = append(initial.Workers, &pb.RoutingWorker{Id: uint32(worker.Index + 1), Name: worker.Name})
	}
	recorder.ObserveDelta(initial, 0)
	recorder.AddBytesMoved("change", 400)
	recorder.StartMeasurement(0)
	return recorder, fleet
}

func TestSummarizeUsesNearestRank(t *testing.T) {
	samples := make([]float64, 2000)
	for index := range samples {
		samples[index] = float64(len(samples) - index)
	}
	assert.Equal(t, Distribution{2000, 1000, 1980, 1998, 2000}, Summarize(samples))
	assert.Equal(t, Distribution{1, 7, 7, 7, 7}, Summarize([]float64{7}))
	assert.Zero(t, Summarize(nil))
}

func TestRepairEndsAtTheFloorOfAnyVersion(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.LoseWorker(0, 10*second)
	recorder.ObserveDelta(newDelta(newChunk(1, 0, 2, 4)), 30*second)
	// The successor of version 2 also lists the lost worker, so it inherits the repair.
	replaced := newChunk(2, 1, 1, 3)
	replaced.ReplacedAt = 1
	recorder.ObserveDelta(newDelta(replaced, newChunk(3, 1, 1, 4)), 40*second)
	recorder.ObserveDelta(newDelta(newChunk(3, 1, 3, 4)), 60*second)
	recorder.AddBytesMoved("repair", 600)
	report := recorder.Finish(0, 100*second)
	assert.Equal(t, Distribution{2, 20, 50, 50, 50}, report.RepairSeconds)
	assert.InDelta(t, 70, report.BelowFloorChunkSeconds, 1e-9)
	assert.Zero(t, report.ChunksBelowFloor)
	assert.EqualValues(t, 400, report.BytesRequired)
	assert.InDelta(t, 1.5, *report.MoveAmplification, 1e-9)
}

func TestRestartIsDowntimeAndNoRepair(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.SetWorkerDown(0, true, 10*second)
	recorder.SetWorkerDown(1, true, 12*second)
	recorder.SetWorkerDown(0, false, 15*second)
	report := recorder.Finish(0, 20*second)
	assert.InDelta(t, 15, report.BelowFloorChunkSeconds, 1e-9)
	assert.InDelta(t, 3, report.UnavailableChunkSeconds, 1e-9)
	assert.Equal(t, 1, report.ChunksBelowFloor)
	assert.Zero(t, report.RepairSeconds.Count)
	assert.Nil(t, report.MoveAmplification)
}

func TestLostCopyIsRequiredOnceAndCountsUntilTheEnd(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.LoseCopies(0, func(version uint64) bool { return version == 1 }, 10*second)
	recorder.DrainWorker(0)
	recorder.LoseWorker(0, 15*second)
	report := recorder.Finish(0, 20*second)
	assert.EqualValues(t, 200, report.BytesRequired)
	assert.Equal(t, Distribution{2, 5, 10, 10, 10}, report.RepairSeconds)
}

func TestRestoredCopyIsLiveAgain(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.LoseCopies(0, func(uint64) bool { return true }, 10*second)
	recorder.RestoreCopies(0, func(version uint64) bool { return version == 1 }, 12*second)
	report := recorder.Finish(0, 20*second)
	assert.Equal(t, 1, report.ChunksBelowFloor)
	assert.Equal(t, Distribution{2, 2, 10, 10, 10}, report.RepairSeconds)
}

func TestFullSnapshotReplacesThePlacement(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.ObserveDelta(&pb.SnapshotDelta{Full: true, MorePages: true, Chunks: []*pb.RoutingChunk{newChunk(1, 0, 1, 4)}}, second)
	assert.Equal(t, []uint64{1, 2}, recorder.ListVersions(0))
	recorder.ObserveDelta(&pb.SnapshotDelta{Full: true, Chunks: []*pb.RoutingChunk{newChunk(5, 1, 3, 4)}}, second)
	assert.Equal(t, []uint64{1}, recorder.ListVersions(0))
	assert.Equal(t, []uint64{1, 5}, recorder.ListVersions(3))
}

func TestFillAndJoiners(t *testing.T) {
	recorder, fleet := newTestRecorder(t)
	joiners := fleet.JoinWorkers(scenario.Event{Count: 2})
	recorder.AddWorker(joiners[0], 10*second)
	recorder.AddWorker(joiners[1], 10*second)
	delta := newDelta(newChunk(1, 0, 1, 5))
	delta.Workers = []*pb.RoutingWorker{{Id: 5, Name: joiners[0].Name}}
	recorder.ObserveDelta(delta, 25*second)
	recorder.EndMeasurement()
	report := recorder.Finish(0, 100*second)
	assert.Equal(t, Distribution{1, 15, 15, 15, 15}, report.JoinerFillSeconds)
	assert.Equal(t, 1, report.JoinersUnfilled)
	assert.InDelta(t, 3, report.FillMaxOverMean, 1e-9)
}

func TestChangeTimesCountFromTheFirstAttempt(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	correction := &scenario.Change{Action: scenario.CorrectChunks, Background: true}
	appended := &scenario.Change{Action: scenario.AppendChunks, Background: true}
	burst := &scenario.Change{Action: scenario.CorrectChunks}
	for _, change := range []*scenario.Change{correction, appended, burst} {
		recorder.SubmitChange(change, second)
		recorder.SubmitChange(change, 2*second)
	}
	recorder.FinishChange(correction, 5*second)
	report := recorder.Finish(0, 10*second)
	assert.Equal(t, Distribution{1, 4, 4, 4, 4}, report.CorrectionSeconds)
	assert.Equal(t, Distribution{1, 9, 9, 9, 9}, report.BurstSeconds)
	assert.Equal(t, Distribution{1, 9, 9, 9, 9}, report.AppendSeconds)
	assert.Equal(t, 2, report.UnfinishedChanges)
}

func TestEditsAndRewritesAreAlsoReportedApart(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	for fraction, duration := range map[float64]time.Duration{0.01: 3 * second, 1: 40 * second} {
		change := &scenario.Change{Action: scenario.CorrectChunks, Background: true, ChangedFraction: fraction}
		recorder.SubmitChange(change, 0)
		recorder.FinishChange(change, duration)
	}
	report := recorder.Finish(0, time.Minute)
	assert.Equal(t, Distribution{2, 3, 40, 40, 40}, report.CorrectionSeconds)
	assert.Equal(t, Distribution{1, 3, 3, 3, 3}, report.EditSeconds)
	assert.Equal(t, Distribution{1, 40, 40, 40, 40}, report.RewriteSeconds)
}

func TestPageMarksEventsAndPlotsTheirChanges(t *testing.T) {
	spec, err := scenario.Parse([]byte(`
duration: 100s
workers: [{count: 3, capacity: 1MB, download_budget: 1MB/s}]
datasets: [{name: history, chunks: 1, chunk_size: 1kB}]
events: [{at: 20s, action: correct_chunks, count: 1}, {at: 10s, action: origin_outage, duration: 20s}]`))
	require.NoError(t, err)
	recorder, change := NewRecorder(spec, nil), &scenario.Change{Action: scenario.CorrectChunks}
	recorder.StartMeasurement(0)
	recorder.SubmitChange(change, 20*second)
	recorder.FinishChange(change, 40*second)
	recorder.AddSample(Gauges{}, 40*second)
	var page bytes.Buffer
	require.NoError(t, recorder.Finish(0, 100*second).WriteHTML(&page))
	assert.Contains(t, page.String(), `<title>origin_outage, duration: 20s</title><rect x="115" y="20" width="90"`)
	assert.Contains(t, page.String(), `<path class="line2 points" d="M250.0,20.0h0"/>`)
	assert.NotContains(t, page.String(), "Query latency")
}

func TestOutputFormats(t *testing.T) {
	recorder, _ := newTestRecorder(t)
	recorder.AddViolation("P1", "version %d is missing", 7)
	recorder.AddQuery(QuerySucceeded, false, second)
	recorder.AddQuery(QueryFailedOverload, true, time.Hour)
	recorder.AddSample(Gauges{RetiredBytes: 300, WatermarkAgeSeconds: 2}, second)
	recorder.AddSample(Gauges{}, 2*second)
	report := recorder.Finish(second, 2*second)
	assert.Equal(t, 1, report.CountViolations())
	assert.Equal(
		t,
		Queries{
			QueryCounts:    QueryCounts{Total: 2, Failed: 1, FailedOverload: 1},
			LatencySeconds: Distribution{1, 1, 1, 1, 1},
		},
		report.Queries,
	)

	var text, page bytes.Buffer
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var object map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(encoded, &object))
	assert.JSONEq(t, `{"P1":1,"P2":null,"P3":null,"P4":null,"P5":null,"P6":null,"P7":null,"P8":null,"P9":null,"P10":null,"P11":null,"P13":null,"P14":null}`, string(object["violations"]))
	assert.JSONEq(t, `{"count":0,"p50":0,"p99":0,"p999":0,"max":0}`, string(object["correction_seconds"]))
	assert.JSONEq(t, `null`, string(object["move_amplification"]))
	assert.JSONEq(t, `300`, string(object["retired_bytes_peak"]))

	require.NoError(t, report.WriteText(&text))
	assert.Contains(t, text.String(), "P1: version 7 is missing")
	require.NoError(t, report.WriteHTML(&page))
	assert.Equal(t, 5, strings.Count(page.String(), "<svg"))
	assert.NotContains(t, page.String(), "Change time", "the run has no change")
	for _, forbidden := range []string{"<script", "NaN", "Inf", "http"} {
		assert.NotContains(t, page.String(), forbidden)
	}
}
