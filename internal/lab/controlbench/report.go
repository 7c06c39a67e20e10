package controlbench

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/report"
)

// Report is the result of a run.
type Report struct {
	Scenario string `json:"scenario"`
	Workers  int    `json:"workers"`
	Chunks   int    `json:"chunks"`
	Gateways int    `json:"gateways"`
	// Changes and WorkerEvents count the churn.
	Changes      int64    `json:"changes"`
	WorkerEvents int64    `json:"worker_events"`
	Phases       []*Phase `json:"phases"`
	// Appends has a step for each of Options.AppendRates.
	Appends []AppendStep `json:"appends"`
	// Series samples the leader during the churn phase.
	Series []Sample `json:"series"`
}

// Phase is one measured step. The leader's figures come from scrapes, so they are
// coarse in a phase of less than a few seconds.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// CommitToLastGateway runs from the leader's commit to its last receipt by a serving gateway.
	CommitToLastGateway report.Distribution `json:"commit_to_last_gateway_seconds"`
	Cycle               report.Distribution `json:"cycle_seconds"`
	// TimerDelay is how late the leader started its cycles and barriers.
	TimerDelay         report.Distribution `json:"timer_delay_seconds"`
	LeaderCores        float64             `json:"leader_cores"`
	LeaderPeakBytes    int64               `json:"leader_peak_bytes"`
	Checkpoints        int                 `json:"checkpoints"`
	GatewayDisconnects int64               `json:"gateway_disconnects"`
	// GatewayReceivedBytes is the sum over the emulated gateways.
	GatewayReceivedBytes int64 `json:"gateway_received_bytes"`
	// GatewayPeakBytes is the peak resident memory of the real gateway process, if it ran.
	GatewayPeakBytes int64   `json:"gateway_peak_bytes"`
	LoadAverage      float64 `json:"load_average"`
}

// Sample is the leader's resource use at one time.
type Sample struct {
	Seconds       float64 `json:"seconds"`
	Leader        string  `json:"leader"`
	ResidentBytes int64   `json:"resident_bytes"`
	// MappedFileBytes is the part of ResidentBytes that is page cache: the executable and the log's file.
	MappedFileBytes int64 `json:"mapped_file_bytes"`
	LiveHeapBytes   int64 `json:"live_heap_bytes"`
	HeapGoalBytes   int64 `json:"heap_goal_bytes"`
	Goroutines      int64 `json:"goroutines"`
	OpenFiles       int64 `json:"open_files"`
	Streams         int64 `json:"streams"`
	// DirectoryBytes is the size of the files of the log and the checkpoints.
	DirectoryBytes int64 `json:"directory_bytes"`
	// LogBytes is the size of the commands that the log holds.
	LogBytes         int64   `json:"log_bytes"`
	LogEntries       int64   `json:"log_entries"`
	CheckpointBytes  int64   `json:"checkpoint_bytes"`
	Checkpoints      int64   `json:"checkpoints"`
	VisibleChunks    int64   `json:"visible_chunks"`
	PendingChanges   int64   `json:"pending_changes"`
	ChunksBelowFloor int64   `json:"chunks_below_floor"`
	Downloads        int64   `json:"downloads"`
	LoadAverage      float64 `json:"load_average"`
	// Workers includes the dead workers that are not yet removed.
	Workers int64 `json:"workers"`
	// Changes counts those submitted since the start of the churn.
	Changes int64 `json:"changes"`
	// GatewayResidentBytes is that of the real gateway process.
	GatewayResidentBytes int64 `json:"gateway_resident_bytes"`
	// MaxCommitDelay is the longest time to the last gateway of a commit since the previous sample.
	MaxCommitDelay float64 `json:"max_commit_delay_seconds"`

	intervalStart, intervalEnd time.Time
}

func (r *Report) recordCommitDelay(committedAt time.Time, seconds float64) {
	for index := range r.Series {
		if sample := &r.Series[index]; committedAt.After(sample.intervalStart) && !committedAt.After(sample.intervalEnd) {
			sample.MaxCommitDelay = max(sample.MaxCommitDelay, seconds)
		}
	}
}

const bytesPerMegabyte = 1_000_000

// WriteText writes one table of the phases and two of the series.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %d workers, %d chunks, %d gateways; %d changes, %d worker events\n\n",
		r.Scenario, r.Workers, r.Chunks, r.Gateways, r.Changes, r.WorkerEvents)
	fmt.Fprintln(table, "PHASE\tSECONDS\tCOMMIT TO LAST GATEWAY\tCYCLE\tTIMER DELAY\tLEADER CORES\tLEADER MB\tCHECKPOINTS\tDISCONNECTS\tGATEWAY MB\tLOAD")
	for _, p := range r.Phases {
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%s\t%s\t%.2f\t%d\t%d\t%d\t%d\t%.0f\n", p.Name, p.Seconds,
			formatMilliseconds(p.CommitToLastGateway), formatMilliseconds(p.Cycle), formatMilliseconds(p.TimerDelay),
			p.LeaderCores, p.LeaderPeakBytes/bytesPerMegabyte, p.Checkpoints, p.GatewayDisconnects, p.GatewayPeakBytes/bytesPerMegabyte, p.LoadAverage)
	}
	fmt.Fprint(table, "Distributions are p50/p99/max in milliseconds (count).\n\n")
	for _, step := range r.Appends {
		fmt.Fprintln(table, step)
	}
	r.writeMemorySeries(table)
	fmt.Fprintln(table)
	r.writeStateSeries(table)
	return table.Flush()
}

func (r *Report) writeMemorySeries(table io.Writer) {
	fmt.Fprintln(table, "SECONDS\tLEADER\tRESIDENT MB\tMAPPED FILES MB\tLIVE HEAP MB\tHEAP GOAL MB\tGOROUTINES\tFILES\tSTREAMS\tGATEWAY MB\tMAX COMMIT DELAY MS\tLOAD")
	for _, s := range r.Series {
		fmt.Fprintf(table, "%.0f\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.0f\t%.0f\n", s.Seconds, s.Leader,
			s.ResidentBytes/bytesPerMegabyte, s.MappedFileBytes/bytesPerMegabyte, s.LiveHeapBytes/bytesPerMegabyte, s.HeapGoalBytes/bytesPerMegabyte,
			s.Goroutines, s.OpenFiles, s.Streams, s.GatewayResidentBytes/bytesPerMegabyte, s.MaxCommitDelay*1e3, s.LoadAverage)
	}
}

func (r *Report) writeStateSeries(table io.Writer) {
	fmt.Fprintln(table, "SECONDS\tDISK MB\tLOG MB\tLOG ENTRIES\tCHECKPOINT MB\tCHECKPOINTS\tCHUNKS\tWORKERS\tCHANGES\tPENDING\tBELOW FLOOR\tDOWNLOADS")
	for _, s := range r.Series {
		fmt.Fprintf(table, "%.0f\t%d\t%.1f\t%d\t%.1f\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", s.Seconds, s.DirectoryBytes/bytesPerMegabyte,
			float64(s.LogBytes)/bytesPerMegabyte, s.LogEntries, float64(s.CheckpointBytes)/bytesPerMegabyte, s.Checkpoints,
			s.VisibleChunks, s.Workers, s.Changes, s.PendingChanges, s.ChunksBelowFloor, s.Downloads)
	}
}

func formatMilliseconds(seconds report.Distribution) string {
	if seconds.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f/%.0f/%.0f (%d)", seconds.P50*1e3, seconds.P99*1e3, seconds.Max*1e3, seconds.Count)
}
