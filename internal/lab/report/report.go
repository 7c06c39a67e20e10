// Package report computes and formats the result of a scenario run. The
// simulator and the benchmark pass their own observations to a Recorder, so both
// derive every figure in the same way.
package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// Promises are the keys of Report.Violations.
var Promises = []string{"P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "P9", "P10", "P11", "P13", "P14"}

// Report is the result of a run. Durations are in seconds.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Violations has a nil count for a promise that the driver cannot check.
	Violations map[string]*int `json:"violations"`
	// ViolationExamples describes the first violations of each promise.
	ViolationExamples []string `json:"violation_examples,omitempty"`
	// CorrectionSeconds lasts from a submission until every fault-free gateway serves it. The next five
	// are the same for its two kinds, for appends, for reverts, and for all changes of events.
	CorrectionSeconds Distribution `json:"correction_seconds"`
	EditSeconds       Distribution `json:"edit_seconds"`
	RewriteSeconds    Distribution `json:"rewrite_seconds"`
	AppendSeconds     Distribution `json:"append_seconds"`
	RevertSeconds     Distribution `json:"revert_seconds"`
	BurstSeconds      Distribution `json:"burst_seconds"`
	// ReorganizationSeconds is the same for the background reorganizations.
	ReorganizationSeconds Distribution `json:"reorganization_seconds"`
	// Compactions counts the visible ones. VisibleChunksPeak is sampled. Only sim has these.
	Compactions       int   `json:"compactions,omitempty"`
	VisibleChunksPeak int64 `json:"visible_chunks_peak,omitempty"`
	// TimeOverBound is each change's time over its lower bound; see command randomfleets. Only sim has it.
	TimeOverBound Distribution `json:"time_over_bound"`
	// RepairSeconds lasts from a replica's permanent loss until its chunk has its floor.
	RepairSeconds Distribution `json:"repair_seconds"`
	// UnfinishedChanges and ChunksBelowFloor are counted after the scenario's settle.
	UnfinishedChanges int `json:"unfinished_changes"`
	ChunksBelowFloor  int `json:"chunks_below_floor"`
	// Paused and partitioned workers count as live in these two.
	BelowFloorChunkSeconds  float64 `json:"below_floor_chunk_seconds"`
	UnavailableChunkSeconds float64 `json:"unavailable_chunk_seconds"`
	// BytesMoved counts transfers to workers, also aborted ones and parts. BytesRequired counts the lost
	// replicas and the floor of each new version, and MoveAmplification is their ratio.
	BytesMoved        int64    `json:"bytes_moved"`
	BytesRequired     int64    `json:"bytes_required"`
	MoveAmplification *float64 `json:"move_amplification"`
	// bench infers BytesMovedByReason from the snapshot and the faults.
	BytesMovedByReason map[string]int64 `json:"bytes_moved_by_reason"`
	// OriginBytes is the origin's part of BytesMoved. OriginCheckBytes is what schedulers read besides.
	OriginBytes      int64 `json:"origin_bytes"`
	OriginCheckBytes int64 `json:"origin_check_bytes"`
	// RemoteReadFraction is the share of short queries that were answered outside the gateway's site.
	RemoteReadFraction float64 `json:"remote_read_fraction"`
	// MaxBudgetUse is the peak over any window of one cycle. bench samples MaxDiskUse.
	MaxBudgetUse float64 `json:"max_budget_use"`
	MaxDiskUse   float64 `json:"max_disk_use"`
	// MaxUplinkUse is the peak share of a worker's uplink that its answers take. Only sim has it.
	MaxUplinkUse float64 `json:"max_uplink_use,omitempty"`
	// FillMaxOverMean compares listed bytes over capacity, after the scenario's duration.
	FillMaxOverMean float64 `json:"fill_max_over_mean"`
	// RetiredBytesPeak omits parts.
	RetiredBytesPeak int64 `json:"retired_bytes_peak"`
	Parts            Parts `json:"parts"`
	// JoinerFillSeconds lasts until a new worker has 80% of the mean fill.
	JoinerFillSeconds Distribution `json:"joiner_fill_seconds"`
	JoinersUnfilled   int          `json:"joiners_unfilled"`
	Queries           Queries      `json:"queries"`
	// CycleSeconds and WallSeconds are the wall times of a cycle and of the run.
	CycleSeconds Distribution `json:"cycle_seconds"`
	WallSeconds  float64      `json:"wall_seconds"`
	// TimeOverBoundSamples lets a caller summarize several runs.
	TimeOverBoundSamples []float64 `json:"-"`
	// Series is the input of WriteHTML.
	Series []Sample `json:"-"`
	// events and duration are the scenario's.
	events   []scenario.Event
	duration time.Duration
}

// QueryCounts are the same for both drivers.
type QueryCounts = checker.QueryCounts

// Queries counts query outcomes. Failed includes FailedAvoidable and FailedOverload.
type Queries struct {
	QueryCounts
	LatencySeconds Distribution `json:"latency_seconds"`
}

