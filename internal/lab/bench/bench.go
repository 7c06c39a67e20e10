// Package bench runs a scenario on real processes. It plays every outside party
// (origin, publisher, clients and the source of faults), records what each of
// them observes, and derives the report and the verdict from that record.
// docs/bench.md describes the method and its limits.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/bench/intercept"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// Options are the parts of a run that the scenario does not describe. All are optional.
type Options struct {
	// Binary is the program of the nodes. It defaults to the running executable.
	Binary string
	// Directory is the parent of the run's temporary directory.
	Directory string
	// LogDirectory receives the nodes' logs at the end.
	LogDirectory string
	// History receives the recorded history.
	History io.Writer
	// Progress receives one line for each phase and scenario event.
	Progress io.Writer
	// UsesPutCommand publishes each edit of a single chunk with `chunk put --base`, not through the API.
	UsesPutCommand bool
	// SharesMachine keeps every node at the normal priority, so that other busy programs cannot starve it.
	SharesMachine bool
	// BreaksDown fills Result.Breakdown.
	BreaksDown bool
	// ScheduleStart, if not nil, is called once the initial chunks are loaded. It returns the start of the measured
	// period, which the warmup precedes.
	ScheduleStart func(chunkCount int) (time.Time, error)
	// External selects a running cluster instead of local processes.
	External *External
}

// Result is the outcome of a complete run.
type Result struct {
	Report *report.Report
	// Verdict has the checker's examples.
	Verdict   *checker.Result
	Breakdown *measure.Breakdown
	// ForgedAnswers counts the answers that forge_answers has altered. ForgedFrames is the part that was no HTTP response.
	ForgedAnswers, ForgedFrames map[intercept.Forgery]int
}

// CheckFlawless returns an error unless the run had no violation, no wrong
// answer, no avoidable failure, no unsent query and nothing unfinished.
func (r *Result) CheckFlawless() error {
	err := errors.Join(r.Verdict.Err(), r.Verdict.Queries.CheckSent())
	figures := r.Report
	if figures.Queries.FailedAvoidable > 0 || figures.UnfinishedChanges > 0 || figures.ChunksBelowFloor > 0 {
		err = errors.Join(err, fmt.Errorf("%d avoidable query failures, %d unfinished changes, %d chunks below their floor",
			figures.Queries.FailedAvoidable, figures.UnfinishedChanges, figures.ChunksBelowFloor))
	}
	return err
}

// Run runs the scenario. It stops every process and deletes all data that it
// created, also when it fails or ctx ends. A violation is a result, not an error.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, error) {
	if err := checkSupport(s, options); err != nil {
		return nil, err
	}
	started := time.Now()
	r, err := newRun(ctx, s, options)
	if err != nil {
		return nil, err
	}
	finishedAt, err := r.execute()
	err = errors.Join(r.stop(err), r.release())
	verdict, checkErr := r.log.Close()
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("the run was interrupted: %w", context.Cause(ctx))
	case err != nil || checkErr != nil:
		return nil, errors.Join(err, checkErr)
	}
	result := &Result{Report: addVerdict(r.recorder.Finish(time.Since(started), finishedAt), verdict), Verdict: verdict}
	if options.BreaksDown {
		result.Breakdown = r.tracer.Load().Finish(r.changes)
		result.Breakdown.MeasuredFrom = r.measuredFrom.Seconds()
	}
	if r.interceptor != nil {
		result.ForgedAnswers, result.ForgedFrames = r.interceptor.GetForgedCounts(), r.interceptor.GetForgedFrameCounts()
	}
	for _, forgery := range slices.Sorted(maps.Keys(result.ForgedAnswers)) {
		r.printProgress("forged %d answers by %s, %d of them in frames", result.ForgedAnswers[forgery], forgery, result.ForgedFrames[forgery])
	}
	return result, nil
}

var simulatorActions = []scenario.Action{scenario.StepClocks, scenario.BreakDisks, scenario.HangSchedulerDisks, scenario.PartitionSite, scenario.ArchiveOutage}

func checkSupport(s *scenario.Scenario, options Options) error {
	for _, event := range s.Events {
		if slices.Contains(simulatorActions, event.Action) {
			return fmt.Errorf("line %d: action %s is supported only by sim", event.Line, event.Action)
		}
	}
	if options.External != nil {
		// The delays then describe the cluster's real network, so that sim can run the same file.
		return options.External.checkSupport(s)
	}
	if s.ArchiveWriteTime != scenario.DefaultArchiveWriteTime {
		return fmt.Errorf("archive_write_time %s is supported only by sim", s.ArchiveWriteTime)
	}
	if slices.ContainsFunc(s.Workers, func(class scenario.WorkerClass) bool { return class.LinkRate != 0 }) {
		return errors.New("link_rate is supported only by sim")
	}
	if slices.ContainsFunc(s.Workers, func(class scenario.WorkerClass) bool { return class.IsBehindNAT }) {
		return errors.New("behind_nat is supported only by sim")
	}
	if s.NetworkLatency != 0 {
		return fmt.Errorf("network_latency %s is supported only by sim", s.NetworkLatency)
	}
	for _, site := range s.Sites {
		if slices.ContainsFunc(site.RoundTrips, func(roundTrip time.Duration) bool { return roundTrip > 0 }) {
			return fmt.Errorf("round_trip of site %q is supported only by sim", site.Name)
		}
	}
	return nil
}

// addVerdict completes the report with the figures that the checker derives.
func addVerdict(figures *report.Report, verdict *checker.Result) *report.Report {
	for promise, count := range verdict.Violations {
		if count != nil {
			figures.Violations[promise] = new(int(*count))
		}
	}
	for _, example := range verdict.Examples {
		figures.ViolationExamples = append(figures.ViolationExamples, example.String())
	}
	figures.Queries.QueryCounts = verdict.Queries
	figures.MaxBudgetUse, figures.MaxDiskUse = verdict.MaxBudgetUse, verdict.MaxDiskUse
	return figures
}