// Distribution summarizes samples by nearest-rank percentiles.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Summarize returns the distribution of samples, which it sorts.
func Summarize(samples []float64) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getPercentile := func(permille int) float64 { return samples[(len(samples)*permille+999)/1000-1] }
	return Distribution{len(samples), getPercentile(500), getPercentile(990), getPercentile(999), getPercentile(1000)}
}

// String formats the distribution of a duration in seconds.
func (d Distribution) String() string { return d.format(formatSeconds) }

func (d Distribution) format(formatValue func(float64) string) string {
	if d.Count == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s (%d samples)",
		formatValue(d.P50), formatValue(d.P99), formatValue(d.P999), formatValue(d.Max), d.Count)
}

func formatRatio(ratio float64) string { return fmt.Sprintf("%.2f", ratio) }

func formatSeconds(seconds float64) string {
	switch magnitude := math.Abs(seconds); {
	case magnitude == 0:
		return "0 s"
	case magnitude < 0.9995:
		return fmt.Sprintf("%.3g ms", seconds*1000)
	case magnitude < 3600:
		return fmt.Sprintf("%.4g s", seconds)
	}
	return fmt.Sprintf("%.2f h", seconds/3600)
}

// CountViolations returns the sum over all checked promises.
func (r *Report) CountViolations() int {
	total := 0
	for _, count := range r.Violations {
		if count != nil {
			total += *count
		}
	}
	return total
}

// WriteText writes the report as a table.
func (r *Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range r.formatRows() {
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	return table.Flush()
}

type row struct{ Label, Value string }

func (r *Report) formatRows() []row {
	var violations, reasons []string
	for _, promise := range Promises {
		if count := r.Violations[promise]; count != nil {
			violations = append(violations, fmt.Sprintf("%s %d", promise, *count))
		} else {
			violations = append(violations, promise+" not checked")
		}
	}
	for _, reason := range nodeprotocol.Categories {
		reasons = append(reasons, reason+" "+units.FormatSize(r.BytesMovedByReason[reason]))
	}
	amplification := "undefined"
	if r.MoveAmplification != nil {
		amplification = fmt.Sprintf("%.3f", *r.MoveAmplification)
	}
	queries := r.Queries
	rows := []row{
		{"scenario", fmt.Sprintf("%q, seed %d", r.Scenario, r.Seed)},
		{"violations", strings.Join(violations, ", ")},
		{"correction time", r.CorrectionSeconds.String()},
		{"  of edits", r.EditSeconds.String()},
		{"  of rewrites", r.RewriteSeconds.String()},
		{"append time", r.AppendSeconds.String()},
		{"reorganization time", r.ReorganizationSeconds.String()},
		{"burst time", r.BurstSeconds.String()},
		{"  of reverts", r.RevertSeconds.String()},
		{"time/lower bound", r.TimeOverBound.format(formatRatio)},
		{"repair time", r.RepairSeconds.String()},
		{"at the end", fmt.Sprintf("%d unfinished changes, %d chunks below floor", r.UnfinishedChanges, r.ChunksBelowFloor)},
		{"chunk-seconds", fmt.Sprintf("%.0f below floor, %.0f unavailable", r.BelowFloorChunkSeconds, r.UnavailableChunkSeconds)},
		{"bytes moved", fmt.Sprintf("%s (%s)", units.FormatSize(r.BytesMoved), strings.Join(reasons, ", "))},
		{"  from the origin", fmt.Sprintf("%s, and %s more to schedulers", units.FormatSize(r.OriginBytes), units.FormatSize(r.OriginCheckBytes))},
		{"bytes required", fmt.Sprintf("%s, amplification %s", units.FormatSize(r.BytesRequired), amplification)},
		{"peak use", fmt.Sprintf("budget %.3f, disk %.3f (the fullest worker, with retired copies and downloads), retired %s", r.MaxBudgetUse, r.MaxDiskUse, units.FormatSize(r.RetiredBytesPeak))},
		{"parts", fmt.Sprintf("%d chunks; at most %s, and %.1f%% of the free space", r.Parts.ChunkCount, units.FormatSize(r.Parts.BytesPeak), 100*r.Parts.FreeSpaceSharePeak)},
		{"  until whole copies", r.Parts.WholeCopySeconds.String()},
		{"fill max/mean", fmt.Sprintf("%.3f", r.FillMaxOverMean)},
		{"joiner fill time", fmt.Sprintf("%s, %d unfilled", r.JoinerFillSeconds, r.JoinersUnfilled)},
		{"queries", queries.String()},
		{"query latency", queries.LatencySeconds.String()},
		{"remote reads", fmt.Sprintf("%.3g%%", 100*r.RemoteReadFraction)},
		{"cycle time", r.CycleSeconds.String()},
		{"wall time", formatSeconds(r.WallSeconds)},
	}
	if r.Compactions > 0 {
		rows = append(rows, row{"compactions", fmt.Sprintf("%d; at most %d visible chunks", r.Compactions, r.VisibleChunksPeak)})
	}
	if r.MaxUplinkUse > 0 {
		rows = append(rows, row{"peak uplink use", fmt.Sprintf("%.3f", r.MaxUplinkUse)})
	}
	for _, example := range r.ViolationExamples {
		rows = append(rows, row{"violation", example})
	}
	return rows
}
